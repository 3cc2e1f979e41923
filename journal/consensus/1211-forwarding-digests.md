# Forwarding digests, and requests that arrive at different times

## Problem

In a bulk load, backups forwarded whole bodies to the primary ([1120](../performance/1120-full-fleet-on-separate-machines.md)). On separate machines, one stalled generator's
small writes reached the members seconds apart, and V5 replaced ten correct primaries in 12 s.

## Large requests

Simulator, 40 writes of 300 KiB. Each row adds one change.

| Change | Bytes from backups to the primary |
|---|---|
| None | 9.3 MB |
| A digest, and the body on request | 7.8 MB |
| A backup that is asked for a recent body first waits for the gateway's copy | 1.3 MB |
| A replica that has prepared large blocks waits a round trip for their votes before it fetches the log | 44 kB |

Wrong guesses:

- That the primary has every body. Copies of one request arrived up to 1.3 s apart.
- That only the replica beside the gateway is early. A wait for that one changed nothing.
- Waiting before the digest too. That gave a silent primary 1,145 ms instead of 800. Now only a primary that asks for the body gains time, at most 2 s.

The wait, one base timeout per 256 KiB in the queue, was fitted to these scripts. A backup that has sent only digests allows an imitated slow link the time for one direction, not two.

**Real processes showed no gain.** With transactions of 300 kB, four sites and six cores at a load average of 140 to 180, 100,000 keys loaded in 22.9 and 24.2 s before, and in 25.4 and 21.7 s after, without a view change.
With 500,000 keys and 1,000 transactions at once, both builds failed after 3 minutes, with 30 and 23 view changes. They ordered about 5 MB/s until the backlog exceeded the queues and the replicas' wait of 10 s. Hosts then
kept sending refused writes again. That remains a known issue.

## Small requests

A backup timed a forwarded request until it had *prepared* its block, which can wait behind fetches of other bodies. With each write withheld from a random half of the members, and fetched blocks delayed by 40 ms,
the simulator replaced correct primaries repeatedly. The arrival of the proposal now extends the deadline once, by three fifths. That run has no suspicion, and its longest write fell from 420 to 340 ms.
It was not repeated on separate machines. Stopping the clock during a fetch would let a Byzantine primary censor for ever.

## Two blocks per round trip

Each block in the pipeline costs a read of a changing key one update (R5), 2.3 per frame on separate machines. Blocks are now half a round trip apart instead of a quarter, which adds about 5 ms to a write.
The gain was not measured. The new timing made seed 3012488 fail: a host had tried three gateways on closed connections, and waited for a handshake on a half-open one. A reconnected gateway now gets another attempt.
