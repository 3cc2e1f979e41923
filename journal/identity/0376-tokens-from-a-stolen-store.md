# A copy of a replaced issuer's data directory yielded tokens

**Found** by a model tester (leads-2). From the token secret and the ID of an unspent token, a script computed a token for another name, which the new
CA honored.

**Cause.** The secret outlived the CA, and a token's record did not bind its name.

**Fix.** The record's key is a digest of the token's nonce and name, so the store yields no token and the secret cannot rename one. The store also
records its CA, and takes a new secret when that changes, which covers the records of earlier releases.

**Cost.** `company reissue` invalidates unspent tokens. A store from an earlier release cannot know that its CA was replaced before the upgrade.

**Test.** `TestTokenSecretCannotRenameToken`, `TestNewAuthorityInvalidatesTokens`.
