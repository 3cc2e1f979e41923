# A gateway did not slow a flood of long packets

**Found by** a model, as a known issue of v0.4.0. `ChargeBatch` ignored packets of over 2 KiB, so forged or repeated ones took a gateway's CPU time and links without limit.

**Fix.** Every packet uses the host's allowance. A long one is refunded when a replica's record acknowledges a further fragment on its route, because the fragments of a large write get no replies.
Beyond the allowance, a packet counts toward the shared rate once per 2 KiB, which gives all flooding hosts about 100 MB/s together.

**Tests.** `TestUnansweredLongPacketsAreReadSlowly` and `TestAcknowledgedUploadIsNotSlowed`. The latter replaces a case whose replies acknowledged nothing.

**Cost.** A host with over 1,024 unacknowledged fragments, which takes more than eight members, shares that rate. A host that also sends authentic short messages earns one long packet for each.
