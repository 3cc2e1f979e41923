# Hosts refuse a load that the cluster can carry

**Found by** the project's benchmarks ([169](../testing/0169-slow-disks-power-loss-and-partitions.md), [184](../request-path/0184-writes-of-every-size-and-interface.md)), and listed as K7. **Partly fixed.**

**Causes.** Both were reproduced with the real `clientcore` against scripted replicas with a constant delay.

1. A host spares a caller that starts a request only when an earlier one completes, but recognized it only by its session. Workers that changed their session with each request were refused, as in the large puts of 184.
2. L2 sheds load by latency, not by growth: once frames have taken over 150 ms for 2 s and replicas state that they are busy, a host admits about (75 ms / delay)² of its requests. A steady load at 200 ms per frame is refused although no queue grows.
   v0.1.0 had no such rule, and served it slowly. In 169, reads on four cores had a p99 of 317 to 467 ms, which fits; that run was not repeated.

**Fix of the first.** A request right after any completion counts as part of a loop, while its lane has not grown and has refused nothing lately. `TestLoopsThatChangeTheirSessionAreSlowedButNotRefused` fails without it.

**The second stays open, for lack of time and machines.** To one host, a steady slow cluster and a surge of 1,000 hosts look alike, because each host's window keeps its own queue short. In 169, a more lenient signal cut the reads that were on time in a surge from 1.3 to 0.42
of saturation. Another rule needs both measurements, on separate machines. `TestSteadyLoadWithConstantLatencyIsNotRefused` is expected to fail.
