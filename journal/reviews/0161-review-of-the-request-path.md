# A review of the request path

Someone who wrote none of the frames, the relay or the scheduler read them as f Byzantine members, a malicious company and a revoked workload. A finding is
a test that failed. None was a stale, forged or unauthorized answer, or a wrong outcome of a write. One was a crash, and the others let one party stall the rest.

## In the host

| Input | Got | Fix | Test |
|---|---|---|---|
| A context ends between two peeks at the queue | An empty frame of writes, and a panic of the process | The frame starts with the operation of the first peek | `TestRequestAbandonedDuringDispatchLeavesNoEmptyFrame` |
| One member answers a direct frame first, with results that nobody asked for, and skips all reads but the first | One read per frame, each on the retry budget. On a wide-area network the 14th of 500 reads waited over 30 s | Results count only from a member that was asked. One that skips without a cause is penalized | `TestMemberThatSkipsReadsDoesNotThrottleDirectFrames` |
| The member that is asked for the results does that in the bulk lane, where any skip was accepted | 200 reads took 100 round trips | The host computes the same costs as a replica, and penalizes a skip that they do not explain | `TestMemberThatSkipsReadsDoesNotThrottleBulkFrames` |
| The only near member answers just after the timeout | It stayed the relay despite its penalty: 67 of 100 reads late, up to 431 ms | Only healthy members count as near | `TestNearestRelayIsAvoidedAfterItFails` |
| A revoked session of a host has 300 writes waiting | Each dissolved a frame, so a neighbour's writes took 166 round trips | After q refusals its waiting writes fail, and new ones travel alone | `TestBacklogOfRevokedSessionDelaysNoOtherWrite` |

The test of the near member first passed with a read every 10 ms: several frames then fail in a row, and the host reads directly. A light load was the worse case.

## In the replica

| Input | Got | Fix | Test |
|---|---|---|---|
| One read of 256 watches over 3,900 changes that none matches | One job of 0.66 to 0.97 s, of which the scheduler charges 10 ms | An evaluation takes turns of four watches | `TestWatchReadTakesTurnsWithOtherCompanies` |
| A multi-get of 256 keys in namespaces with 1,024 blocks, at a point before the access cache | 0.2 s and 300 MB: each key decoded its namespace | A query decodes a large namespace once, and at most 30,000 units of them. The client splits its query for commitments | `TestQueryDecodesLargeNamespacesOnceAndOnlySoMany` |
| The same as 256 gets | One job | That work ends a turn | `TestReadsOfLargeNamespaceTakeTurns` |
| A revoked reader repeats a frame of 256 gets of 1 MiB; a multi-get beyond 4 MiB; one whose access has ended since its point | The values were loaded and discarded, and did not fill the answer. The first took 316 ms and 273 MB | Work counts whether or not a result shows it | `TestValuesThatAreLoadedButNotSentFillAnswer` |
| An identity fills its quota with held frames, closes its connection and returns | A new account each time, until its company's quota was gone | An account stays while it holds memory | `TestReconnectingDoesNotRenewQuotasOfIdentity` |
| A revoked workload sends writes that another company signs | They spent the rate of its former company | The signer pays if it has a session on the connection. Otherwise the first session pays, unless it is revoked | `TestRevokedWorkloadSpendsNoRateWithWritesOfAccomplice` |

Cutting a watch read short by its real cost would make members disagree, because the cost depends on each one's cache. A deterministic bound low enough to
matter would split every honest read. Turns change no answer. Charging the signer always would let a Byzantine replica spend a company's rate with replays.

## What held

By reading:

- **Freshness.** A host never reuses a frame number, a MAC covers it, and the key ends with its connection. A read joins only a frame that is sent after its
  start, so a late frame may still answer it. A floor is read after the frame arrives; a number that the ring has dropped is refused.
- **Reuse.** A frame object is reused only after its requests are forgotten and its reads released. A result that shares a reply is copied.
- **Writes.** A range proof binds each result to its write's digest, and the signatures are checked in the epoch that q direct replies name. All attempts keep
  one ID. Every error after the first attempt reports an unknown outcome. A frame is never a revocation, so it cannot use that queue.

`TestRandomFaultsLeaveHostCorrectAndIdle` mixes two random liars with delays, closed connections, cancellations, renewals and closed sessions. In 300 seeds
no read was stale, no correct member was named, and the windows and the timer returned to their idle values; CI runs 24. The race detector found nothing in the tests of
the client, the front end and the replica.

## Suspected, without a test

- A query over 1,000 distinct namespaces just below 64 KiB each, or a frame of writes with 200 new chains, should still take tens of milliseconds as one job.
- A client's invalid tickets make a relay penalize correct members, and its backlog at those members raises the relay's timeout for all clients.
- A company's large frames share the relay links with everyone's, in order of arrival.
- A revoked identity keeps its share of sessions, connections and subscriptions until its certificate expires. Two can fill their company's quota of sessions.
- A member can send bindings and epoch records without end, which a host verifies under its mutex.
