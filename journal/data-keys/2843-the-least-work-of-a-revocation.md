# The least work of a revocation

## Problem

In [2406](../performance/2406-faults-at-full-size.md), the share on time fell by a quarter to a half for 20 s after each revocation of a workload. I looked for work beyond the model of [2660](2660-what-a-revocation-costs.md).

## What the run shows

Around the revocation of second 150, a replica went from about 3.7 to 4.3 cores, and the generators from 31 to 36. That is a sixth more, on machines that had no room. The model's peak is 4,800 fetches a second with two reads each, beside 100,000 reads.

A local run with a revocation each second showed no further cost in the profiles of a replica, an issuer and a generator. Reading wraps was 1.3% of that replica, and the rest of a fetch was the fixed cost of its requests.
By the code, neither a revocation nor an install makes a member authorize other subscriptions again, and it reloads only the scopes whose grants cover the workload.

## Work per revocation

| | Least, under S3 and S4 | Before | After |
|---|---|---|---|
| Installs; fetches | 1,950; 96,000 | The same | The same |
| Reads by issuers | 96,000: each caller's authorization must start after its call | The same, in shared requests | The same |
| Reads of commitments | 0 | 96,000 | 96,000 |
| Fetches of one key by one host, if each takes 250 ms to 1 s | 1 | One more for each other session that needs it 250 ms before the end | 1 |
| Goroutines of an issuer per fetch | 1 | 2 | 1 |
| Round trips of a write that replaces a key | The key check and the write | The same, unless more than three race | The same |

**So a revocation still costs twice its least number of reads.** Only the multiplication in an overload is gone: a session now waits 1 s for another's fetch from the same issuers. It uses the key only after its own quorum's answer, as before.
Neither change was measured in a fleet.

## Options for the read of the commitment

| Option | Saves | Why not |
|---|---|---|
| Every get's result has the commitment | All | Members answer from a digest that is stored per key. It would cover the commitment, so members of different releases would differ, and each value grows by 34 bytes for the sake of 2% |
| A get names the version that its host holds, and gets the commitment only if it lacks that | All, or 5% of the peak's reads | Every member would need the value's version at every get, and the record itself for those 2%. That replaces a cached lookup by a read from the disk |
| A writer uses the commitment of its key check | 8,200, or 4% of the event's reads | The fetch starts before that answer (D1), so the cache would have to hold unverified keys |
| A get carries that read once a host has seen signs of a revocation | The requests, but no evaluation | The peak consists of each host's first fetch, which is the first sign |
| A reader accepts the key if the value decrypts | 88,000 | Poly1305 does not commit to its key. A writer and a false issuer could show one version as two values |
| The host makes the one read, and members tag it for the issuer too | All | It changes S3 and the channels. It is the only option that reaches the least work without a cost for other reads |

## Narrower staleness (D3): still not built

Execution would accept a put under a key that its writer knows to be safe. But writers of every company need that knowledge from the log, so the revocation must name scopes, which changes execution.
The issuers would have to record durably which scopes each host has obtained or installed, and a lost record is a leak. It would leave a fifth to a tenth of the fetches. An event of a sixth of the load needs that much room at the replicas first.
