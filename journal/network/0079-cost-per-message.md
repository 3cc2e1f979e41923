# The cost of a message, and the heap

All runs used one 32-core virtual machine that other builds were using, with seven replicas of 3 cores. **Each figure is a single run
unless it says otherwise.** Commits are named by their subject lines.

## Problem

System calls were 18% of the CPU of replicas and generator alike, and the scheduler 8% of the generator's. With 1,000 hosts a message finds
its connection in no CPU cache. With 16 hosts the connections are warm, but every request had a system call of its own.

## Cold connections

`go test -bench ColdConnections -cpu 3 ./internal/transport` took 53 to 61 µs of CPU for a round trip of 400 bytes, both ends together. Its profile
is flat: some fifty functions of the kernel, `crypto/tls`, `net` and the runtime take 0.5 to 2% each, which is about one cache miss each. The
benchmark varies by 10% between runs, more than any change below. So a throwaway test interleaved the variants in one process, on 1,000
connections each, for 150 rounds of 700 round trips.

| Variant, cumulative | Mean / median, µs | Commit |
|---|---|---|
| `read` and `write` through the scheduler; BBR, this machine's default | 61.7 / 59.2 | |
| `recvfrom` and `sendto` as raw system calls | 59.2 / 56.1 | "Read and write sockets without entering the scheduler" |
| CUBIC | 56.6 / 55.0 | "Use CUBIC where the system's congestion control paces with timers", reverted by "Leave congestion control to the system": it needs privileges here, and overrides the administrator |
| One more read that returns `EAGAIN`, to price the existing one | 60.0 / 56.9 | None |

"Remove a buffer and two indirections from the read path" drops a `bufio.Reader` and moves the idle deadline only once in 47 ms. Its gain
was within the benchmark's noise: 51 and 58 µs against 57 and 59.

The read that returns `EAGAIN` thus costs 1 to 1.7 µs, and stays. Go's poller is edge-triggered and forgets readiness at the start of each
`Read`, so skipping the call means running the whole connection inside one `RawConn.Read` callback. `Close` waits for that callback, and a
FIN or reset that arrives with the last data would go unnoticed.

## Busy connections

"Batch a busy link's requests into one write": with eight or more requests pending on a link, a write waits until a quarter of them are
queued, a reply arrives, or 1 ms has passed. A fixed interval was rejected on paper: at 300,000 op/s each of 112 links carries a message
every 220 µs, so an interval short enough for a sequential caller would merge nothing.

| 16 hosts, offered 80,000 op/s, overloaded in both runs | Packets per operation | System calls in the generator | `ReadFrame` and `Flush` in a replica | Read p50 |
|---|---|---|---|---|
| Before | 2.51 | 16.2% | 6.1% and 2.6% | 960 ms |
| After | 1.11 | 6.4% | 3.1% and 2.4% | 432 ms |

The generator's CPU per operation stayed at 107 µs in that pair of runs, so the gain shows only in the shorter backlog.

## What limits it

`perf` on replicas at 33,000 op/s and 1,000 hosts, after these changes: `sendto` 20.5%, `recvfrom` 5.2%, the scheduler 7.1% (2.0% in `epoll_pwait`),
the runtime's monitor thread 2.3%. On loopback `sendto` includes the receiver's half of TCP, and 3.8% is waking the receiver. A send costs
about what the kernel charges, so only fewer messages help. An event loop of our own could save part of the scheduler's 7%. It was not built,
because a request that blocks would then stall other connections.

## The heap

At `GOGC=200` a replica under `rivenmoor` with 100,000 keys had about 560 MB of headroom, a few seconds of allocation. Touching a fresh huge page took 55 µs at the median and 7.8 ms
at worst (512 pages). "Let a busy replica's heap grow until collections are 10 s apart" doubles the headroom while collections are closer,
and faults the new pages in with `MADV_POPULATE_WRITE` in the background.

| 33,000 op/s, 100,000 keys | Collections from the start to 16 s into the load | Resident size | CPU per operation |
|---|---|---|---|
| `GOGC=200` | 12 | 815 MiB | 66.1 µs |
| Adaptive headroom | 10 | 1,574 MiB | 66.7 µs |

Most of those collections belong to the set-up. **The runs were too short and too noisy to show a gain in p99.** The policy is kept because it
spaces collections by construction, and because it caps the headroom at 1.5 GiB where `GOGC=200` has no cap.

A wrong assumption: that pages touched in advance are the ones that the runtime uses next. It takes the lowest free address, so one large
touched slice above an untouched range helps nothing.
