# Thirty minutes without a fault, on 8 cores

[89](0089-separate-machine-runs.md) saw 15 view changes in 15 minutes and blamed saturated machines, without a test. This run had `rivenmoor` at 661427d for 30 minutes,
on seven machines of 8 cores, of which about 2.7 were idle and the replica used 2.4 to 3.5.

**The first 24 minutes had no view change and no error. Then the data disks of 8 GiB were full, so the run failed.**

| Period | Requests | Errors | On time | View changes |
|---|---|---|---|---|
| Loading 2,000,000 keys | | | | One in the first seconds, V4 |
| 0 to 1,440 s, with a rotation | 47,508,901 | 0 | 97.3% | 0, and no suspicion |
| From 1,451 s, full disks | | Every write and about 14% of the reads | About 10% | 4: one V5, then V4 every 80 s |

In the median second, reads took 33 / 96 ms and writes 68 / 112 (p50 / p99), so the tunnel leaves little of the 100 ms.

The disks were too small for the test: [the soak](../testing/0068-soak.md) had already needed 8.5 GiB. At the end a replica had 6.1 GiB of state, 1.6 of audit logs and 0.1 of WAL.
Its use was 5.3 GiB after 14 minutes and 5.9 after 19, so this run does not show that it is bounded.

The read-back found no quorum on the full disks, which the harness reports as an incomplete check. The 60,527,506 recorded operations had no violation,
with a clock error of 250 ms.
