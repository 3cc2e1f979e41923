# What the fixes of v0.3.0 cost

Commits 508d104 and 00a4ba7 ran alternately on an otherwise idle 32-core machine, each with its own harness, 3 cores per replica, 400,000 keys and 20,000 sessions at 33,000 op/s. No run had an error or a violation.

| `rivenmoor` for 20 s | 508d104 | 00a4ba7 |
|---|---|---|
| Read p99, ms | 19.8, 13.0, 12.1 | 20.8, 26.6, 14.2 |
| Write p99, ms | 32.2, 24.1, 21.7 | 40.1, 38.1, 25.8 |
| Late requests of 659,836 | 5, 0, 0 | 1, 299, 0 |
| Busiest replica, cores | 2.30, 2.22, 2.19 | 2.24, 2.25, 2.21 |
| Disk at the end, MiB | 534, 520, 521 | 657, 631, 626 |
| Whole run, s | 43.0, 36.9, 36.9 | 51.1, 49.2, 48.8 |
| Whole run, CPU s | 858, 765, 767 | 1,135, 1,119, 1,110 |

| `rivenmoor-faults`, its first five faults in 68 s | 508d104 | 00a4ba7 |
|---|---|---|
| On time, % | 99.994, 99.996, 99.996 | 99.994, 99.996, 99.997 |
| Read p99, ms | 23.2, 9.9, 8.8 | 16.4, 8.7, 9.9 |
| Write p99, ms | 48.0, 22.0, 20.6 | 31.5, 19.8, 23.5 |
| Longest write stall, ms | 117, 114, 120 | 119, 117, 112 |
| Whole run, s | 98.5, 87.5, 86.8 | 101.2, 99.3, 99.9 |

Both series take about 12 s and 350 CPU s longer, whatever the length of the measured phase, so that cost is outside it: in the enrollment of the sessions, the loading of the keys or the checks at the end.
It was not profiled. The likely causes are that every replica now verifies every signature, and that an enrollment is now a write. Write capacity was not measured.

`rivenmoor-faults` also ran once at full size at 00a4ba7, unpinned on 22 cores beside other work: no violation in 3,884,596 operations, but only 11.8% were on time and 77,272 were refused. 508d104 was not run that way.

## At full size

Commits 508d104 and 325cb0f then ran all of `rivenmoor-faults` alternately, in the same way. No run had a violation. The first pair shared its host with busy neighbors.

| | 508d104 | 325cb0f |
|---|---|---|
| On time, % | 99.67, 99.79, 99.93 | 92.63, 99.35, 97.64 |
| Refusals of 3,961,868 | 0, 0, 0 | 12,045, 93, 933 |
| Read p99, ms | 64, 54, 31 | 448, 68, 814 |
| Write p99, ms | 81, 78, 42 | 255, 65, 69 |
| Longest read and write stall, ms | 57 and 121 | 41 and 121 |
| Replica CPU per operation, µs | 59.0, 58.5, 60.1 | 61.0, 63.2, 64.9 |
| Set-up, s | 56, 49, 46 | 84, 59, 55 |
| Stolen cores | 2.25, 1.93, 0.46 | 3.88, 0.76, 0.08 |

So the smaller runs had hidden a cost. The third run had no stolen time, and its disk use of 3.8 GiB suggests that a replica fetched a snapshot. Two runs on a noisier machine, without a baseline, had 31 and 84% on time and no violation.

A second series, with 0177cda, shows that stolen time explains much of that spread, in both commits:

| | 508d104 | 0177cda |
|---|---|---|
| Stolen cores | 9.96, 2.47, 0.01 | 7.65, 0.01, 0.01 |
| On time, % | 59.99, 94.31, 99.97 | 79.65, 99.95, 99.81 |
| Errors | 56,722, 0, 0 | 1,054, 0, 0 |
| Write p99, ms | over 1% failed, 232, 36 | 310, 35, 39 |
| Longest read and write stall, ms | 71 and 401 | 16 and 269 |
| Replica CPU per operation, µs | 52.8, 56.5, 58.6 | 57.7, 61.0, 62.5 |

The fixes cost about 7% more replica CPU per operation. The run with 97.64% and no stolen time is not explained.

A third series, with a408bee, had no error, refusal or violation:

| | 508d104 | a408bee |
|---|---|---|
| Stolen cores | 0.71, 0.02, 0.01 | 0.08, 0.01, 0.01 |
| On time, % | 98.98, 99.93, 99.97 | 99.89, 99.89, 99.97 |
| Read p99, ms | 104, 23, 20 | 32, 29, 20 |
| Write p99, ms | 96, 34, 31 | 40, 36, 31 |
| Longest read and write stall, ms | 20 and 118 | 9 and 119 |
| Replica CPU per operation, µs | 59.8, 57.7, 57.5 | 62.4, 61.7, 61.2 |
| Disk at the end, MiB | 2,488, 2,474, 2,438 | 2,666, 2,660, 2,637 |

The last series, with 654386c, had no violation. The first run of 508d104 had two refusals. Later commits change only the agent, the tools, and what happens on slow links.

| | 508d104 | 654386c |
|---|---|---|
| Stolen cores | 0.44, 0.03, 0.02 | 0.05, 0.02, 0.01 |
| On time, % | 99.29, 99.85, 99.91 | 99.85, 99.89, 99.83 |
| Read p99, ms | 81, 31, 25 | 38, 31, 29 |
| Write p99, ms | 70, 37, 36 | 46, 40, 37 |
| Longest read and write stall, ms | 48 and 123 | 24 and 126 |
| Replica CPU per operation, µs | 61.5, 59.5, 58.7 | 63.7, 62.7, 62.3 |
| Disk at the end, MiB | 2,468, 2,461, 2,445 | 2,638, 2,585, 2,713 |
