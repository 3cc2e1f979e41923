# Signing keys under a revoked CA kept voting

**Found by** a model tester (`listed-2`). A replica that kept running after its CA's revocation signed most receipts and completed read quorums.

**Cause.** Clients verify against the epoch's keys, and a revocation is a write, which ends no epoch. The earlier fix only asked the replica to rotate, which a thief's never does.

**Fix.** `RevokeCertificate` then reads the epoch, and revokes the standby and the active key if the active chain has the revoked fingerprint. The standby goes first, so it is never promoted.
If the member awaits a key and the epoch does not list the fingerprint, it revokes the interim keys. It reports success only once it has read an epoch in which no such key votes.
This needs no rules revision, so it protects clusters that have not switched.

**Found on the way.** An operator under the revoked CA was denied the second command, and that was ignored. It is now `ErrOutcomeUnknown`, with the remedy.

**Limits.** The keys vote between the write and the barriers, while the command still runs. A client of v0.4.0 sends no such barrier.

**Cost.** Up to two more barriers in `publish-keys`. The member votes with an interim key until it has installed new ones.

**Tests.** `TestRevokedAuthorityLeavesNoSigningKeyInTheEpoch`, `TestOperatorThatRevokesItsOwnAuthorityLearnsOfRemainingKeys`.
