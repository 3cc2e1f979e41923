# A rebuilding replica knows no revocation (open)

**Found by** a model tester who read the code. The simulator confirms that such a replica accepts a binding which it refused before its restart. No false checkpoint was tried.

**Cause.** Its machine stays at genesis, because the disk's state is what is damaged. So a revoked CA, or a suspended member, counts toward the f+1 statements of a checkpoint (C2).
A replica with an empty disk does the same, but that one counts against f, and damage is promised not to.

**Options.** None was built.

| Option | Result |
|---|---|
| Accept only digests from the own WAL | Peers release old checkpoints, so a replica that was down for long could never rebuild |
| Require q statements for another digest | Raises the number of stolen CAs, but a rebuild could not finish while more than f replicas are damaged or down |
| Read the revocations from the damaged state | Fails exactly if those records are the damaged ones |
| Keep revoked CAs and suspensions in the WAL's `ReplicaState` | Complete for CAs. It needs a bounded list per company, as in [1575](1575-revoked-ca-displaced-from-the-epoch.md), that each new segment repeats |

The last is the one to build.

**Test.** `TestRebuildingReplicaRefusesRevokedBinding`, expected to fail.
