# The soak, and more replicas on one machine

## The run

`workloads/soak.json` at 208f99d, once, on a shared 32-core virtual machine: 90 minutes at 33,000 op/s, uniform writes, two versions per key,
the 15-minute rotation and 54 random faults. Seven replicas had 3 cores each and the generator 9; builds ran on the other two.
The streaming checker found **no violation** in 178 million requests, and all 2,000,000 keys were read back.

| Median in the last half hour | First half | Second half |
|---|---|---|
| Resident size of the largest replica, MiB | 2,774 | 2,753 |
| Its disk, MiB | 8,666 | 8,554 |
| Its file descriptors | 1,165 | 1,164 |
| Read p50 / p99, ms | 1.18 / 5.3 | 1.01 / 4.6 |
| Write p50 / p99, ms | 8.2 / 18.3 | 7.5 / 16.0 |

So everything is flat. The highest resident size was 3,349 MiB, above T7's 3 GiB.

| Seconds | On time | Failed requests |
|---|---|---|
| 0 to 2,100 | 99.51% | 0 |
| 2,100 to 2,800 | 34% | **9,310,542**, of which 7.7 million were never sent |
| 2,800 to 3,600 | 98.3% | 0 |
| 3,600 to 5,400 | 98.3% | 0 |

## What went wrong

- **Two overloads, of 200 s each.** Just after the second, the host was withholding 7 of the 32 cores. That was not recorded before, so it is the likely
  cause and no more. Both ended by themselves. The run predates the clients' shedding of stalled reads ([89](../performance/0089-separate-machine-runs.md)).
- **Five view changes without a fault on the primary**, at 1,771, 2,166, 3,281, 4,124 and 4,665 s. The first was V5's "keeps proposing late", raised by five
  backups within 9 ms. The others were not examined; two fell beside a fault of backups. With the run in [89](../performance/0089-separate-machine-runs.md), this means that
  **30 minutes without a view change have not been shown**. The longest period without such a change was the first 29.5 minutes.
- **The disk was too small.** A replica needs 8.6 GiB for 2.7 GB of values: 2 GiB of audit logs, and value files that are reclaimed only below half live.
  An overwritten value is also written again, as a version. From the 13th minute on, the new state files of five replicas were therefore redirected to
  memory. All WALs and audit logs, and all files of replicas 0 and 1, stayed on the disk, and the disk figures are those two replicas'. Latency after that
  minute is from a disk with less load than seven replicas would give it.

## More replicas on one machine

`workloads/scale-N-replicas.json` at 791ef8d, 200,000 keys and 200 hosts, one run each. Latencies are p50 / p99 in ms. No run had a violation.

| Replicas | Cores each | op/s | Reads | Writes | Cores used | Resident MiB | Failed |
|---|---|---|---|---|---|---|---|
| 4 | 3 | 33,000 | 0.95 / 4.7 | 6.1 / 13 | 2.15 | 1,786 | 0 |
| 7 | 3 | 33,000 | 0.94 / 4.3 | 6.9 / 14 | 2.31 | 1,772 | 0 |
| 13 | 2 | 33,000 | 164 / 3,879 | 361 / 3,979 | 1.76 | 2,455 | 0 |
| 4 | Not pinned | 33,000 | 4.1 / 15 | 16 / 43 | 3.31 | 1,484 | 0 |
| 7 | Not pinned | 33,000 | 25 / 107 | 76 / 200 | 2.19 | 1,789 | 0 |
| 13 | Not pinned | 33,000 | 2,548 / failed | 2,720 / failed | 1.67 | 1,795 | 11% |
| 31, with 20,000 keys and a killed primary | Not pinned | 2,000 | 21 / 122 | 113 / 328 | 0.78 | 576 | 0 |

One machine does not hold 13 replicas at this rate; separate machines do. The host withheld under one core during the pinned runs. That was not recorded for the
others, so it is open whether the lack of pinning or the host made them so much slower.
