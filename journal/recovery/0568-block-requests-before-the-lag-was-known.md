# A starting replica requested over a hundred single blocks

**Found by** the simulator, while a test for [567](0567-catch-up-under-load-on-a-slow-downlink.md) was written. A replica that was 166 blocks behind sent 123 block requests within 60 ms of its start.
On its link of 10 Mbit/s their responses kept the manifest from arriving for the 10 s of the test. It was not tried on real processes.

**Cause.** Peers resend their votes when they hear the replica. Those arrived before their statuses, so no catch-up had begun, and O9's rule against fetching that range did not apply yet. A block with a quorum of votes is exempt from the limit of four requests.

**Fix.** A replica requests no block until f+1 members have sent a status. Any quorum of correct members includes that many others, so no commit waits for it.

**What it uncovered.** `TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne` and `TestC2TransferOutlastsLongCut` then failed, unchanged. The transfer now began earlier, and the cut of the link fell between a status and its receivers' next periodic step.
Only that step registered a lease on the log, from the latest status, which the closed connection had discarded. A lease is now registered when its status arrives. Sending that status at once did not help, and was not kept.

**Cost.** None measured. `TestO9ResentVotesStartFewFetches` now sends statuses first; its assertions are the same.

**Test.** `TestO9StartingReplicaRequestsNoBlockBeforeItKnowsItsLag`.
