# A fetch beside the read

## Problem

2.1% of the consortium's reads and 4.5% of its writes meet a data key that their host lacks ([2660](2660-what-a-revocation-costs.md)). From site D, two round trips to a quorum take 114 ms of a read's 150, and a write has no 57 ms to spare.

## Options

| Option | Verdict |
|---|---|
| S5's hints, ported | A table of readers per namespace at each member, and a lookup in each get. A member's CPU time is the first limit, and the hints end when the source changes |
| The source compares a version in the read with its state | It could also announce a new version on the read of an old value. It adds bytes to seven links, and work to the members' loops |
| The gateway remembers each namespace's latest version, and reports it at a request's arrival | Saves the round trip to the source, but tells any connection which guessed namespaces exist |
| Every key check starts a fetch of the current key | By the model, three quarters of those in shared namespaces, and nearly all others, are in vain |
| A writer that lacks the current key installs its own | No wait, but each reader then fetches a key per write |
| **The gateway compares the source's result with the versions that the host names** (D1) | Built. It has no state between requests, and members see no change |

The host names its latest version and a bit for each of the 64 before. The latest alone would fail a host that has moved: its first fetch returns eight versions, and a shared namespace gains one a minute.
That takes three bytes per read between host and gateway while nothing is missing. The gateway walks three levels of the encoded result without an allocation.

**The commitment does not arrive with the answer,** as I had planned. It would have to be part of every get's result, and so of the stored summaries and their digests. Its own read runs beside the issuer's, so it costs
work, 1,600 reads a second on average, and no round trip.

## Results

With a simulated clock and the round trips of site A, the fetch starts less than 5 ms after the get, whose decision takes over 39 ms (`TestD1OnlyAMissingKeyIsReportedAfterTheRoundTripToTheNearestMember`).
The client's tests withhold the quorum of a get and of a key check until the issuer has read, so they fail without the overlap.

**No latency was measured on sites.** One run of the harness with 50 hosts and four revocations had no violation, but the machine lost 19 of its 32 cores to steal, and the median read took 1.5 s.

## Two interactions

- Gateways without their own member take results from all timely members in turn, so a report could come as late as the quorum. Key checks now take the nearest member. Gets still take turns, which spares a link's bandwidth.
- A read waited 250 ms for a fetch in progress, and then made its own. So a slow issuer got each call twice. A read now waits for all of its own session's fetch.

## What remains

While a site has no running replica, the report takes the round trip to another: 43 ms or more from site D, whose quorum is then 78 ms away. Its requests under a missing key are then late, or nearly so.
Only a fetch ahead of the request would avoid that, and it needs one of the first three options.
