# The Vault import skipped each key that a grant of v0.4.0 had copied

**Found by** a model tester (entry 1498).

**Cause.** Such a copy has no import ID, so the import took it for Vault's next version.

**Fix.** Entry 1498 rejected taking every equal value for a copy. But a copy is also the first version under an inner scope's data key, and a later put never is.
`identifyEarlierCopies` requires both, and an imported predecessor. It saves that predecessor's ID in the copy, because the values can no longer be compared once the import has repeated a delete or destroy.
A put of the same value between the scope's creation and the grant's pass looks the same, and has taken the copy's place.
If someone has deleted either version, the key is still skipped and named, as after any other delete.

**Test.** `testReimportAfterEarlierReleasesGrant`. It imitated the copy by a put without a scope, which no grant leaves. It now leaves v0.4.0's records, and requires that the put without a scope is still skipped.

**Cost.** Two reads for each version that may be such a copy. Saving the ID is an undelete without other effect, which watchers see.
