# One pacemaker

## Problem

On four sites, the loss of the primary's site stalled writes for about 2 s. The simulator, given the same round trips, showed three causes:

- The timeout was eight times a quorum's latency, although propagation does not vary: 250 to 460 ms.
- A queue of one full block made the cluster *busy*, and a busy clock ran eight times slower. At 3,000 writes a second, a stalled primary
  fills the queue within 100 ms, so it earned its own extension. Only the silence rule ended the wait, after four timeouts.
- The second member of the lost site got a view of its own.

## Design

`internal/core/pacemaker` has the clock and both deadlines. The flags that slowed or stopped the clock are one enum, the bottleneck, and one function gives a deadline's length for each.

| Change | Reason |
|---|---|
| Timeout = 4 round trips + 8 x (queueing and disk), instead of 8 x their sum | A new view needs three round trips. On loopback nothing changes |
| Load multiplies only the work part | A turn among n companies takes no round trip |
| Only the queue *ahead of* a small timed request shows load | A stall cannot cause it |
| Statuses list unreachable members, and a replica asks past those that q list | One view change for a lost site |
| A transfer stops the clock for what the queued large requests need, instead of 20 s | An imitated slow link |
| A slow commit waits for the slowest stated disk | Below |

## Results

Simulator, seven members on the consortium's sites, hosts at each site in turn. The longest write, with its reply:

| Fault | Before | After |
|---|---|---|
| The primary's site is paused | 1,534 to 1,562 ms | 455 to 477 ms |
| Two primaries in a row send only statuses and NEW-VIEW | 6.1 s | 0.82 to 0.84 s |
| An imitated slow link, a write of 620 bytes or 128 KiB (four members, 50 ms) | 20 s allowed | 1.0 s, 3.3 s |
| The primary's syncs take 100 ms | Replaced in 2 of 4 runs | In 4 of 4 |
| 40% of the primary's messages need a retransmission | In 0 of 4 | In 4 of 4 |

Seven real processes on the emulated sites, at 500 writes a second: the loss of the primary's site stalled writes for 382 ms, and their p99.9 was 631 ms. One run.

With 2% of its messages retransmitted, the primary stays, and q replicas execute every write within 214 ms after the first seconds.

## Disks that become slow

[433](0433-disks-that-become-slow.md) argued that no fix exists, because two silent members might be correct and unable to use this primary. That overlooked O7: once a correct
backup has prepared a block, the others fetch it from that backup, and the primary has no further part in its commit. The exceptions are an equivocation, which raises a suspicion by
itself, and a block whose time only some correct members accept. So a backup waits for the slowest stated disk only if the block's time is within half the allowed skew.
If correct clocks differ by more than that half, a Byzantine primary can stall writes for up to 10 s once per view.

## Wrong guesses

- With the queue ahead as the only sign of load, two tests of large writes on a slow connection failed: the first of ten simultaneous writes has nothing ahead of it at one backup and everything at the primary.
  A large request therefore counts the whole queue.
- Members first reported a peer as unreachable after half a timeout. The most distant member's report then came after the first suspicions, and one run in four entered the lost member's view. It is now a quarter.
- A lossy primary hid behind two rules: commits arrived in bursts, which looked like a slow quorum, and fetches doubled the commit latency, which raised the timeout. Discounting two round trips in both
  replaced it in 2 runs of 4. Forgetting lateness 24 times more slowly than it accrues, instead of 8, made that 4.

## Cost in an overload

Seven replicas shared five cores of a busy machine, and were offered 20,000 writes a second for 6 s. Five alternating runs of each build had no view change. Single backups raised
1, 3, 0, 0 and 1 suspicions under V5 with the pacemaker as of [901](0901-compact-proposals.md), and none before it. So the margin against a needless view change is smaller, and one run of the eight in
[902](0902-signature-batches.md) had one. Which rule causes that was not isolated.

## Not changed

A primary that holds log time back within the allowed skew still cuts a work quota ([250](0250-stalled-log-time.md)). Suspecting a primary whose log time runs slow would not
end that: a Byzantine primary can first move log time 30 s ahead, and then it stands under correct primaries too.
