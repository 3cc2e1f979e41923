# A skipped checkpoint counted as stated, and two liars halted the cluster

Found by a model tester of the fix in 1304, on real processes. v0.4.0 has it too.

**Symptom.** Of three correct members, two executed checkpoint X, and the third was made to install the next one, Y. Two lagging members then found neither a checkpoint nor a block with f+1 statements.

**Cause.** `getCertifiedSequence` took the q-th highest of the latest checkpoints, so Y counted for X. The installer then released the digests that 1304 had made it keep.

**Fix.** Only a sequence number that q members state is certified, and the limit of 32 statements spares it.

**That was not enough.** In my test the lagging members now reached X-1, and halted there: three members were ahead of them, so C4 kept them from voting, and only two could confirm X.
I had argued an hour earlier that this gap could not matter. So a replica now also confirms the blocks that it has skipped. When asked for one before its snapshot is certified, it fetches the snapshot's block and its ancestors by digest.
That also serves a cluster that v0.4.0 has halted after truncating its WAL, which I have not run.

**Rejected.**

- Letting a replica vote while it is a few blocks behind narrows C4.
- Counting a later confirmation in the lagging replica needs ranges beyond the confirmed sequence, which a liar can fill with forgeries.

**Test.** `TestC2SkippedCheckpointIsNotCertified` fails without either part.

**Cost.** The log stays until q members state one checkpoint. A liar can make a replica fetch the skipped blocks once.

**Not done.** A restart loses the pins of earlier checkpoints. If every holder of the certified one restarts in this state, and the log before it is gone, no member serves it.
