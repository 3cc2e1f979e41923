# The harness's Byzantine cases depended on races

**Found by** a model, by repeating `cmd/heptad-harness` on shared cores. No failed run in the table had a violation or a client error: each lacked an expected count.

| Case | Failures | Cause | Fix |
|---|---|---|---|
| `equivocate`: no proof, or at fewer than f+1 replicas | 2 of 90 | The liar sent a varied block and then a child of the original. Its receivers deposed it for that (O2) before the correct backup's PREPARE showed the conflict | The liar sends such a peer no further proposal in the view. No O2 suspicion in the next 160 runs, against 8 in 90 before |
| `equivocate`: `view_change_bytes` is 0 | 4 of those 160 | The liar neither sent nor received a VIEW-CHANGE. It needs none if the NEW-VIEW reaches it first | Repetition, below |
| `forged log` | 2 of 34 | The liar served no log. Both catch-ups took about one fetch timeout longer than their neighbors, so its one request probably went unanswered and it was penalized. Why is unknown | Repetition |
| `forge_reply`: no malformed reply | 1 of 34 | Probably no host asked the liar for a value whose forgery keeps the true digest. The other runs counted 1 to 26 | The liar counts these forgeries. Repetition |
| `read_flood` | 1 of 9 on 2 cores | The flood did not reach its quota of 16 MiB within the second for which frames are held | It expects the held frames' timeouts. `TestHeldFramesAreBoundedPerIdentity` asserts the quota, and fails without it |

**Repetition.** A test cannot choose which member is asked. `runUntilLiesAreSent` makes up to four runs, and repeats one only if the liar's count of the case's `randomDetail` is 0.
Every run must meet all other expectations, and a lie that was sent must be rejected in that run. The first version repeated for any missing detail, which could hide an equivocator that was not replaced ([680](../reviews/0680-review-of-changed-tests.md)).
In 78 later runs, `forged log` was repeated 4 times and `equivocate` 3 times, and both always passed.

**Rejected.** Two liars for `forged log`: they also forge confirmations, and four members then lack f+1 correct ones. A unit test in the place of `view_change_bytes`: repetition keeps the original assertion.

**Not changed.** `forged snapshot` had once failed on 2 cores with refusals for overload, in a run with 0.86 cores of steal time. It passed 30 of 30 runs on 2 cores beside a busy loop.
With 320 values of 4 KiB instead of 20 of 64 KiB it took about a fifth less CPU, but 4 of 30 runs had only one forged part, so the workload stays.

**Open, for lack of time.** In 1 of 170 runs of `forged snapshot`, on busy cores, the wiped replica was healthy only 3.6 s after its restart. It fetched the snapshot after the liars had stopped, and the harness
fails a fault without an effect. No answer was wrong and no request failed. The cause of the delay is unknown.
