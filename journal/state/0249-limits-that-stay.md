# Versions after a restore, and records outside the quotas

**Versions of 16 digits** (K19) stay. Entry 116 shows that 31 bits cannot skip the numbers that a lost day may have used, and dense numbers would let a compare-and-swap from the lost history succeed. A key whose first version follows
the restore now has the floor as its `base_version`, so its numbers can be shown from 1. `TestVersionAfterRestoreFits32Bits` is expected to fail.

**Loose bounds** (K15). That a revoked workload spends its company's rate was already fixed (`TestRevokedWorkloadSpendsNoRateWithWritesOfAccomplice`); the threat model still listed it. Two kinds of record still grow outside the storage quota:

| Record | Why no quota or removal was added |
|---|---|
| Revocation | A company at its quota must be able to revoke, and a thief of its operator's key could fill any separate quota first. A fingerprint has no known expiry |
| Epoch and signing key | `receipt verify --online` needs every epoch, and no key may enter the log twice (M5). A quota would stop rotation |

Both have rate limits. `TestRevocationsAndEpochsAreBoundedByStorageQuota` is expected to fail. Whether disk use levels off at the normal load was not measured.
