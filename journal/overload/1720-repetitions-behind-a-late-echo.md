# Reads, pings and probes kept busy servers overloaded

**Found by** model testers, and left open in [1597](1597-budget-for-repairs.md). At 60% load, a stall of 2 s made reads late for 20 s. If the gateways' pings queued too, the overload never ended.

**Causes and fixes.** I counted the packets that enter the simulator's queue by kind. In the first 3 s, 240 expected packets had become 970.

| Cause | Fix |
|---|---|
| Frames were widened, expired and repeated while their first copy waited in the same channel | While every quorum includes a member whose echo is late, a lane has one frame in flight, and that waits |
| Each silent channel got a ping behind its backlog | The ping is sent once the echo has come. Its timeout starts as before |
| A probe was repeated after 250 ms without its answer, which the repetition also invalidated | The next one waits 2 s, and the burst is 8 instead of 16 |
| One late echo sent a probe through every connected gateway, which made further echoes late | A channel's probes are 200 ms apart, and it samples one needed gateway per second |
| A queue of over 25 ms widened every frame from five members to seven, which sustained that queue for good | Widening also waits for twice the recent queueing delay |
| A silent connection's channels spread over distant gateways, were closed there too, and ended in handshakes | They wait for the same gateway's next connection, whose ping timeout is 8 s instead of 4 s |
| A host with one gateway replaced each channel after 3.5 s | It probes its own route after 3 s, and attaches the channel again only if the probe overtakes the echo |

**Results** in the simulator, as seconds from the end of the stall to the last late read, for small and large fleets on four sites.

| Load, stall | Before, one seed | After |
|---|---|---|
| 60%, 2 s | 20, 24 | Under 5 |
| 60%, 10 s, pings queue | Not within 30 | 5.2 to 9.3 in 16 runs |

The first two fixes of reads and probes alone gave 5 to 13 s for the first row, and no recovery for the second.

**With processes,** seven replicas shared two cores, and the generator had two others. The load was three times the measured saturation for 15 s, and half of it before and after. These are single runs.

| Hosts | Refused | After the surge |
|---|---|---|
| 16 | Half of the surge, and no other error | No error after 2 s. The median read took 59 ms after 6 s, against 41 ms before |
| 600 | 15%. About 900 of 33,000 requests failed otherwise, most by their timeout | No error after 2 s. The median read took 10 ms after 4 s, against 6 ms. Under 1% of reads took seconds until 12 s |

Neither run had a view change or a violation.

**Failed attempts.**

- Preferring gateways without an unanswered ping spread the channels, and gave relapses until 30 s.
- Probing only within the search's width changed nothing, because unused channels stay marked as slow and keep it wide.
- Reserving half of one budget for handshakes let those starve the probes for up to 20 s. Probes now have their own bucket.
- Counting unsent bytes as a backlog would have blocked the second frame of one dispatch, as I saw by reading.

**Equally slow gateways** still moved a host's channels up to 18 times in 24 seeds. Each recent failover now adds twice a probe's queueing delay to the next one's margin, instead of once, which gives at most 11.

**No dial at all is impossible.** `TestShortOverloadCausesNoDial` expected none while every reply takes 900 ms. Until then, that looks exactly like gateways that drop all packets,
and `TestReadsAreOnTimeAsSoonAsAStallEnds` must pass four of those within 1.2 s. `TestShortOverloadLeavesNoConnectionOrHandshake` keeps its limit of three dials, and adds that nothing remains of them.

**Tests.** `TestOverloadOfBusyServersEndsWithinSeconds`, `TestOverloadThatDelaysPingsEndsWithinSeconds`, `TestHostWithOneGatewayKeepsItsSlowChannels` and
`TestEquallySlowGatewaysMoveEachChannelAtMostTwice`. Each fails without the fix.

**Cost.** While echoes are over 100 ms late, a request can wait for the frame before it, which up to doubles its latency. Each further gateway that a channel must probe costs 200 ms, even if it is connected.
A connection that dies before its first reply, after a silent one, is replaced after 10 s instead of 6 s.
