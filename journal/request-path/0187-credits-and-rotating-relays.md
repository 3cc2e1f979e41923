# Credits from the replicas, and a rotating relay

[170](0170-frames-of-reads-and-writes.md) chose a fixed window and one relay per host without building the alternatives. We built both on 99e1f98, and **neither replaces
what we have**. Neither commit adapts the tests of the design that it replaces.

| Name | Commit | Design |
|---|---|---|
| Fixed | 99e1f98 | A host has two frames of reads and four of writes in flight, or one after a slow frame. It keeps its relay |
| Credits | 7b0e4d2 | Each reply grants the window. A replica halves its grant while even the fastest relayed frame of 20 ms takes over 15 ms. Below one frame per host it grants one per interval of up to 40 ms, so reads wait where later ones can join them. Writes follow the median member |
| Rotation | c6b8038 | Each frame goes to the next healthy, near member that is not clearly slower than the median |

## Set-up

8-core VMs: four replicas of one core and a generator of four, or seven replicas whose cores the generator shares. 10 gets per put, 40,000 keys, Zipf 0.99, the value sizes of
`rivenmoor`, 2,000 sessions. The surge is three times each run's own saturation. The slow replica is under the `throttle` fault. Three alternating runs on seeds that were
not used for tuning; all are listed, and none had a violation. Each row is from one VM. Up to 0.7 cores were stolen in the runs with a slow replica, and 0.2 in the others.
Rates are in 1,000 op/s.

| 1,000 hosts | Fixed | Credits | Rotation |
|---|---|---|---|
| Saturation | 29.5, 28.2, 28.5 | 32.1, 32.3, 28.3 | 28.1, 27.5, 25.3 |
| Packets per operation | 3.3, 3.4, 3.3 | 3.2, 3.2, 3.3 | 3.6, 3.7, 3.8 |
| Saturation, seven replicas | 13.7, 12.3, 13.1 | 19.1, 11.0, 13.8 | 16.9, 13.5, 12.6 |
| Surge of 30 s: reads within 500 ms | 21.5, 24.5, 22.5 | 16.1, 22.6, 27.6 | 22.0, 13.7, 13.8 |
| Writes within 500 ms | 2.7, 2.8, 2.8 | 1.8, 2.8, 3.0 | 3.1, 2.6, 2.6 |
| Late from 2 s after it, % | 3.6, 3.5, 0.4 | 99.9, 0.2, 0.8 | 19.7, 4.1, 0 |
| View changes | 1, 0, 0 | 0, 0, 0 | 0, 1, 2 |
| 8,000 op/s: read p50, ms | 1.4, 2.1, 2.3 | 2.6, 3.0, 1.3 | 2.8, 2.9, 2.0 |
| Late, % | 0, 2.0, 3.4 | 2.7, 3.9, 1.9 | 3.1, 4.7, 2.9 |
| Replica, µs per operation | 110, 111, 111 | 112, 113, 106 | 113, 113, 112 |
| With a slow replica: read p50, ms | 4.6, 3.9, 2.3 | 4.4, 4.0, 10.7 | 4.5, 3.0, 2.4 |
| Late, % | 7.5, 0.7, 4.0 | 5.9, 3.1, 8.5 | 3.9, 0, 0.9 |

| 16 hosts | Fixed | Credits | Rotation |
|---|---|---|---|
| Saturation | 83, 91, 69 | 86, 83, 77 | 81, 99, 81 |
| The same on another VM | 72, 96, 82 | 88, 93, 90 | 93, 98, 92 |
| Saturation, seven replicas | 80, 78, 77 | 72, 64, 55 | 76, 70, 81 |
| Surge of 30 s: reads within 500 ms | 44, 72, 71 | 76, 44, 61 | 63, 54, 59 |
| Late from 2 s after it, % | 2.8, 12.2, 0.1 | 2.2, 0.1, 22.5 | 0.1, 6.7, 0 |
| Surge of 8 s: reads within 500 ms | 79, 67, 62 | 79, 87, 59 | 62, 57, 76 |
| Writes within 500 ms | 9.4, 7.9, 7.3 | 8.9, 9.7, 6.3 | 8.1, 8.6, 9.1 |
| Late from 2 s after it, % | 0, 1.1, 0 | 0.3, 1.4, 2.4 | 0.6, 2.2, 0.4 |
| 8,000 op/s: read p50, ms | 2.0, 1.2, 1.9 | 1.7, 2.3, 1.6 | 1.5, 3.3, 1.2 |
| Late, % | 1.8, 3.2, 2.1 | 2.4, 2.4, 2.3 | 2.6, 2.1, 2.7 |
| With a slow replica: read p50, ms | 7.6, 5.8, 6.3 | 8.7, 8.9, 7.0 | 7.4, 7.8, 7.2 |
| Late, % | 4.5, 1.9, 3.8 | 3.9, 3.7, 6.1 | 3.5, 4.2, 4.5 |

The generator lagged by 0.8 to 2.3 s in every surge of 30 s from 16 hosts, so those two rows compare little, and we added the shorter surge. With 1,000 hosts it
lagged in the first run of Credits (4 s) and of Rotation (0.7 s). All three designs had late requests at 8,000 op/s on these VMs, which we did not examine.

## Tuning the credits

Surges of 8 s, one or two runs each. In these runs a reply also stated `is_busy` while the interval exceeded 5 ms.

| Target delay, longest interval | Saturation, 1,000 hosts | 16 hosts | Late after the surge, 16 hosts, % |
|---|---|---|---|
| Fixed | 25.8 | 68 | 3.5 |
| 2 ms, 200 ms | 27.7 | 41 | 18 |
| 5 ms, 200 ms | 25.0 | 50 | 4.6 |
| The same, also for key checks | 25.2 | 66 | 16 |
| 15 ms, 200 ms | 25.2 | 69 | 0 |
| Fixed, with fewer keys like the next two | 31.3, 32.9 | 85, 82 | 2.3, 1.2 |
| 5 ms, 40 ms | 31.7, 32.6 | 83, 74 | 9, 13 |
| 15 ms, 80 ms | 32.9, 34.8 | 77, 73 | 1.1, 1.2 |

## Why

**Credits** gain about 7% of saturation with 1,000 hosts, which is less than the runs vary, and lose 10 to 28% with 16 hosts and seven replicas. We expected more from
moving the queue into the hosts. But a window of one frame already paces a host by the relay's delay, and a low target idles replicas that few hosts feed. Credits also
add a controller, five constants and a number that a relay can lie about.

**Rotation** costs 10% more packets and 6% of saturation with 1,000 hosts, and lost 40% of the reads in two of three surges. It was better beside a slow replica with
1,000 hosts, and about 10% higher in saturation with 16 hosts on four replicas, which did not hold on seven. Overload from many hosts is the case that this path exists for.
