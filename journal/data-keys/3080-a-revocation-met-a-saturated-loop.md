# A revocation met a saturated loop

## Problem

In [2411](../performance/2411-faults-at-a-load-that-is-carried.md), a gateway of the largest company refused 2,000 requests a second after each revocation, on a machine with idle cores.

## Cause

These are that run's counters, in samples of 5 s. A loop with time to spare makes 450 to 500 turns a second, one per tick.

| Gateway in `steady` | Hosts; loops | Requests a second | Turns a second | Busy loops | Refused in 5 s |
|---|---|---|---|---|---|
| org6's | 510; 1 | 4,600 | 480 | 0.34 | 0 |
| org5's | 1,020; 1 | 9,200 | 475 | 0.52 | 0 |
| org1's first | 1,950; 2 | 16,100 | 549 | 1.37 | 0 |
| The same, 5 to 10 s after a revocation | 2,330; 2 | 16,800 | 512 | 1.54 | 5,513 |

**org1's two loops together made hardly more turns than one.** A gateway filled a shard with 1,536 hosts before it used the next, so I infer that the first was busy nearly all the time, with turns of 10 ms and more.
The gateway used 1.2 of its 4 cores. The issuer connects before any host, so its reads were on that shard too, and only its gateway refused many requests.

A shard now takes 768 hosts.
