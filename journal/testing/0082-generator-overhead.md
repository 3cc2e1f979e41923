# 82: The generator's own cost

## Problem

At 21ebd8d the generator used 8.65 of its 11 cores under `rivenmoor.json`, with a lag p99 of 541 ms. Its pacing loop was 9% of its
profile. Against a target that answers at once, a request still left 60 µs late. A run took 152 s for 60 s of measurement.

All figures here are single runs on a 32-core virtual machine on which other builds and tests were running.

## Pacing

The pacer woke a worker and kept spinning. The worker then sat in that processor's `runnext` slot, which another processor takes only after
a sleep. Now the pacer yields once after each wake-up, so the worker runs at once and the pacer continues elsewhere.

`go test -run xxx -bench NullTarget -benchtime 1x ./internal/harness/generator`, on 11 cores, verifying 1 KiB per read:

| Rate | Lag before, p50 / p99 | After |
|---|---|---|
| 33,000 | 62 / 290 µs | 4 / 51 µs |
| 300,000 | 61 / 1,655 µs | 4 / 94 µs |
| 600,000 | not run | 36 / 221 µs |
| 1,000,000 | 481 / 857 ms | 174 / 373 ms: one pacer cannot hold this rate |

One commit, "Release requests on the pacer's processor, and reserve the heap", also made these changes. They were not timed one by one.

- Idle workers form a stack. The queue cycled through every goroutine that a stall had ever started.
- A worker keeps its context for 100 ms. A timer and a context per request were 1.9% of the profile.
- A value is verified without being built, and the scheduler's queue length is read only while requests are overdue (2.7% before).

With the real client, yielding is no faster than the alternatives, but takes less CPU. 20,000 op/s from 200 hosts, two runs each:

| After a wake-up the pacer | Read p50, ms | Lag p99, ms | Generator cores |
|---|---|---|---|
| Yields (chosen) | 0.78, 0.81 | 0.20, 0.22 | 3.66, 3.71 |
| Spins | 0.85, 0.82 | 0.22, 0.20 | 4.16, 3.94 |
| Starts an empty goroutine, which displaces the worker from `runnext` | 0.81, 0.77 | 0.17, 0.16 | 4.18, 3.98 |

The transport floor wakes five writers per request. There the yield raised the lag p99 from 0.03 to 0.83 ms, so the floor spins.

At 77,000 op/s the pacer, mostly its spin, is 7% of the generator's profile, and the harness's other code is about 2%. The rest is the
client and the Go scheduler. With a real target the lag p99 is 0.2 to 0.6 ms at moderate load, not the null target's 0.05 ms.

## Overload

The pacer holds requests back while the scheduler's queues are long. Once the client could refuse requests, that hid the overload from it:
the lag p99 was 3.4 s, and the time to a refusal was that lag. The hold now ends after 10 ms. In a shortened `overload.json` the lag p99 was
0.26 s, and refusals of a write-only overload took 0.8 to 1.8 ms (p50). At 450,000 op/s they took 132 ms, which is still the generator's lag.

## The heap

`heap.Reserve` touches the pages that the phases will allocate, and keeps that distance between collections. Most runs of 20 s then have no
collection. Three mistakes on the way:

- Touching 12 GiB took up to 6 s. The reserve is now at most 8 GiB, and is touched while the keys load.
- A collection during the touching found the pages live and doubled its goal. After that, the scavenger returned pages to the kernel during
  the phases (1.4 s of `madvise` in a full-size profile). With collections off while touching, it is absent from the profile.
- The first version of that fix deadlocked on its own mutex.

## Other work on the generator's cores

The floor's read p99 at 33,000 op/s was 49 ms while builds ran on two of the generator's 11 cores at a lower priority. On the other nine
cores alone it was 1.2 ms. A higher priority does not replace idle cores.

## Around the phases

| Step | Before | After |
|---|---|---|
| Schedule of 2M requests | 6 s, growing two slices | Allocated once, and drawn while the hosts connect |
| Hosts connect and fetch data keys | On the generator's cores | On all cores. 1,000 hosts and 10,000 sessions took 6 to 8 s before and 4.5 s after, in runs with other differences |
| Check | Sequential, after the shutdown | Porcupine, the replay and the position check run concurrently, during the shutdown. Selecting Porcupine's keys spent 3 s in a comparator's map lookups |

## Counters that misled

`/proc/PID/io` gave 1.8 GB/s of disk writes, far above the disk's limit, and its count of system calls fell to nearly zero
when the transport changed its socket calls. The report takes bytes from `/proc/diskstats` and `/proc/net/dev`, for the whole machine, and counts no calls.
