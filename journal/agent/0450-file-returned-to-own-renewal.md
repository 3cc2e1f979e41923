# The agent ignored a credential file that returned to its own renewal

**Found by** a model tester (clients2-4). The agent kept signing with the credential in between, also after its revocation.

**Cause.** It skips a file that holds its own last renewal, and remembered that renewal after the session had taken another certificate.

**Fix.** It forgets the renewal then. It costs nothing.

**Test.** `TestSessionFollowsFileThatReturnsToItsOwnRenewal`, which fails without the fix. The tester's script passes.
