# `company rewrap` did not say that it had saved wraps before an error

**Found by** a model tester (clients3-4). After status 1 the message must say whether a write took effect.

**Cause.** Journal 444 changed the status only, and dropped the error's hint. The other callers of `markPartialWrite` add one.

**Fix.** The hint has the number of rewrapped data keys, and then the error's own. It costs nothing.

**Test.** `testRecoveryKey` in `TestPowersOfCompanies`.
