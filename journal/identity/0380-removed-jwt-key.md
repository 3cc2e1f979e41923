# One failed load kept a removed JWT key valid

**Found** by a model tester (identity-3). After one status 503, a login 90 s later succeeded with a key that the provider had removed.

**Cause.** A failure of any age counted as an outage, during which known keys are used without a load.

**Fix.** Only a failure within the refresh age counts. `jwks_file` uses the same cache.

**Cost.** In an outage, a login that follows a minute without one waits for the load, up to 5 s.

**Test.** `TestEarlierFailedLoadDoesNotKeepRemovedKey`.
