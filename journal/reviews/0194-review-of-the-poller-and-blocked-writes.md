# A review of the poller, blocked writes and repeated watch pages

A reviewer who wrote none of it read the changes to the request path since 99e1f98. Only a failing test counted as a finding.
None was a wrong, stale or unauthorized answer, or a lost write or event.

## Fixed

| Defect | Test | Fix |
|---|---|---|
| A blocked write was in no quota. The transport stops counting a message when it starts on the next, and closing a connection frees no write. 350 connections of one identity held 323 MB, and only their number limited that | `TestBlockedWritesOfOneIdentityHoldBoundedMemory`, `TestWritesBeyondPendingBytesHoldBoundedMemory` | A quota of 256 MiB per identity, and twice that per company. Beyond it a write is refused |
| During a shortage, revoked first sessions counted as failed authentications. A host proves its watching sessions in a fixed order, so 16 revoked ones closed its new connection before an admitted one was read | `TestRevokedSessionsDoNotKeepTheirHostFromReconnecting` | They do not count. The authentication timeout still ends the connection |
| Operators shared the read group of their company's workloads, for which a connection waits after each session proof or ping | `TestOperatorDoesNotWaitForReadGroupOfWorkloads` | A group of their own. A company that also floods with an operator's key can so take two cores |
| Only workers polled. While all were blocked in jobs, nothing was read and no pong was sent. `TestBlockedConnectionGetsPongsAndThenItsReplies` failed in 2 of 3 runs with the race detector | `TestConnectionsAreReadWhileEveryWorkerIsBlocked` | A fallback poll every 100 ms |
| An empty transaction, one of 1 MiB, and a workload's on an operator's connection passed as revocations beyond the request rate | `TestOnlySmallRevocationOfOperatorIsExemptFromRate`, `TestOnlyWriteThatWithdrawsAccessIsRevocation` | One rule for the rate and the quota: signed by an operator, not empty, at most 18 KiB |
| A refused write of 4 KiB cancelled a connection's pacing delay | `TestRefusedWriteDoesNotShortenReadDelay` | A delay is only extended |
| The charge for a paced message read the connection's account after another worker could replace it | `TestPingBeforeFirstSessionIsChargedToAnonymousAccount` | The job records its budget |

## Tests that depended on speed

`TestSlowReaderDelaysNobodyElseAndLosesNothing` had two causes. At 73bb7ff it failed 3 of 3 runs with the race detector on two cores, because the product refused
frames beyond 8 MiB of unread replies. e551ab9 holds them instead, and 20 of 20 runs passed. With eight copies on two cores, 3 of 8 still lacked the last reply:
the test counted an unsolicited pong as one. It now skips pongs, and keeps its assertions; 24 of 24 runs then passed under that load.

`TestAppliedWriteDoesNotMatchErrRejected` timed out once with the race detector, and also when each reply to its first put was delayed by 100 ms. A slow frame narrows the window to one,
and the test has all members withhold their replies to the next. Its conflicting write now comes from a second host.

## Open

- **A job that blocks inside a poll stalls every connection.** With the admission of one small write blocked for 2 s, another connection's read took 1.95 s beside
  four idle workers. A get that waits for the disk would do the same. Running such jobs after the poller is released costs the wake-up that the poller saves, so it needs a measurement.
- Not tested: a blocked write also blocks the reads of its host's other sessions, for up to 10 s. A status request holds a worker while the node loop is busy, and time in
  which a job sleeps is charged to nobody.

## What held

| Subject | Evidence |
|---|---|
| Reuse of descriptors, and Close during traffic and in a read group | `TestReusedDescriptorCarriesOnlyItsOwnMessages`: 3,600 connections with the race detector |
| Data races and shutdown | The tests of transport, frontend and replica pass with the race detector |
| Other systems | replica and client build for darwin/arm64 and linux/arm64 |
| Repeated watch pages | By reading, and `TestR6RepeatedPageNeedsEqualCursorAndOwnAuthorization`. Each session is authorized in the same state, a page does not depend on its reader, the quorum's digest covers the empty results, and the client never changes a shared page |
| S4 | By reading. Every attempt starts its own key checks, which join only unsent frames. A separate install carries no value, and is followed by a new check |
| Revocation of a blocked write | It is admitted again: `TestBlockedWriteResumesItsConnectionHoweverItEnds` |
| Deferred starts in the pool | By reading. No start completes an operation, so a cancellation cannot leave a completion behind |
| Closing another's connection | By reading. Buffers count only against the connection's own identity and company. Two identities can still exhaust their company's quota |
| Saturating the backups to shelter a slow primary | By reading. It selects the factor n+1 that full blocks already give a primary, and the two do not multiply. It is cheaper, though: all workers must be busy for only a fifth of the time |
| The relay links' own poller | By reading, and the tests of replica with the race detector |
