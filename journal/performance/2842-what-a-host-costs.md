# What a host costs in its generator

## Problem

In [2406](2406-faults-at-full-size.md), hosts and their generators took 480 µs per operation, or 33 cores. The target is 70.

## Method

`heptad-harness run` with independent requests, on loopback: 4 replicas, and in the measured generator 65 hosts with about 6,500 watches, 480 op/s in the consortium's mix, and 2 logins a second, for 25 s.
All processes shared four cores of a busy virtual machine without hardware counters. Figures are the generator's cores, from builds that ran alternately. A generator at full size has 1,200 op/s.
A fiftieth of `consortium` on its emulated sites did not finish its set-up there within two minutes.

## Where the time went

`perf record -g`, 620 µs per operation:

| Part | % |
|---|---|
| The scheduler: parking, searching for work and polling | 18 |
| The runtime's monitor thread, which each timer and each ordinary system call wakes | 13 |
| Sending, with the receiver's TCP on loopback; receiving | 11; 7 |
| The host's core: requests; replies | 7; 9 |
| Growing the stacks of new goroutines | 5 |
| The generator's pacer; its contexts | 4; 3 |
| Watches: their requests, hints and checks; their callbacks | 5; 1 |
| Allocation, within the rows above; collection | 5; 1 |

No function of the client stands out. One lookup in the map of data keys takes 6 µs, so the code runs on cold caches after each sleep. **Idle watches and the hosts' timers take at most about 1% each,** where I had expected to find the cost.

## Changes

| Build | Cores, three runs | The generator's lag at the 99th percentile, ms | Cores stolen from the machine |
|---|---|---|---|
| Before | 0.31, 0.31, 0.32 | 3.5, 6.8, 4.2 | 1.7 to 2.5 |
| Reused goroutines for the operations, and a heap in huge pages | 0.28, 0.29, 0.28 | 1.9, 3.2, 2.2 | 0.9 to 1.6 |
| **Also a Go timer in place of a timerfd** | 0.24, 0.25, 0.25 | 3.7, 7.3, 4.3 | 1.5 to 3.2 |
| Before, on a more starved machine | 0.31, 0.32, 0.32 | 22, 31, 20 | 10 to 11 |
| Reused goroutines, a Go timer and one processor | 0.23, 0.22, 0.23 | 44, 65, 58 | 11 to 14 |
| Also huge pages | 0.20, 0.21, 0.21 | 35, 77, 77 | 8 to 14 |
| The same with two processors | 0.25, 0.23, 0.21 | 24, 33, 11 | 10, 13, 1.5 |

The build in bold is kept: **a fifth less, and far from the target.** The workload and the checks are unchanged. A request leaves up to 1 ms late, which counts as its latency.

**One processor saves another sixth, and I rejected it.** It had 2 to 20 times as many reads above 100 ms, most of them in single seconds. I suspect collections, and did not confirm that. The result that matters is a share of 99.9%, and generators' cores are not what limits it.

## What stands in the way

A host sends 7 requests a second, so each request and each reply wakes a sleeping process. The prototype reaches 29 µs because one loop serves all hosts on a tick of 2 ms.
A generator could do that only by bypassing the client's own goroutines and sockets, and would then no longer measure the client. Fewer and busier generators would share more wake-ups; I have not measured that.
