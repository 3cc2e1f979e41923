# Preparing the change of the default request path

## Problem

[2401](2401-independent-requests.md) left independent requests behind a build tag. No end-to-end package had run with it in full, 21 tests of a replica skipped themselves,
and the harness's Byzantine clients and twins spoke only the protocol of streams.

The default has not changed yet, because the overload target has not been compared on both paths.

## What has passed with the tag

Each target ran once, at commit 1312acda or a few commits later. [2993](2993-ci-with-the-tag.md) has the causes of the failures.

| Result | Targets |
|---|---|
| Passed | `test-harness`, `test-upgrade-exchange`, `independent-check`, `test-runbooks`, `test-peers`, `test-migration`, `test-kubernetes`, `test-databases` |
| Passed after the deletion of streams | `fuzz`. `mutation-test-short`, with the two repairs of 2993. `check-install`, which drops the tag for one binary. `lint` and `check-modules`, once 16 unused declarations and one indirect requirement of `independent/` are removed |
| Failed in one test | `test-packages-split`: 120 runs of packages passed, and `network/stripe` has a test that is also flaky without the tag |
| Failed in two tests | `test-simulator`. It passes with the two repairs of 2993 |
| Not run | The race detector, `test-alerts`, `test-upgrade` |

In an earlier run on a starved machine, the harness's `inbound_partition`, `slow` and `forged_snapshot` failed, which need a view change or a forgery within 3 s.
So did `independent-check`: no promise was violated, but the checker's own corruption "stale read" was not applicable or not detected. That needs a key with over 50 versions, and a search within a minute.

## What the tests found with the tag

The machine lost half to three quarters of its cores, so each failure was first run again alone.

| Test | Cause | Change |
|---|---|---|
| `TestLyingMembersAreNamed` | A real gap. A member answered a probe with "not found" and a last change of 0. A host compares only statements on the quorum's block, and checked only heads for staleness | A result that is neither a head nor a revoked reader's refusal disproves its member |
| `TestRevokedGatewayHasNoLinks…` | The test counted reply packets, which now include the gateway's own reports | It counts rows |
| `TestSavedWritesSurviveDenialAndPowerLoss` | The test asked the host for outvoted answers, which only the gateway now sees | It asks the gateways |
| The harness's Byzantine clients and twins | They could not connect | `channeltest` translates their messages into requests to one member. A gateway gives an authenticated host's write to every member, so the modes that omit one stay anonymous, and dial again every 10 s |
| `TestEclipseGivesNoStaleOrForgedAnswer` | The twins acknowledged no session, and their gateway kept answers without a quorum from the host | It decides on f statements. The test no longer checks how many replies matched |
| Two tests with values of 1 MiB | They timed out beside three other packages. Both passed alone. The likely cause is the spare capacity, which falls to 4 units a second on starved members, while such a put costs 257 | A lone bulk request now needs no credit |

## What the scripts of streams found

About half of the simulator's 417 tests were run once with independent requests in `DefaultOptions`. Most failures only reached into the other path's types. These did not:

| Scenario | Streams | Independent requests | Outcome |
|---|---|---|---|
| A firewall forgets the connection to a host's only gateway | Resumes | **Never resumes.** A host left a gateway only for a standby that answered | Fixed: 5.5 s, and 4.6 s after a second loss, where streams took 10 to 11 s |
| 28 hosts put 1 MiB each | No resend | 63 uploads to the gateway, which refuses 42. Each write reaches the members once | A bound of the design. 40 such puts take over 10 s, and streams less |
| The primary hangs with its embedded gateway | About 300 ms | 742 ms | Worse than known issue 57 states |
| A gateway delays a put of 1 MiB by 150 ms per item; drops it | 7 to 10 s; 3 s as documented | 0.4 s; 8.6 s | A bound of the design, which replaces known issue 64 |
| Byzantine gateways of a host's company and of two members | 10 s in a large fleet | At most 2.8 s over 14 lies | Replaces known issue 87 |
| 80 puts of 15 KB from 20 hosts, with all gateways behind one link of 4 Mbit/s | They finish, and a new host waits under 25 s | **Almost none finishes.** The link carries 14 times their bytes in 4 minutes, and a new host waits 88 s | Known issue 120 |

Two repairs of the last row failed, and were not kept:

1. A gateway admitted only 16 units of small writes once a link had 64 KiB unsent. The new host then waited 39 s, but the writes still did not finish.
2. A write's lifetime could grow to 60 s, in proportion to its size. That changed nothing, with or without the first.

A trace shows why. After 1 s a repeated write travels in the bulk class, for which a link queues 4 MiB. And each failed copy replaces the standby, so within 10 s one host had given its write to seven gateways.
A repair has to bound a link's queue in time for every class, and to slow the rotation when all gateways are equally late. The simulated link is harsher than a real one, which other companies' gateways do not share.

## The tests of a replica's sockets

Each test of streams has a successor on a gateway's link. The former are skipped with the tag, and the successors run in either build.

| Streams | Independent requests | Difference |
|---|---|---|
| `TestBindingAndEpochPrecedeAnswersAndFollowRotation` | `TestBindingsAndEpochAccompanyAnswersAndFollowRotation` | |
| `TestAnnouncedKeyNeedsNoBindingAtRotation` | `TestAnnouncedKeyNeedsNoNoticeAtRotation` | |
| `TestRequestsNeedSession`, `TestR1ResumptionOfAnotherConnection…` | `TestReadsAndCallsNeedSessionOfTheirChannel` | A write needs no session, within its link's allowance |
| `TestSessionEndsWhenClosedReplacedOrExpired` | `TestSessionEndsWhenClosedOrExpiredAndKeepsItsIdentity` | No proof replaces a session (Q1) |
| `TestR1PipelinedReadsUse…` | `TestR1ReadsBehindResumptionsUseTheIdentityOfTheirSession` | |
| `TestReplicaWithoutValidKeyRefusesReads…` | `TestReplicaWithoutValidKeyStatesNothingAndReportsStatus` | |
| `TestHeldReadIsAnsweredOrTimesOut` | `TestReadOfFutureBlockIsAnsweredOrTimesOut` | |
| `TestWriteIsQueuedOncePerConnection…` | `TestWriteIsQueuedOncePerChannelAndAnsweredForEachCopy` | |
| `TestRefusedWriteCanBeSentAgain` | `TestWriteThatNodeRefusedIsQueuedAgain` | |
| `TestBadInputHarmsNoOtherClient` | `TestBadRequestsHarmNoOtherLink`, `TestG2LinkNeedsAdmittedGatewayAndWellFormedItems` | Failed proofs close no channel, which has 30 s without a session |
| `TestSlowReaderDelaysNobodyElse…` | `TestLinkThatIsNotReadDelaysNoOtherAndGetsEveryAnswer` | An answer may be a rejection |
| `TestBlockedConnectionGetsPongs…` | `TestWritesThatWaitForBlockedWorkersAreAllAnswered` | |
| `TestConnectionsAreReadWhileEveryWorkerIsBlocked` | `TestSmallReadsAreAnsweredWhileEveryWorkerIsBlocked` | |
| `TestSilentConnectionsLeaveSpaceForHosts` | `TestSilentConnectionsLeaveSpaceForLinks` | |
| `TestIncompleteMessagesOfOneIdentityHoldBoundedMemory` | `TestLargestIncompleteMessageIsEvictedAtTheLimit` | Incomplete messages end at the gateway, whose limit is not per identity |
| `TestR6HintsReachOnly…`, `TestSubscriptionsAreBounded`, `TestWatchReadWaits…`, `TestSlowAuthorization…` | The four of `link_watch_test.go` | |
| `FuzzClientMessage` | `FuzzRequestContent`, and `responder`'s `FuzzLinkMessage` | |

## Before the default changes

- Known issues 105, 120, 165 and 167 are regressions against streams. For 105, the changelog needs a step: every replica and gateway must reach all members' client addresses.
- Two scripts of consensus fail with the tag, by their schedule. [2993](2993-ci-with-the-tag.md) has their repairs.
- `member rotate` promises 2 s, and its announcement now takes up to 20 s in a large fleet.
- CI runs no end-to-end test with the tag, none of the simulator's `exchange_*_test.go`, and not `make test-upgrade-exchange`.

## Before streams are deleted

[2860](2860-the-scripts-on-independent-requests.md) has traced every script that failed with the tag, and [2861](2861-successors-of-the-scripts-of-streams.md) names the successors of those that end.
Without the five packages of streams and the files with the constraint `!exchange`, 21,000 lines in all, the tree passes `go vet`. These steps remain:

- Remove the branches on `UsesExchange`, and the five `streams_off.go` with them.
- Remove what only streams use of `protocol/channel`, `protocol/quorum`, `core/watching` and the wire messages.
- The documents name 24 tests that end, of which 8 belong to known issues.
- `replicatest` and `channeltest` import no package of streams, but still script members and hosts in their messages. So `ClientMessage` and `ReplicaMessage` stay until their tests are rewritten.
