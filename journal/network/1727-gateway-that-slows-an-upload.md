# A host stayed on a gateway that passed its upload slowly

**Found by** a model, and left open in [1592](1592-gateway-that-imitates-a-saturated-link.md). A model tester showed the same with a correct gateway whose links carry 64 to 128 KiB/s.

**Cause.** Every arriving fragment counted as the progress of a slow link, so the channel sent no probe.

**Fix.** An upload whose echo takes 400 ms probes other gateways. It moves after 1.5 s if three probes have each queued for less than a 256th of that delay.
A move repeats one window, so twice as much must be left, and one message moves only until it has tried a correct gateway.

**Tests.** `TestGatewayThatPassesFragmentsSlowlyIsLeft`, `TestLargePutLeavesGatewayWithSlowLinks` and `TestLargePutLeavesSeveralSlowGatewaysForNearOne`. Each fails without the fix.

**Cost.** A host on a link below about 800 KiB/s dials f+1 further gateways during a large put. A link that serves short packets first can cause up to f plus the configured gateways' number of useless moves.

**Left to [1740](1740-gateway-that-delays-each-window.md).** A detour or a jitter of 30 ms looks like the queue of a link of 250 KiB/s, on which each move would waste a window (`TestLargePutLeavesSlowGatewaysForDistantOne`).
I raised the values to 150 KiB in the 121 seeds from 5000400 to 5000999 that have Byzantine gateways and, except for 5000790, at most seven members. None missed a bound of progress before these changes, and two after them.
In 5000744 a replica caught up late, and no channel was waiting. A read of 5000433 is not diagnosed. 5000790 passed in both builds, whose schedules have changed since it failed.
In an intermediate build, 5000449 and 5000708 stayed on a delaying gateway beside probes with such jitter.
