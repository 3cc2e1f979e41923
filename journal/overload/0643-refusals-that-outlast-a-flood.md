# A large loop stayed refused after a flood had ended

A model tester found it (core3-3). After a flood of 3 s, a session with 2,000 callers was still refused a minute later. Slow disks led to the same state.

**Cause.** With full frames, a lane that has refused a request in the last second refuses every session with a backlog. A loop of more than one frame always has one, so its own retries kept the state going.
While they are refused, such a loop and a flood look alike. Only admitting everything tells them apart.

**Fix.** After 10 s of refusals, the host detects the overload anew: it admits all requests until its frames have been slow for 300 ms, and refuses again only if the load still grows.
All lanes restart together, because the refusals of key checks hide a part of the writes. At most 4,096 requests are admitted that way, since a heavy flood would add many seconds of work each time.

**Rejected without a run.** Remembering each session's concurrency from before the flood. That does not help a loop that starts or grows during one.

**Cost.** A lasting flood's latency rises briefly every 10 s. In the simulator's surge, extended to 30 s, on-time reads of the last 27 s fell from 167,705 to 164,906, in one run each.

**Open.** A loop with more than 4,096 requests in one lane, once it has been refused, stays refused in part until it pauses for a second. `TestRefusalsOfLoopBeyondRedetectionLimitEndAfterFlood` is expected to fail.

**Test.** `TestL2RefusalsOfLargeLoopEndAfterFlood` fails without the fix. `TestL2LastingFloodKeepsBoundedBacklog` checks the bound. In the tester's script, the last refusal came 10 s after the flood.

**A regression** (a model tester, `fixes19-2`). In a lasting flood of puts of 200 KB, each new detection admitted 10 s of work, and hundreds timed out. It now also ends at 32 MiB: `TestL2LastingFloodOfLargeWritesKeepsBoundedBacklog`.
