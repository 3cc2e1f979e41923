# One core for striped links

A link had a goroutine per stripe, three more for probes, feedback and bulk messages, and locks in its sender and receiver. An event loop needs the same logic without any of them.

| Option | Result |
|---|---|
| Move the peer links onto a loop | Not built. Their readers block on purpose, and every vote would pass through a posted function |
| A second implementation for loops | Not built. Stall detection, barriers and parity would exist twice |
| `stripe.Core` with two drivers | Chosen. The tests of `stripe.Link` pass unchanged |

`Link` now has one mutex instead of three. It still encrypts and writes a segment outside that, so a vote does not wait for a backlog's system calls.
Echoing 30 KB every 10 ms over 78 ms, in three alternating runs with half of the cores stolen, it took 2,070, 2,330 and 2,600 µs per message, against 2,100, 2,260 and 2,280 before. That includes the emulator.
The loop's tests of links also passed once with v0.5.0's package at the other end, as dialer and as acceptor.

Two things differ on a loop:

- A tick delays a probe and its reply, so a local link could measure more than 2.5 ms and get stripes. Unless the kernel's round trip is long too, the bound grows by two ticks.
- A turn that starts slightly early would hold its batch's last segment for a whole tick. So partial segments may be 0.75 ms apart instead of 1 ms.

## Packets

`BenchmarkFanOut` with seven striped links of 60 ms, 0.1% loss and 10,000 requests a second sent 19,000 to 21,000 segments and 25,000 to 28,000 packets a second, in both directions together.
By calculation about 7,500 segments were the values, which come over a local link in the consortium. So acknowledgments add a third, and links stay well below 50,000 packets a second each way.
Nothing was changed to reduce them further.

These runs shared four cores with the emulator, under heavy steal, and many could not keep up. The best had a p50 of 72 ms, with 55 µs at the gateway and 4.2 µs at the member.
Both exceed the budget. No clean run was obtained, so the cost of stripes is still to be measured on separate machines.
