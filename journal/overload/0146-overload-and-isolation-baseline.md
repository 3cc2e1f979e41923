# 146: Overload and isolation as benchmarks, and the results of 6d4d89d

## Design

- **Rates are multiples of a saturation that the same cluster measures first.** It varied by a quarter between clusters on one machine, so
  a fixed rate would be another surge each time. Answers after the loop's end do not lengthen its interval, which would lower the bar.
- **Losing half the CPU** is SIGSTOP and SIGCONT every 3 ms from a separate process. A competing busy loop would get a share that depends
  on the replica's thread count, cgroups need privileges, and a goroutine of an overloaded generator would resume the replica late. Neither
  alternative was built. The case offers three times the remaining capacity and expects 90% of that capacity, so 0.45 of saturation.
- **Floods run in their own processes.** In the generator they would delay the others' requests in the Go scheduler, and 9,700 clients need
  68,000 file descriptors. They use the public client; 128 clients stand in for one that ignores flow control. No flood sends raw frames.
- **Suites** derive their cases from one workload, in place of 42 nearly equal files.

All results are for the product of 6d4d89d, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell has the range of three runs.

## Overload

`make bench-overload` with a surge of 15 s instead of 30 s. The cases with 1,000 and with 16 hosts ran at the same time, on 16 cores each,
so the generator had 9. With 1,000 hosts its lag p99 was 1.3 to 1.9 s, except with half the CPU, so those rows include the clients' own
collapse. Steal time was up to 2.8 cores in the first run and at most 0.1 in the others.

| Case | Saturation, 1,000 op/s | Within 500 ms / saturation: reads | Writes | On time from 2 s after: reads | Writes | View changes |
|---|---|---|---|---|---|---|
| Target | | 0.9 | 0.9 | 0.99 | 0.99 | 0; paused: 1 |
| Surge, 1,000 hosts | 31 to 36 | 0.10 to 0.25 | 0.00 | 0.08 to 0.41 | 0 | 0 to 1 |
| Paused primary, 1,000 | 34 to 40 | 0.08 to 0.25 | 0.00 | 0.01 to 0.06 | 0 | 0 to 2 |
| Reconnect, 1,000 | 35 to 39 | 0.20 to 0.26 | 0.00 | 0.00 to 0.18 | 0 | 0 |
| Half the CPU, 1,000 (target 0.45) | 38 to 44 | 0.06 to 0.08 | 0.00 | 0.00 to 0.69 | 0 to 0.61 | 0 |
| Surge, 16 hosts | 46 to 58 | 0.83 to 1.07 | 0.61 to 1.01 | 1.00 | 0.998 to 1 | 0 |
| Paused primary, 16 | 55 to 63 | 0.81 to 0.94 | 0.59 to 0.93 | 0.992 to 1 | 0.94 to 1 | 1 |
| Reconnect, 16 | 49 to 60 | 0.46 to 0.84 | 0.00 | 0.00 to 0.05 | 0 | 0 to 1 |
| Hot key, 16 | 53 to 62 | 0.52 to 0.75 | 0.49 to 0.75 | 0.56 to 0.997 | 0.03 to 0.995 | 0 |
| Half the CPU, 16 (target 0.45) | 54 to 61 | 0.54 to 0.62 | 0.49 to 0.57 | 0.999 to 1 | 0.985 to 1 | 0 |

At saturation a replica took 22 to 31 µs per operation with 1,000 hosts and 16 to 21 µs with 16; the generator took 134 to 172 and 69 to 91 µs.

- The hot key with 1,000 hosts did not finish within the time allowed for its group of cases. One run on a busy machine reached 0.02 and
  0.005 in the surge, had under 0.1% on time after it, and could not start 3 of its 256 watchers.
- In one run with a paused primary and 1,000 hosts the fault failed, with no view change. The likely cause is a status request that timed out, so
  the search for the primary is now repeated.

## Isolation

`make bench-isolation`: three cores per replica, and 11,000 op/s from the others, who saw no error in any of these runs.

| Flood | Others' read p99, ms | Write p99, ms | Revocation, ms |
|---|---|---|---|
| Target | 25 | 100 | 1,000 |
| Transactions of 512 puts, one client | 344 to 761 | 2,697 to 3,360 | 1,829 to 3,265 |
| The same, 128 clients | 613 to 833 | 5,699 to 6,459 | 3,002 to 5,420 |
| Puts of 1 MiB, one client | 24 to 58 | 374 to 457 | 312 to 442 |
| Lists, one client | 6 to 7 | 13 to 16 | 8 to 16 |
| Reads of 1 MiB, one client | 5 to 6 | 12 to 15 | 7 to 9 |
| Small reads, one client | 4 to 6 | 12 to 14 | 8 to 10 |
| 9,700 leaked clients | 2 to 3 | 9 to 69 | Not within 20 s |

Lists from one client harm nobody on 500,000 keys. The company floods ran only once, on a busy machine with one core per replica. There
lists made a quarter of the others' requests fail, and the revocation took 3.1 s; with transactions it took 7.2 s.

## A fleet

`make bench-fleet` with 200,000 keys instead of 2M. The target is 0.99 on time from 2 s after the surge.

| Case | Reads | Writes |
|---|---|---|
| Five times the writes | 0.63, 0.89, 1.00 | 0.31, 0.41, 1.00 |
| Reconnect, three times the reads, two rotations | 0.986, 0.995, 1.00 | 0.986, 0.995, 1.00 |
