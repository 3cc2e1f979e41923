# A slow primary caused the load that excused it

**Symptom.** At full size, a Byzantine primary that held each proposal for 150 ms stayed for 13.5 s ([2406](../performance/2406-faults-at-full-size.md)). With 150 writes a second it had lasted 0.3 s ([1212](1212-faults-on-four-sites.md)).

**A wrong guess.** That run's replicas had an outdated shortest round trip, which lengthens the timeout. But the simulator shows the same with the right one, once the writes have the bytes of 3,000 a second: the primary stayed for all 1.5 s that I ran it.

**Cause.** A backup allows eight times as long under *load*, and one sign of load was a full block's cost (512 KiB) in its queue ahead of the timed request. A request stays in that queue until its block commits. Across sites that is 70 ms, or about 420 KiB at that rate.
The primary's own delay tripled it.

| Option | Result |
|---|---|
| **Do not count the small requests that fill a round trip,** by the measure that already sizes the pipeline: 64 KiB per ms | Replaced within 0.7 s, also with syncs of 15 ms. Nothing changes within one site |
| Void the excuse once a block that is not full has skipped a forwarded request | Not built. Under load a backup forwards only after 160 ms, so it would need a second, earlier kind of forward |

**What remains.** Backups whose workers are saturated still allow the long deadline, and so do full blocks. Both are real loads, but a Byzantine primary can hide in them: at full size, on replicas whose machines were full, one still stayed for 12 s. `TestSaturatedBackupsReplacePrimaryThatDelaysProposals` is an expected failure.

**The shortest round trip never expired.** After a route had become longer, the difference counted as a queue for as long as the connection lasted. Blocks were spaced for the old route, and a catch-up kept halving its rate.
It is now the least sample of the last 150 to 300 s, like that of Linux's TCP, and the catch-up uses the same value instead of its own. A shorter period would take the standing queue of an overload for the route, and shorten the deadlines just then.
A link's stripes still decide only once whether it is local.

**Tests.** `TestV5PrimaryThatDelaysProposalsIsReplacedAtAHighWriteRate`, `TestO1LongerRouteBecomesTheRoundTrip`.
