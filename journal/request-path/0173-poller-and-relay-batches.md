# One poller for client connections, and batches in the relay

With 1,000 hosts a frame holds one read. At 30,000 reads a second a replica made 20,000 sends, 19,000 receives and 19,000 reads that found nothing, and its relay
links carried batches of two. On one core, at half of saturation, a member took 12 ms to answer a relay. We blamed the Go runtime, which polls only on an idle
processor. With the poller it still took 8 ms, because the core was simply full ([174](../overload/0174-overload-of-many-hosts.md)).

## Design

- **Poller.** The workers read all client and relay connections through one level-triggered `epoll` set. One idle worker waits in it and runs small jobs at once; busy
  ones poll between jobs. A socket is duplicated and its original closed, or the runtime would still wake a thread per packet. `crypto/tls` resumes a record after a
  temporary error, so it is unchanged. A connection that must wait, or has over 64 KiB in one poll, returns to its own goroutine, as all do on other systems.
- **Batches.** A relay starts at most one batch of frames per millisecond, after a burst of four. A frame waits before its evaluation, so no more second rounds
  follow. At most 125 frames a second of one connection may wait, so a caller in a loop is hardly slowed.

They replace the guess at a backlog from the gap between messages, the rule for which relay requests could wait, and the flush timer of each connection.

## Libraries

The design polls once, without blocking, between two jobs, on whichever worker is free. No library offers that call:

| Library | Its loop |
|---|---|
| gnet 2.10.2 | `netpoll.Poller.Polling` runs until it is shut down |
| cloudwego/netpoll 0.7.5 | So does `Poll.Wait` |
| nbio 1.6.8 | The poller is private and has its own goroutines; its TLS is a fork of the standard library's |

None was measured.

## Gains

Four replicas of one core on slow 8-core VMs, one VM per column, three alternating runs. A replica's µs of CPU time per operation:

| | 1,000 hosts, 17,000 reads/s | 1,000 hosts, 11,000 op/s at 10 : 1 | 16 hosts, closed loop of reads |
|---|---|---|---|
| Before | 46.6, 45.4, 46.7 | 80.5, 79.4, 80.0 | 6.07, 5.86, 6.12 |
| Batches only | 44.9, 47.0, 48.9 | 79.2, 72.2, 74.5 | 5.77, 5.62, 5.63 |
| Poller only | 44.2, 43.7, 44.1 | 74.6, 72.5, 76.0 | |
| Both | 40.7, 39.6, 41.5 | 75.5, 70.1, 69.2 | 5.31, 4.84, 4.71 |

"Before" also lacks [174](../overload/0174-overload-of-many-hosts.md) and some changes to the store. The client took 16 to 17 µs per read with 16 hosts throughout.

Single runs on a shared 32-core machine: seven replicas of one core took 30.0 µs per read before and 25.5 after, at 30,000 reads/s from 1,000 hosts. T7 needs 22.
Four replicas of two cores took 81 and 70 µs per operation at 19,000 op/s, and **their read p50 rose from 1.0 to 1.8 ms**. A lone read took 1.1 ms before and after.

## The tail

Read p99 stayed at 18 to 20 ms in that last run. A timeline of the samples showed gaps of 10 to 30 ms in which a core cleared a huge page that the virtual machine had
never touched, whenever a replica's heap grew. Without huge pages, one core at its limit was no better. That was not pursued.
