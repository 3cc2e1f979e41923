# Signing keys of a revoked CA kept completing quorums

**Found by** a model tester (`leads-12`). Ten seconds after the revocation, a receipt had a signature under that CA.

**Cause.** Nothing compared a revocation with the chains of the keys in the log.

**Fix.** A rotation counts as requested while a certificate of the active or standby key is revoked, and a replica checks that after each revocation. It is derived from the state, so it needs no rule and covers earlier revocations.

**Limit.** The keys vote until their replacement is saved (M3). Only a membership command can end an epoch, and a revocation is an ordinary write.

**Cost.** Two chains are parsed after each block with a revocation.

**Test.** `TestRevokedAuthorityOfSigningKeysRequestsRotation`.
