# Going back readmitted certificates that a cutoff had revoked

**Found by** a model tester (`upgrade-3`). The runbook said to repeat each withdrawal, but v0.3.0 and earlier have no `revoke-issued-before`.

**Fix.** The released binaries cannot change, so the procedure does. For a cutoff, the company replaces its issuer and revokes every earlier CA. A grant that has gained an expiry is removed.

**Check.** The tester's script follows the new step with v0.3.0's binary. No Go test covers it.

**Cost.** All of that company's workloads enroll again.
