# Which member supplies a result

**Problem.** At full size one replica sent 880 Mbit/s and its neighbor 140. A gateway took all results from the nearest member, and gave its own a lead of only 10 ms.
The penalty had a second effect. One late result added 62 ms, and a pause of 50 ms counted once for every open request, so the own member lost its place for up to 9 s. The run had 84,436 such failures in 270 s.

**Change.** The source is the own member if that answers at most 10 ms after the quorum. Otherwise the members that are no slower than the quorum take turns.
A source earns credit for one failure per 32 results, up to 8. Beyond that, its penalty grows at most once per 100 ms.

I considered letting each success reduce the penalty. At thousands of requests a second, a source that fails in bursts would then never be replaced.

**Measured.** In the gateway's tests, a gateway whose own member is 78 ms away spreads 600 reads evenly over the other six, and no read is slower for it.
A source that withholds all results, or those of 40 ms in every 200, costs fewer than 50 later rounds in 10,000 reads. One failure in 500 moves nothing.
In the simulated fleet on four sites, no result of 1,138 gets crossed a company's border. The links between companies carried 777 bytes per get, without the transport's headers and parity. Bytes per write were not measured.
