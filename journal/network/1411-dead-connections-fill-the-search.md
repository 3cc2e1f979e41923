# Dead connections filled a host's search for gateways

**Found by** a model tester (record-1). A host with f+1 connections lost their firewall state, and gets with a timeout of 2 s failed for all 60 s observed.

**Cause.** That of [1410](1410-silent-gateway-connections.md). Dead connections also counted toward the search's width, which grows beyond f+1 only under uninterrupted demand.

**Fix, test and cost.** Those of 1410. A connection's silence lasts across gaps in demand, so short requests close it too. The report also suggested keeping `widenTime` across gaps; the reproduction passes without that.
