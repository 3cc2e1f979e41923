# Fewer packets per request

## Problem

On separate machines, packets were the limit long before CPU time (1120). Counters of the sockets in the emulated network showed where they come from: a gateway sent its hosts 6.6 data packets per operation, although it holds replies until a quorum.
Each later reply, each update of a changing key and each of seven hints had a packet of its own.

## Changes

400 hosts at 9,900 op/s for 16 s without faults, one run each, on a machine with a load average of 140 to 240. So the counts are reliable and the CPU times are not. Each row includes those above it.

| Change | Packets per operation | Bytes per operation | org3's gateway to its hosts, data packets/s |
|---|---|---|---|
| None | 22.6 | 5,720 | 9,990 |
| Batches a 16th of the round trip apart, not a 32nd; only as many stripes as the rate needs | 20.8 | 5,370 | 10,240 |
| Hints wait for f+1, and updates for the quorum or a tick; links within a site batch by their number of routes | 18.1 | 5,130 | 7,980 |
| Only the five nearest members are asked (with the deletion of the direct path) | 16.2 | 4,260 | 5,590 |

Segments also fill the path's packets up to 6,000 bytes, which changes nothing at the emulator's MTU of 1,500.

- Asking fewer members was rejected in 88 and 941, because each fault then delays a read of every host. That delay is now bounded: the others are asked 25 ms after the expected round trip, and a host whose next member is much farther asks it at once.
  On the four sites, a failed member costs a read about 100 ms, and only site D asks six.
- Wrong guess: that a failed member's penalty would make later frames ask everyone. A forged answer that cannot be proven false earns no penalty, so every read took the slow way. A host now asks everyone for a time after the nearest have not sufficed.
  With a fixed 30 s, one pause of a busy gateway doubled its packets for that long (1120), so the time starts at 2 s and grows.
- Not kept: counting a segment as late after half a round trip instead of an eighth, to get less parity on a busy machine. It showed no gain, and failed `TestParityFollowsLateSegments`.
- Not kept: letting resumption tokens wait for the host's next packet, as watch statuses do. It delays the end of `Prefetch` by 50 ms, and six simulator scripts then failed: two of W6, and those of a skipped primary, an imitated slow link, view changes on slow disks and
  a slow host link. No token is involved in what they test, so their bounds probably depend on when a script starts. That was not traced.
- Two scripts failed once a host asked fewer members, and showed older weaknesses. An open frame never asked a member again that had reconnected. And on a host link of 500 kbit/s, a channel that moved in the middle of a long reply lost its allowance and moved again at once: 29 to 42 failovers, now about 9.
- Not built: holding the replies after the quorum until the host's next packet. The router would take their late echoes for a slow gateway.

## The source of results

With one member's disk at 100 ms and site D's replica down, 8 to 12% of org7's reads were late, although six members were up. The slow member was the one that returned the results. For a changing key its answer was outside the quorum, and the host then asked
the member with the lowest index, which was the farthest. Asking the nearest left 3 to 5%: the second round asked the lagging source again, and only a third asked another member. A second round now always has a second source, and a lagging source is replaced.
