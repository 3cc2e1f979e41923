# A rebuilding replica knew no revocation

**Found by** a model tester who read the code. In the simulator, such a replica accepted a binding under a revoked CA. No false checkpoint was tried.

**Cause.** Its machine stays at genesis, because the disk's state is what is damaged. So the thief of any CA that was ever revoked counted toward the f+1 statements of a checkpoint (C2).
A replica with an empty disk does the same, but that one counts against f, and damage is promised not to.

| Option | Result |
|---|---|
| Accept only digests from the own WAL | Peers release old checkpoints, so a replica that was down for long could never rebuild |
| Require q statements for another digest | Only raises the number of stolen CAs, and stalls while more than f replicas are damaged or down |
| Read the revocations from the damaged state | Fails exactly if those records are the damaged ones |
| Keep every revoked CA in the WAL | Needs a scan of all revocations, and up to 8 KiB per company in each record |
| **Keep each member's latest CA in the WAL** | About 45 bytes per member |

**Fix.** At the start of each epoch, `ReplicaState` records the CA of each member's latest active key, its `NotBefore`, and whether it is revoked. A rebuild refuses that CA if it is revoked,
and every older one. A later CA is accepted, so a company's `reissue` during the outage does not stall the rebuild.

**Limits.** A revocation is recorded with the next epoch, which the client starts at once ([1569](1569-keys-under-a-revoked-ca-kept-voting.md)). A CA that is newer than the one in service,
and revoked, is accepted. So is any CA beside a WAL that only v0.4.0 has written. A suspended member is still counted, but it is one of the f.

**Cost.** One certificate per member is parsed per epoch. A peer whose channel key is still under a kept, older CA cannot serve a rebuild.

**Test.** `TestRebuildingReplicaRefusesRevokedBinding`.
