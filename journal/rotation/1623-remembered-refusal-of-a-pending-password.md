# The refusal of a pending password was remembered after it was set

A model tester suspected it by reading; no run has shown it. With an outdated URL and a valid retained password, `fence` first tried the pending password, which was not set yet. After a failure between `apply` and `publish`, the login guard repeated that refusal for a minute, while no other password was valid.

**Cause.** The pending password preceded the retained ones.

**Fix.** It is tried last, so only when no other logs in. Then it is either set, or no rotator can set it.

**Test.** `TestPendingPasswordIsNotTestedBeforeItIsSet`.

**Cost.** After an interruption, each retained password is refused once before the pending one is tried.
