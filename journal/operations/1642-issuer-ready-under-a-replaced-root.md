# An issuer stayed ready after its company's root was replaced

**Found by** a model tester (`upgrade-6`). `/readyz` still answered 200 after 100 s.

**Cause.** The issuer's reads then fail, which it takes for an outage of the cluster. It saw the new root in the member list, but only logged that.

**Fix.** It is not ready from then on. The runbook names every issuer and gateway.

**Test.** `TestIssuerIsNotReadyUnderReplacedRoot`.

**Not done.** The issuer exports no metric of its readiness, so no alert covers it.
