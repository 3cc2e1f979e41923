# Thirty minutes of random faults after the fixes

`workloads/soak.json` at 0d4f9f3, shortened to 30 minutes, once: 33,000 op/s on 2,000,000 keys, with 18 random faults. Seven replicas had 3 cores each and the generator 7; tests ran on the other four. Later commits change only the agent, tests and documents.
The disk was too small, so **all data was in a memory file system**, where a sync costs nothing. [431](../performance/0431-cost-of-the-fixes.md) has runs on a disk.

There was **no violation and no error** in 59,403,285 operations, and all 2,000,000 keys were read back. 99.11% were on time. The longest stall was 40 ms for reads and 119 ms for writes, and a wiped replica served again after 8.1 and 11.7 s.

| Minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Resident size of the largest replica, MiB | 1,867 | 2,149 | 2,576 | 2,335 | 2,376 | 2,395 | 2,410 |
| Its disk, MiB | 2,243 | 3,672 | 6,919 | 7,437 | 8,576 | 8,450 | 9,336 |
| Its file descriptors | 1,099 | 1,110 | 1,148 | 1,150 | 1,173 | 1,168 | 1,174 |

Memory is flat from minute 15. The disk's median still grew by 3% between the halves of the last ten minutes, which the harness accepts as flat. Not every key had its second version yet, so this run does not show the disk's final size.
It ended above the 8.5 GiB of [the earlier soak](0068-soak.md); why was not examined. p99 was 90 ms for reads and 112 ms for writes over the whole run, against medians of 11 and 17 ms in the last ten minutes. The late periods were not examined either.

## Other checks of the same code

| Check | Commit | Result |
|---|---|---|
| A model tester's own checker, 30 minutes in four recordings with liars, power loss, eclipses and wrong disks | dc77e06 | No violation in 400 faults, 18,418 saved writes and 40,126 reads. It does not cover the agent, logins, delivery, restores or clock steps |
| The 113 reproductions from the start of the round | dc77e06 | 111 pass. `known-1` and `known-28` are known issues. So are `known-30` and `leads-5`, which passed this once and had shown before |
| `make mutation-test` | dc77e06 | All 56 mutants are killed |
| `make test` on two cores, without root | 6769025 | Passes in 19 minutes |
| The simulator on new seeds, 30 minutes each | ab0dae9, 0d4f9f3 | No failure in 47,470 and 6,030 seeds |
