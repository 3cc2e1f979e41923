# Striped links with parity

## Problem

With a site lost, a quorum has no spare member, so one lost packet on any of its connections delays a write by a round trip or more. A gateway's merged
stream is worse: at 78 ms and 0.1% loss, one BBR connection with 1,000 messages a second had a p99 of 223 ms, and with 30 KB every 10 ms, 337 ms.

## Options

| Option | Result |
|---|---|
| `kcp-go` | Has Reed-Solomon parity, but over UDP, with its own retransmission and packet encryption under a shared key. It would need new firewall rules and a second authenticated channel. Not measured |
| QUIC | Needs striping and duplicates too: a prototype with 16 connections had 79 / 87 / 93 ms (p50 / p99 / p99.9), at twice the bytes |
| Every message twice over 16 TCP connections | Prototype: 79 / 90 / 111 ms, at twice the bytes |
| One XOR parity message per four over 20 connections | Prototype: 79 / 91 / 110 ms at 25%. See below for ordered delivery |
| A sliding-window code | By estimate the same overhead as the next row. Not built |
| **Reed-Solomon groups over a byte stream** | 81 / 95 / 104 ms in order, at 15% parity (240 s). Chosen; `klauspost/reedsolomon` is the code |

Order is not cheap with one parity message. A stream of 1,250 packets a second at 0.1% loss has on average 0.14 stalled connections, and by calculation two of them for
0.3 to 1.5% of the time in one group, depending on how groups rotate. In order, every message would wait then. Two parity segments per 24 cost fewer bytes than one per four, and survive two stalls.
A group of one segment is a duplicate, so sparse traffic and the tail of a burst need no second mechanism.

Cutting the stream into packets, instead of striping messages, makes shards equally long, keeps a 30 KB proposal from filling one congestion window, and frees callers from sizing messages.

## Decisions

- **The round trip is measured end to end.** Behind a TCP proxy the kernel measures only the way to the proxy. A busy process delays probes too, so one reply decides only if the kernel agrees, and otherwise the minimum of 20.
- **The sender reads `TCP_INFO` before each segment**, and skips a stripe without room. A connection that does not fill its window never grows it, while each loss shrinks it. After 240 s the p99 with 30 KB messages was 102 ms, against 95 ms after 15 s.
- **The stripe count follows the achieved rate.** Following the backlog would add connections to a congested path.
- **A failed stripe closes the link.** Surviving it needs acknowledgments and a retransmission buffer; callers already handle a lost connection.
- **A local link is the old connection** with one probe every 5 s. Control frames took the unused frame kind, and a plain connection skips them, so the harness's protocol-level attackers work unchanged.

`docs/internals/links.md` has all figures of the link alone.

## Costs and results

CPU per message of 1.5 KB at 1,000 a second, for both ends and the load generator without the emulator's forwarder, from profiles: 58 µs on one connection, and 123 µs on a link.
That run of the link had a p99.9 of 164 ms, against 104 and 124 ms in the two others.

`make bench-consortium-quick` overloads the three available cores even without stripes, so it gave no comparison. Instead, `consortium-smoke` ran for 44 s with the round trips of `consortium-local`,
80 writes a second and one of its four replicas killed, so that the quorum had no spare. Both builds are one commit; one has `maxLocalRoundTrip` at an hour. Hosts used plain connections in both.
The runs alternated, on a machine with a load average of 75.

| Peer links | Write p50 / p99 / p99.9, ms | Worst company's writes on time |
|---|---|---|
| One connection | 240 / 344 / 462; 243 / 331 / 382; 240 / 329 / 406 | 94.9, 94.8, 95.8% |
| Striped | 240 / 292 / 380; 240 / 292 / 386; 243 / 456 / 542 | 98.1, 98.1, 95.7% |

The third striped run had 0.9 stolen cores, against 0.1 and 0.2; that this caused its tail is not proven. With stripes, the puts and catch-ups of `BenchmarkLimitedLinks` at 10 and 100 Mbit/s pass without a view change.

## A wrong guess

Bulk messages first had no order relative to the stream. On one connection they never overtake an earlier message, and the gateway relies on that: an attachment must precede its route's fragments.
A control frame now names the stream offset that a bulk message follows.
