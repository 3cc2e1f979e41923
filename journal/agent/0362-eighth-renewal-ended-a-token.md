# The eighth renewal ended a certificate login's token

A model tester found it (clients1-2). A valid token got 403 after its workload's files were replaced eight times.

**Cause.** At its limit the agent dropped the oldest certificate, used or not.

**Fix.** It drops expired certificates, and then the oldest without a valid token. The limit is documented.

**Cost.** If seven earlier certificates all have valid tokens, the oldest still goes.

**Test.** `TestAgent/Healthy/CertificateHistory`.
