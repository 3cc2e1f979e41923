# A review of what one party can cost the others

A model that wrote none of the code tested T13: no workload or company delays the others or its own revocation, whatever it sends. A finding is a test that
failed on counts, bytes or simulated time. All suspicions of [160](0160-second-review.md) and [161](0161-review-of-the-request-path.md) that were tested proved right.
The fixes were not timed, and were written by the same model.

## Memory

| Input | Got | Fix | Test |
|---|---|---|---|
| One identity asks for 16 values of 1 MiB on each of 100 connections, and reads nothing | **1,722 MiB of live heap**, and it may open thousands. Now 312 MiB | Each tick closes the connections with the largest buffers beyond 256 MiB per identity and 512 per company | `TestUnreadRepliesAreBoundedPerIdentityAndCompany`; the heap was measured once, on sockets |
| It sends a third of a message of 2 MiB on each of 160 | 320 MiB, without a timeout | The same | `TestIncompleteMessagesOfOneIdentityHoldBoundedMemory` |

Reserving bytes before each reply and each read would refuse instead of closing, but needs two mechanisms on the path of every message, and misses small replies.

## The relay

| Input | Got | Fix | Test |
|---|---|---|---|
| Eight identities send frames padded to 300 KiB | 123 MB on each relay link, whose queue closes it at 32 MiB | 1 MiB per identity and 2 per company; the rest get only the relay's answer | `TestCompanyQueuesBoundedBytesOnRelayLink` |
| An invalid ticket for a correct member | Another company's frame went to the sender's own member | One selector per company | `TestInvalidTicketsDoNotSteerFramesOfOtherCompanies` |
| A flooder's frame waits 200 ms at the members | Another company waited 802 ms for a silent member | The same, with a heap of timers | `TestBacklogOfOneCompanyDoesNotRaiseRelayTimeoutOfOthers` |
| Lists, watches or large namespaces in a frame that is not marked as bulk | It counted as cheap, so members ran it uncharged in the link's reader | The relay judges by its own work | `TestRelayMarksNoCostlyFrameAsCheap` |

A relay cannot tell an invalid ticket from a member that declines falsely, so it cannot simply drop the penalty. Now each company discovers a faulty member by itself.

## Work

| Input | Got | Fix | Test |
|---|---|---|---|
| A subscription whose authorization is slow | One goroutine authorized all hints, uncharged, so all others waited | A job in the subscriber's share | `TestSlowAuthorizationDelaysNoHintOfAnotherConnection` |
| 12 queries for the metadata of 1,000 versions, or for wrapping keys with 1,024 grantees | One job, at one request each | Every query but a get counts toward the turn; a grantee is a request | `TestCostlyReadsOfUnmarkedFrameTakeTurns` |
| A frame with 200 new chains | One job | Turns of eight | `TestFrameOfNewCertificatesTakesTurnsWithOtherCompanies` |
| A query or a transaction over 300 namespaces just below 64 KiB | None counted | They count from 8 KiB | `TestDecodingOfManyMediumNamespacesIsLimited` |
| A member sends 1,000 bindings a second, or an epoch record of 1 MiB | The host processed all under its mutex | It closes the connection | `TestMemberCannotMakeHostVerifyUnboundedBindings`, `TestPaddedEpochRecordEndsConnection` |
| One workload has 256 calls at its issuer | Another's read waited 17 round trips | 64 of the 256 concurrent reads per identity | `TestReadsForOneWorkloadDelayNoOther` |

Counting each use of a small namespace, without the memo, would refuse 512 puts to one namespace with 100 grants.

## Quotas

| Input | Got | Fix | Test |
|---|---|---|---|
| A revoked workload holds sessions | An admitted one stayed refused | For a minute after any refusal for overload, revoked identities lose their connections | `TestRevokedWorkloadsLoseExhaustedQuota` |
| One workload subscribes on several connections | It took its company's whole quota | Half per identity | `TestWorkloadCannotExhaustSubscriptionQuotaOfItsCompany` |

Closing at every revocation would make the other sessions of that host reconnect.

## The scheduling faults of v0.1.0

Every named test passes. "New" marks what this review added.

| | Input | Test | Verdict |
|---|---|---|---|
| D1 | Transactions of 512 puts; revoking their sender | `TestV5SmallWritesAndRevocationsOvertakeFlood`, `TestV5FloodLeavesRoomForOtherIdentitiesAndCompanies` | Covered as an order; the times belong to the isolation benchmark |
| | 64 puts of 1 MiB | `TestV5SmallWritesAndRevocationsOvertakeLargePuts` | New |
| | Lists in a loop | `TestBulkJobsOfOneCompanyTakeHalfOfTheWorkers`, `TestBacklogOfOneClassDelaysNoOtherOfSameIdentity`, `TestListsAndLargeValuesDelayNoSmallRead` | Scheduling only: no large store, and no rotation beside them |
| D2 | 9,700 leaked clients | `TestLeakedConnectionsOfOneWorkloadLockNobodyOut` | Covered without sockets; the operator's revocation is new |
| D3 | A grantee keeps revoking | `TestGranteeThatKeepsRevokingCannotStarveWriters` | Stricter: a revocation follows every read of the key |
| D4 | A purge of 512 keys with 1,000 versions | `TestPurgeOfFullPageWithMostVersionsDoesBoundedWork` | New, as the command's transaction; earlier tests had 40 keys or 4 versions |
| D5 | 300 large reads; 300 patches | `TestAgent/LargeReadBacklog`, `TestAgent/ConcurrentPatches` | Covered |
| D6 | Padded and timely blocks | `TestPrimaryThatAlternatesPaddedAndTimelyBlocksIsDeposedWithinSecond` | Covered. The original reproduction passes only because its blocks are now invalid |
| | Delay, censorship and equivocation in turn | `TestPrimariesThatDelayCensorAndEquivocateInTurnAreEachReplaced` | New, at 200 writes a second; the longest took 179 ms |
| D7 | A liar fills its forward queue | `TestByzantineForwardsDoNotDeposeCorrectPrimary` | Covered, and the original passes |
| | Statuses without votes | `TestLiarsCannotLowerTimeout` | **Weaker than the original, which still failed**: it judges only writes 2 to 5 |
| D8 | A bulk load | `TestPrimaryWithExecutionBacklogKeepsProposingInBulkLoad` | **Another input than the original, which still failed** |
| | Three pauses of 85 ms | `TestShortPausesOfPrimaryAreForgotten` | Covered, a second apart; the original passes too |

## Open at the end of this review

The first two are fixed in [167](../overload/0167-isolation.md).

- **D7.** Two liars and two disks of 100 ms gave 7 view changes in 60 s, against a limit of 4. One slow commit outlasts the commit latencies, which expire after three times their minimum,
  so the timeout falls from 960 to 100 ms at once. Keeping them for at least 2 s gave none; its effect on T1 was not measured. With disks of 1.5 s there are 6 either way, and a write takes 35 s.
- **D8.** 96 hosts write 260 KiB each, and all checkpoints take about 400 ms. In one of three seeds the primary fell 56 blocks behind, and was deposed. The original had one
  client, whose window would now hold the load back.
- Ten simultaneous writes of 250 KiB at 4 MiB/s: all three backups suspect a correct primary.

## Not tested

- Connections without a session are accepted at about 1,024 a second once their limit is reached, and an operator's waits among them.
- A frame that is not marked as bulk escapes the limit of half of the workers, although no longer for more than a turn.
- A company misses at most 10 ms of turns for one job, and a query can still decode 30,000 units.
- A host's sessions share the quotas of its first one.
