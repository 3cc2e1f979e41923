# An expired JWT logged in with a claim `Exp`

**Found** by a model tester (identity-10).

**Cause.** go-oidc decodes with `encoding/json`, which matches names in any case and keeps the last.

**Fix.** `exp` and `nbf` are checked again on go-jose's case-sensitive claims, from which the logged subject now comes too. `iss` and `aud` already
were, and bound claims and templates use a map.

**Cost.** None.

**Test.** `TestClaimInAnotherCaseDoesNotChangeValidity`.
