# What a revocation, a cold host and a login cost

## Problem

In [2403](../performance/2403-independent-requests-at-full-size.md), org1's first issuer had 14,000 connections for 4,000 hosts and took 120 to 370 ms per unwrap, and 47,000 reads failed without their data key.
The new request path also had nothing in place of S5's hints. Before building anything, I counted how many requests meet a missing key, and what each waits for.

## Method

A Monte Carlo model of `consortium`, without the product and without latency: 10,000 hosts, each with 10 of 2,000 shared namespaces (Zipf 0.99), 250 keys per namespace with the workload's Zipf ranks, and a fifth
of 73,000 op/s in those namespaces. It ran for four revocations, a minute apart. It leaves out the reads of watches, new clients, the revoked host's 40 private namespaces, and concurrent installs, all of which add fetches.

## Per revocation

| | All shared keys are stale (S4) | Only the ten of the revoked workload's host |
|---|---|---|
| Writes that install a key | 1,920 to 1,950, or 1.1% of a minute's writes | 10 |
| Writes under a key that their host lacks | 8,100 to 8,200, or 4.5% | 0.3 to 0.5% |
| Reads under a key that their host lacks | 86,000 to 88,000, or 2.1% | 0.2 to 0.4% |
| Fetches in the busiest second, which is the fourth to sixth | 4,700 to 4,900 | 900 to 1,500 |

So the least work is about 96,000 fetches, each with one authorizing read by the issuer and one read of the commitment by the host (S3). Both shares are far above the 0.1% that may be late:
**a fetch must not add a round trip to the quorum.** By the code, with Q for that round trip:

| Request | Waited for | Waits for now |
|---|---|---|
| Get under a missing key | 2Q; often a TLS handshake too | Q, plus the round trips to the source and the issuer |
| Put under a missing key, before its ordering | The same, and then 8 wraps to verify | The same as a get, and those wraps |
| Put that finds the key stale | Q, and 24 wraps to compute. It needs no issuer | The same |
| A cold host's first request in a namespace | Q, if fewer than 3 such fetches were running | Q, if fewer than 16 are |

| Work | Before | Now | Least |
|---|---|---|---|
| Signatures made and verified per fetch | 1 and 3; 1 and 1 soon after a login | 0 | 0 |
| Connections of a host to an issuer | Up to 4; a new one after each abandoned call, and after 2 s for each concurrent call | 1 | 1 |
| Reads of the cluster per fetch | 2 | 2 | 1, if the commitment were part of a get's result |
| A cold host with 20 workloads and 50 namespaces: handshakes with its issuer; fetches | At least 4; 50 | 1; 50 | 1; 50 |
| A login: round trips to the quorum until the first secret; requests of the host for the issuer's check | 3; 7 | 3; 7 | 3; 1 |

[2661](2661-a-fetch-beside-the-read.md) and [2662](../identity/2662-one-connection-to-an-issuer.md) have the changes.

## Narrower staleness: not built

It would leave a fifth to a tenth of the fetches, not a two-hundredth, because a random host shares the most popular namespaces with most others. That is still over 0.1% of the requests, so it cannot replace a fetch
beside the read. It also needs every issuer of a company to store durably, before it answers, which scopes each identity has obtained, and to know which identities share a host's cache. A lost record would be a leak.
It becomes worth that if a full-size run shows that the remaining wait, or the burst of up to 10,000 further reads a second, still makes requests late.
