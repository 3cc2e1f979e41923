# The flag of an unblock outlasted its wraps

**Found by** a model tester (fix3-22), as a regression of entry 1807.

**Symptom.** `access diff` reported a grantee that could decrypt everything: after an interrupted unblock and the rewrap that its error advises, and after any unblock by a client of v0.4.0.

**Cause.** Only an unblock, a grant on the namespace and `access apply` cleared the flag.

**Fix.** The owner's rewrap of a namespace completes its unblocks in the same way. One with a recovery key does not, because the issuer cannot unwrap the inner scopes' keys yet.

**Open.** After an unblock by v0.4.0, the grants are reported until one `access apply`, unblock or rewrap. No code was tried.
An operator could compare the digests and omit the grant. But its `apply` would then have nothing to do, and the flag would stay for good in an auditor's `diff`, which cannot compare them.

**Tests.** `TestRewrapCompletesInterruptedUnblock` fails without the fix. `TestUnblockByEarlierReleaseLeavesNoGap` is expected to fail.

**Cost.** One more read per rewrapped namespace.
