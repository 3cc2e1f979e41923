# A revocation paid for two signature checks

**Found by** a model tester who read the fix of [1575](1575-revoked-ca-displaced-from-the-epoch.md). Beyond the quota of revocations, one cost 1,060 units of work under revision 4.

**Cause.** The reserve and the mark of a verified CA each checked the certificate. A repetition checked it although the record was marked.

**Fix.** Both share one lazy check, and a marked record needs none. Revision 3 checks and charges as before.

**Test.** `TestRevocationIsChargedForAtMostOneSignature`, which fails without the fix.
