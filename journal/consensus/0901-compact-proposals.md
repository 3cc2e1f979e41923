# Compact proposals, and blocks spaced by the round trip

## Problem

At 3,000 writes of 620 bytes a second on four sites, the primary sent 5,182 bytes per write, although every backup already had each body. Blocks were 3 ms apart, in a write
that takes 60 to 100 ms, and their votes were another 1,150 bytes per write.

## Design (O10)

A compact block is an ordinary block in which a digest stands for a request. The backup rebuilds the whole block, so votes, the WAL and catch-up are unchanged.

| Question | Choice | Alternative |
|---|---|---|
| A missing body | Fetch the whole block, and name the missing indexes | A new message for single bodies needs its own retries, limits and a lookup in the committed log. It would save 20 KB per incident |
| When to fetch | After 10 ms and half a quorum's round trip | The 3 ms of other fetches is less than the jitter of admission, and the consortium's A-D path is 4 ms longer than A-B-D |
| Whom to charge | The company of the gateway that delivered the body to the primary, per backup | The signer's company would let one gateway end compact proposals for all |
| A lone write | Blocks of up to 1,200 bytes are sent whole | A digest saves no packet, and can only wait |

A request's digest does not cover the order of its fields. A gateway could thus give a backup other bytes under the same digest, and the rebuilt block would not match.
Only requests with ascending fields are omitted or used for rebuilding.

## Results

Simulator, 3,000 writes a second, hosts at each site in turn. Bytes are those of messages between replicas, without TLS or parity. Latency is until q replicas have executed the write.

| | Primary's bytes per write | All bytes per write | Blocks per second | Median, ms |
|---|---|---|---|---|
| Before | 5,182 | 6,328 to 7,172 | 326 | 62, 77, 81, 101 |
| Compact proposals | 388 | 1,535 | 326 | 62, 77, 81, 101 |
| And blocks a quarter of a round trip apart | 263 | 628 | 102 | 65, 81, 85, 104 |

The 7,172 bytes included needless forwards from the most distant backup, which now waits for its round trip to the primary.

Real processes on emulated sites without loss, 500 writes a second from 112 hosts, no gateways or stripes. One run each, on five cores of a machine with a load average of 80:

| | CPU µs per replica and write | Egress of the primary's company, with its hosts | p50 / p99, ms |
|---|---|---|---|
| Before | 879 | 40.9 Mbit/s | 135 / 208 |
| Compact proposals | 885 | 22.5 | 137 / 223 |
| And spaced blocks | 700 | 16.0 | 134 / 206 |

On loopback the spacing is unchanged. With 512 writes outstanding, a write cost a replica 55, 79, 62 and 76 µs before, and 67, 70, 66 and 63 µs with compact proposals,
in alternating runs on that machine: no difference above its noise. Nor for lone writes, whose median was 5.6, 7.5 and 6.2 ms before, and 6.6, 6.8 and 6.5 ms after.

## A lossy primary, again

The later forwards let the primary of [900](0900-pacemaker.md) with 40% retransmissions stay within the inclusion deadline, while writes took 300 to 600 ms. Its replacement had been marginal.
Lateness now also accrues while the statuses' round trip to the primary exceeds its minimum by the time that makes a forward late.
Six more seeds showed that a disk of 100 ms was marginal too: in 2 of 24 runs its primary stayed for over 3 s. While a forward waits, the stated disk latency now adds to that delay.

## Large requests on slow links

Two tests written afterwards found flaws in the allowance of [900](0900-pacemaker.md):

| Case | Flaw | Fix | Result |
|---|---|---|---|
| A primary that imitates a slow link has its own client queue 2 MiB | A small write waited 21.9 s | A backup holds those bodies, so they extend no deadline once a small request is overdue | 1.8 s |
| Only the primary gets a put of 1 MiB, on links of 10 Mbit/s, beside small writes | Each primary in turn was replaced during the transfer: six views in 20 s, and the put was not saved | Backups keep the body of the block that arrives after its view | Saved after one view change. Small writes wait at most 1.1 s |
