# Another operator could publish a failed reissue

**Found by** a model tester, as the limit of [1581](1581-failed-reissue-left-revocations.md). After `reissue` had failed, an operator from `create-operator` ran `publish-keys`. That revoked the CA and the first operator, which had no replacement.

**Cause.** `company.json` lists the revocations before the credentials are overwritten, and did not say whether that had followed. The earlier checks looked at `keys/` and at the caller. Neither covers a copy of the file or another operator.

**Fix.** The write that schedules the revocations also sets `is_reissue_incomplete`, and the last step of `reissue` clears it. `publish-keys` and `replace-wrapping-key` refuse while it is set. That replaces the comparison with `keys/`.

**Found on the way.** A `reissue` that had changed files could exit with 2, which promises no change. It now exits with 1.
My first test made `reissue` fail before it had scheduled anything, and so showed nothing.

**Rejected.** Scheduling last: after a kill just before that step, `publish-keys` would succeed and leave a stolen CA valid. Asking the issuer for its CA: a thief's or a stopped issuer would block the revocation.

**Cost.** One more write of `company.json`. v0.4.0 refuses the file while the field is set, which is the intended result. A `reissue` that failed under v0.4.0 has no mark, so repeat it.

**Test.** `testFailedReissueRevokesNothing` in `TestPowersOfCompanies`. Without the fix, `publish-keys` exits with 0.
