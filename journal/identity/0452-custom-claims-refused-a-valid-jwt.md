# A custom claim `Iss`, `Aud` or `Exp` got a valid JWT refused

**Found by** a model tester, as a lead.

**Cause.** Journal 382 added case-sensitive checks, but kept go-oidc's, which take such a claim for the registered one.

**Fix.** Only the checks on go-jose's claims remain. go-oidc still does the discovery. It costs nothing.

**Test.** `TestClaimInAnotherCaseDoesNotChangeValidity`, whose new case fails without the fix.
