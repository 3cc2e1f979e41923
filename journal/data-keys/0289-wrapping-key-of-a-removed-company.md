# A restore discarded a removed company's latest wrapping key

**Found by** a model tester (`fixes1-5`), in the fix of journal 264. Grantees of a removed owner encrypted to its replaced key, or could not write.

**Cause.** The restore skipped revoked keys with the test for admission, which also refuses every issuer of a company that does not vote. That test also skips the lookup for a company without an earlier
invalidation, so it could miss a revocation that the restore had just added.

**Fix.** It looks up the key's fingerprints. Plans of earlier releases keep the previous test. It costs nothing.

**Test.** `TestRestoreKeepsReplacedWrappingKeyOfRemovedCompany`.
