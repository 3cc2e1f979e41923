# The subscriptions of a lost site

**Problem.** In the first whole run of `consortium`, every replica refused 310 requests a second as overloaded, from 75 s after a site's loss until exactly ten minutes after it. The replicas had no queue, but the gateways of the moved hosts refused thousands of reads a second.

**Cause.** A company's subscriptions may take 256 MiB, or about 600,000. The largest has 404,000. The lost hosts' channels kept theirs until they expired, so the quota was full halfway through the move.
The remaining watches could not subscribe, and polled. A full quota of sessions or channels evicts idle ones, but one of subscriptions evicted only revoked identities. No counter names the quota: this follows from the code and the two times.

**Fix.** It now also closes the least recently used channels with subscriptions that have been idle for 30 s. A live host checks its watches every 5 s.

**Rejected.** A quota of 1 GiB would also have sufficed, and a fleet with 2,000,000 watches in one company needs it. But two Byzantine companies could then take 4 GiB of every replica.

**Result.** In the next whole run no replica refused a subscription, but the phase was no better ([3021](../performance/3021-the-whole-consortium.md)). So the quota did not cause the gateways' refusals.
