# The tail at the normal load

With 1,000 hosts at 33,000 op/s, v0.1.0 has a read p50 of about 1 ms and a p99 of 4 to 5. Frames had a p99 near 20, and after [173](../request-path/0173-poller-and-relay-batches.md)
a p50 near 3. Seven replicas of 3 cores, 200,000 or 400,000 keys, 10 or 20 s, single runs on two 32-core machines. The host stole up to 4 cores
in some; those are marked. Figures are read p50 / p99 in ms, and a replica's µs per operation.

| Guess and change | Result | Kept |
|---|---|---|
| Reference: v0.1.0 | 0.8 / 3.7, 0.9 / 4.0, 0.9 / 4.5, 1.1 / 14; with steal 1.2 / 9.8, 1.2 / 19, 1.6 / 13; 67 to 73 µs | |
| Reference: after 173 | 2.8 / 15, 3.2 / 20, 3.5 / 29; 62 µs | |
| Faults of huge pages: use none | 3.7 / 27, 3.9 / 33; 65 µs | No |
| The same: fault in 64 MiB ahead of the heap | 2.5 / 14, 3.0 / 16 | No |
| One polling thread is nearly saturated: give the relay links their own | 3.0 / 16 with steal, against 3.2 / 31 | Yes |
| The poller waits for the kernel's time slice: ask for 0.2 ms (04a70ca) | Applied to the generator too, on four replicas, p99 fell from 13, 22, 26 to 11, 10, 17. In the replicas alone no gain showed through the steal, and saturation on one core was lower, also with steal | No |
| Relay batches add a millisecond: remove them | p50 falls by up to 0.9 ms, and CPU time rises by 2 to 7 µs | No |
| No poller | 1.3 / 23, 1.6 / 21, 1.8 / 23, 1.9 / 31; 65 to 76 µs | No |
| A touched reserve of 1 GiB | 9 to 15 / 54 to 73, with 1.4 to 1.7 cores stolen. Not explained | No |
| Hand-offs to workers: a poll runs jobs for 2 ms instead of 0.2 | Without batches 1.3 / 17, 1.3 / 35; 61 µs | Yes |
| Collections of 70 to 100 ms came every 3 s, and the heap grew during the run: restore v0.1.0's adaptive headroom and its population of pages | With the last row 1.8 / 9.5, 2.3 / 7.7, 2.4 / 15; 57 to 62 µs | Yes |
| A host waits 20 ms for a paused relay: 6 ms | 2.2 / 9.6, 2.2 / 20 | No |

So [124](0124-runtime-settings.md) was wrong to remove the adaptive headroom, and the slower growth of [178](../storage/0178-page-faults.md) is replaced too. Both had been judged
by CPU time in saturated runs, which a larger heap makes worse at first.

Running jobs in the poll hid an overload from the hosts: the backlog waited in the kernel, so no reply was busy, and a surge on one core fell to 0.71 of saturation.
A saturated replica therefore keeps the 0.2 ms.

Two mistakes cost time. `GOGC` also reaches the generator, whose collections then dominated six runs. And with four cores for the generator, its own queue was a part of the tail.

## What remains

**Reads at the normal load are still about twice as slow as in v0.1.0**, for 12% less CPU time. The slowest seconds follow checkpoints, which all replicas take together.
In a profile 35 to 43% of a replica's time is in the kernel, 21% in sends alone. A job that blocks inside a poll, such as a get whose value is not in the page cache, delays all
connections of that poller ([194](../reviews/0194-review-of-the-poller-and-blocked-writes.md)).
