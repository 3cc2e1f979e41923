# The baseline, and the full-size workloads on one machine

## The baseline

The tag `baseline` is commit 8a5cf40396af7ede06abd4a5e91778b704a89749: the first at which `workloads/rivenmoor.json` completed with no
error and no violation. It ran once, on separate machines ([16-full-size-runs.md](0016-full-size-runs.md)).

| Requests | Errors | Violations | Read p50 / p99 | Write p50 / p99 | Replica cores | Resident size |
|---|---|---|---|---|---|---|
| 1,980,322 | 0 | 0 | 41-54 / 2,252-2,479 ms | 123-146 / 2,288-2,542 ms | 3.5-4.1 | 2.8 GB |

The intent was to tag an untuned system that had passed on one machine. No commit did pass there, so the baseline already has relayed reads
([23-relayed-reads.md](../request-path/0023-relayed-reads.md)). The last commit before them held half the rate with no error (66c8355).

## One machine

The attacks that need the fault proxy run only on one machine. These runs used db82921, 2,000,000 keys, 40,000 sessions, 1,000 hosts and 3
cores per replica, on an otherwise nearly idle 32-core virtual machine, once each. **All were offered 33,000 op/s and were overloaded
throughout**, so they show that no answer was wrong, and nothing about latency. Most errors are requests that the generator could not send
within 5 s.

| Workload | Violations | Failed requests | View changes | Epochs | Longest write stall | Evidence of the faults |
|---|---|---|---|---|---|---|
| `rivenmoor` | 0 | 34% | 1 | 4 | 662 ms | |
| `rivenmoor-faults` | 0 | 37% | 4 | 9 | 1,785 ms | All ten faults had effects |
| `equivocating-primary` | 0 | 28% | 1 | 0 | 786 ms; 73 ms in the second of the fault | Only 91,232 writes past the checkpoint, because of the errors; separate machines reached 124,000 |
| `rotation-storm` | 0 | 46% | 14 | 58 | 1,281 ms | 20 rotations of all seven; 8,017 messages rejected by K5, 8,607 by K6, 1,033 by K3 |
| `eclipse` | 0 | 47% | 3 | 8 | 1,384 ms | 11 forged blocks with valid certificates, 14 rejections by K6; 16,539 stale answers offered |

A replica's resident size was 2.0 to 2.4 GiB, but 3.5 GiB under `rivenmoor-faults` and 11.5 GiB with the long checkpoint interval of
`equivocating-primary`. During the rotation storm the machine was at times 43% idle, so there CPU was not the only limit; the cause is
unknown. At a fifth of the rate and with fewer keys, the same attacks cause no error outside the eclipsed hosts
([21](../testing/0021-byzantine-replicas-and-clients.md), [22](../testing/0022-fault-proxy.md)).
