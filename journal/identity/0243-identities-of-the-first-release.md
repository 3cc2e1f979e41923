# `workload list` omitted the identities of v0.1.0

**Found by** a model tester (`operator-10`). They stayed unlisted after further writes, and `workload revoke` called them "never seen".

**Cause.** An identity was registered with a new signer record, and theirs existed already.

**Fix.** The upgrade registers the identity of every signer record.

**Limit.** A workload that has only read since v0.1.0 has no record, and appears at its first write or renewal (`TestRenewalRegistersItsWorkloadOnce`).

**Cost.** One scan of the signers at the upgrade, and the usual quota for each listed identity.

**Test.** `TestUpgradeListsIdentitiesThatWroteUnderOriginalRules`.
