# Renewals at a silent issuer stopped the agent's reloads

**Found by** a model tester (fixes13-1). A removed workload's token read for over 20 s more, and `sys/health` hung and answered 503.

**Cause.** A reload replaced or closed one session after another under the agent's mutex, and each call waited for that session's renewal.

**Fix.** `SetCredential` cancels the renewal in progress, whose result it would supersede. The agent closes a renewing session in the background, after revoking its tokens.

**Cost.** The canceled renewal is logged as failed.

**Test.** `TestRenewalsAtSilentIssuerDelayNoReload`, which fails without the fix. The tester's script passes.
