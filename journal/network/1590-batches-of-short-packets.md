# A batch of short packets took 12 times its size in a replica's memory

**Found by** a model tester (revoke-1). A gateway sent 8 MiB of 4-byte packets on each of six links, and the replica grew by 1 to 1.8 GiB.

**Cause.** `ReceiveBatches` decoded a whole batch before it handled any packet, and a link kept that slice. A replica also accepted batches of 8 MiB,
although only a step of the member list, which travels the other way, exceeds 80 KiB.

**Fix.** Every reader of batches decodes at most 1,024 packets at a time, which also protects a gateway from replicas and hosts, and a host from gateways.
A replica closes a link whose batch exceeds `maxBatchBytes`. No released gateway sends one.

**Test.** `TestBatchOfShortPacketsIsDecodedInBoundedGroups`. The tester's script passes.

**Cost.** A batch of over 1,024 packets causes one flush per group. The packets before a malformed one may now be handled before the connection closes.
