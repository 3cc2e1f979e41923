# The shards of a gateway

One loop does the I/O of 27,000 reads a second in 60% of a core ([2310](../network/2310-event-loop.md)), and the largest company has 4,000 hosts. So a gateway needs several loops.
But each has its own links, and each busy link costs both ends a batch per tick.

| Rule for a new host | Result |
|---|---|
| The first shard with fewer than 2,048 hosts that works less than 60% of the time | While 1,000 hosts logged in on busy cores, a second shard started, and kept its hosts. At 3,500 reads a second the gateway took 0.32 cores |
| The first shard with fewer than 1,536 hosts | One shard, and 0.17 cores. Chosen |
| Moving hosts between shards | Not built. A host's open requests and its route for hints belong to one assembler |

Those are single runs, with a fifth to a quarter of the machine stolen. Busy time is a poor signal: it includes preemption, and a loop that does not tick looks busy at any load. Hosts also connect before their load begins.

The count has a limit of its own: fewer than 1,536 very busy hosts share one loop, however many cores there are. The remedy is another gateway.

## The tick

A tick of 2 ms instead of 1 ms saved the gateway a fifth of its I/O time, and the member a third, for 1.6 ms more on loopback. A shard uses it once every quorum includes a member at 16 ms or more, where that hardly counts.
Byzantine members can lengthen only their own round trips, so f of them do not change the tick while the others are linked.

## The embedded gateway

It dials its own replica like any other, through TLS on loopback. That is one link of seven, and a path of its own would need a second kind of link in both drivers.
