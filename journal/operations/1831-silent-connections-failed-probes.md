# Silent connections failed a server's liveness probes

Found by a model developer, in the check of 1832.

**Symptom.** Beside 200 silent connections to `metrics_address`, a request got no answer in 10 s. An orchestrator would restart that replica.

**Cause.** The listener accepted nothing beyond 32 connections, and each silent one lasted 5 s.

**Fix.** At the limit, it closes the oldest connection of the address that has the most, and accepts once that one's handler has ended.

**Rejected.** The agent's limiter. It spares each connection for 1 s, which would allow 32 accepts a second here.

**Test.** `TestSilentConnectionsFailNoProbe`, which fails without the fix.

**Cost.** Of over 32 simultaneous correct requests, some now fail instead of waiting. A flood from the probe's own address, or from 32 others, can still close a probe's connection before its answer.
