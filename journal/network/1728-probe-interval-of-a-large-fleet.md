# A large fleet's channel waited 16 s for its next probe

**Found by** the simulator, with seed 7003216. A write got no receipt for 12 s after the faults, although all replicas and most gateways worked.

**Cause.** Two channels were on a Byzantine gateway. Their probes during the faults had raised each path's interval to 16 s.

**Fix.** That interval is gone. The budget already limits a channel to one probe per 2 s over all gateways, which is about the same load.

**Test.** `TestHostOfALargeFleetSoonUsesARepairedGateway`, which fails without the fix. The seed passes with only this change.

**Cost.** In a lasting overload, a host with few connected gateways sends 3.5 probes a second instead of one or two.
