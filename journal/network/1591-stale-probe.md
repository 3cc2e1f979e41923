# One slow probe kept a channel on a dead route

**Found by** the simulator, with seed 2770001900 of v0.4.0. A read got no answer for 8 s after the faults had ended, although two working gateways were connected.

**Cause.** A path kept the round trip of the first probe that followed the awaited record. That one had taken 370 ms during a fault, and both paths had penalties.
The failover delay was therefore 15 s, and the later probes, which took 3 ms, were ignored.

**Fix.** A path keeps the answered probe with the earliest failover time.

**Test.** `TestOneSlowProbeDoesNotDelayAFailover`, which does not depend on a seed. The seed itself has had another schedule since v0.4.0.

**Cost.** One fast probe among slow ones can now move a channel whose echo stays away.
