# What the fixes since v0.4.0 cost

Commits ef215f95 (v0.4.0) and 96506bfb ran alternately, the older first, each with its own harness, on a new, otherwise idle virtual machine (32 cores of an AMD EPYC, 128 GiB, Go 1.26.8).
A list has one figure per run, in order. No run was discarded. Every command exited with 0, and no run had a violation. Later commits were not measured.

```sh
make build
bin/heptad-harness run workloads/rivenmoor-faults.json --heptad-binary bin/heptad --replica-cores 3 --read-back-sample 20000 --report R.json
bin/heptad-harness suite workloads/suites/saturation.json --cases '^(mixed|writes)$' -- --heptad-binary bin/heptad --replica-cores 3 --read-back-sample 10000
```

## Mixed faults at full size

| | ef215f95 | 96506bfb |
|---|---|---|
| Stolen cores | 0.87, 0.16, 0.04 | 0.09, 0.03, 0.15 |
| On time, % | 84.47, 98.84, 98.33 | 97.81, 98.32, 97.71 |
| Errors of 3,961,868 | 89, 0, 0 | 0, 0, 0 |
| Read p50, ms | 17.3, 5.6, 5.8 | 5.6, 5.3, 5.7 |
| Read p99, ms | 1,198, 110, 152 | 167, 147, 160 |
| Write p50, ms | 51.4, 22.2, 23.0 | 23.4, 22.8, 24.7 |
| Write p99, ms | 1,246, 104, 130 | 142, 125, 130 |
| Longest write stall, ms | 133, 128, 117 | 123, 120, 145 |
| Longest time from a fault's start until requests are on time, s | 45.6, 2.5, 6.5 | 17.2, 0.9, 3.3 |
| View changes | 10, 5, 4 | 6, 5, 4 |
| Busiest replica, cores | 2.42, 2.43, 2.40 | 2.38, 2.39, 2.44 |
| Replica CPU per operation, µs | 71.4, 71.7, 71.2 | 70.3, 70.7, 72.2 |
| Largest replica memory, MiB | 2,361, 2,515, 2,645 | 2,859, 2,801, 2,467 |
| Disk bytes per operation | 2,360, 2,674, 2,462 | 2,513, 2,511, 2,449 |
| Disk use at the end, MiB | 2,878, 2,941, 2,889 | 3,000, 3,005, 2,981 |
| File descriptors at the start | 229, 225, 224 | 268, 268, 268 |
| Hosts' cores | 9.23, 8.85, 9.13 | 9.06, 9.03, 9.14 |
| Generator lag p99, ms | 351, 8.2, 8.9 | 9.6, 7.7, 8.9 |
| Set-up, s | 61.8, 53.9, 50.2 | 51.3, 47.6, 50.9 |

## Saturation from 16 hosts

| | ef215f95 | 96506bfb |
|---|---|---|
| **10 reads per write**, op/s | 172,971, 178,464, 172,194 | 176,549, 193,290, 157,812 |
| Replica CPU per operation, µs | 15.7, 15.4, 16.1 | 15.4, 14.2, 17.3 |
| Disk bytes per operation | 1,767, 1,583, 1,746 | 1,650, 1,723, 1,643 |
| Stolen cores | 0.51, 0.02, 0.16 | 0.69, 0.01, 0.03 |
| **Writes of 64 bytes**, op/s | 73,889, 71,258, 71,831 | 66,800, 71,362, 70,911 |
| Replica CPU per operation, µs | 33.7, 36.2, 35.9 | 36.4, 35.4, 35.4 |
| Disk bytes per operation | 5,393, 5,587, 5,341 | 5,116, 5,305, 5,323 |
| Packets per operation | 2.03, 2.09, 2.06 | 2.25, 2.16, 2.19 |
| Stolen cores | 0.01, 0.04, 0.01 | 0.24, 0.02, 0.01 |

## What it shows

- **CPU time and mixed saturation did not measurably change.** The slowest mixed run, 9% below the older median, had almost no steal and is not explained.
- **Slightly more requests may be late under faults.** The median share on time fell from 98.33 to 97.81%, and no newer run reached the two older runs that had little steal.
  The older commit also had the worst run by far, with the most steal. Three runs do not establish a difference.
- **The median write saturation is 1.3% lower,** just below the older range, with 6% more packets per write.
- **A replica uses 4% more disk space, and starts the load with about 40 more file descriptors.** Its median memory is 11% higher, but the ranges overlap.

Nothing was profiled, so no difference is attributed to a fix. etcd and v0.3.0 did not run. [Their figures](1230-figures-for-the-release.md) are from other machines, and give no ratio with these.
