# 145: A generator that is not the limit in an overload

## Problem

A surge of three times the saturation rate needs several hundred thousand requests per second, most of which are refused. One goroutine
woke a worker for each request and could not exceed about 600,000 per second. Its spin counted as the clients' CPU time. A refused watcher
ended a run without a report, a refused read ended the read-back, and a long run collected garbage in the middle of the surge.

## Pacing

`go test -run xxx -bench NullTarget -benchtime 1x ./internal/harness/generator`, on 11 cores of a machine that ran other builds. Two runs
each, except where there is one figure. CPU time includes the spin.

| Pacer | 33,000/s: lag p50 | 400,000/s: CPU per request, lag p99 | 1,000,000/s: CPU, lag p50 |
|---|---|---|---|
| Before: spins | 4 to 8 µs | 4.2 to 4.3 µs, 0.15 to 0.75 ms | 6.0 to 6.1 µs, 208 to 328 ms |
| A timerfd, at most one wake-up per 50 µs; shared contexts | 73 to 84 µs | 7.8 to 11.8 µs, 89 to 1,136 ms | 5.0 to 5.2 µs, 126 to 252 ms |
| Spins; shared contexts and pre-grown stacks | 9 µs | 4.4 µs, 0.44 ms | 5.1 µs, 617 ms |
| Also workers take overdue requests (chosen) | 8 to 9 µs | 4.0 µs, 0.14 to 0.18 ms | 2.3 to 2.8 µs, 0.004 ms |

- Wrong guess: that sleeping would be cheaper than spinning. At 33,000/s the timer took 33 to 34 µs per request against the spin's 36,
  since every wake-up also wakes and parks other threads.
- The timer stays for generators with fewer than four cores. With one core it offered 400,000/s at 1.7 µs each. With the real client at
  5,000 op/s on that core, the generator took 114 µs per operation instead of 147; latencies were within the noise (one run each).
- Shared contexts and pre-grown stacks gained nothing here, where workers never wait. They are aimed at a stall, in which each request
  had its own new worker and context; that case was not timed by itself.
- The gain is from a worker that finishes and finds the next request overdue: it sends that itself, without a wake-up.
- The spin is now measured and left out of the CPU time per operation.

## Collections

A reserve of 8 GiB lasts for about a million requests. Collections are now off during the phases and the closed loops, with a memory limit
of a third of the machine as the backstop. None occurred in the 27 runs of [146](../overload/0146-overload-and-isolation-baseline.md)'s first table.

## Refusals

Loads, read-backs and the start of a watcher are retried after a refusal. A watcher that does not start within its phase is an
`incomplete_check` in the report, no longer the end of the run. A closed loop waits 20 ms after a refusal, which would otherwise use up its schedule.
