# Two providers with one `issuer` text yielded each other's workloads

**Found** by a model tester (identity-5), with the documented Kubernetes recipe for two clusters.

**Cause.** The check for shared names compared `issuer`, whereas key sets are told apart by `issuer` and `jwks_file`.

**Fix.** One function now decides both, at the start and at each login.

**Cost.** An issuer with such rules refuses to start until each has its own prefix.

**Test.** `TestProvidersWithOneIssuerTextShareNoTemplate`.
