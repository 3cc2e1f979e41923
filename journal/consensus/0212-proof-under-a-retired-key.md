# A retired key put a proof of equivocation on a correct member

**Found** by a model tester (`liars-7`). One liar stored two PREPAREs under a revoked key, and `status` printed `PROOF`.

**Cause.** A proof verifies under any key that the root ever certified, and one replica's report sufficed.

**Fix.** `status` needs f+1 reporters. That alone fails, because a lagging correct replica takes the retired key for the active one and becomes the third. So a replica
stores a proof only while q members state no later epoch. It still suspects the primary.

**Cost.** A proof that only f members have stored is not shown.

**Tests.** `TestProofNeedsMoreThanFaultCountReporters`, `TestReplicaThatMayLagStoresNoProof`.
