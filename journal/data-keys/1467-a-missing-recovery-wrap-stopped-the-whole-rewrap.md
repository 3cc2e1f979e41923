# A missing recovery wrap stopped the whole rewrap

A model tester let a grantee write while the owner was removed, which installs a data key without a recovery wrap. The owner returned and later lost its issuer's keys. `rewrap --recovery-key` then failed with "not found", and recovered none of the other versions.

The replicas' "not found" for that wrap was `client.ErrNotFound`, and only the issuer's form of it counted as a version to skip. `getKey` now returns the same kind of error as the issuer does, and names the version and the remedy. The issuer's own pass after a restore already skipped such versions.

Tests: `TestRecoveryKeyOpensEveryVersionThatItHasWrapOf`, and `TestValuesOfRemovedOwnerAreRewrapped` with a real removal. It costs nothing.
