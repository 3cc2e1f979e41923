# `restore apply` passed a disk that it had not checked

**Found by** a model tester (`fixes11-1`), in the fix of [522](0522-withdrawals-on-a-disk-that-did-not-approve.md). One flipped bit in an unrelated value made `apply` and its dry run succeed without a word, and a revoked workload read again.
So did a block on an intact disk, without `--source`.

**Cause.** Every error of the replay was taken for a damaged disk that must not prevent a restore. Without a source, only revocations were compared.

**Fix.** For a company that has not approved, an unreadable disk is an error that names `--skip-own-disk`, as in `approve`. An approver has met that choice already. Without a source, the sequence numbers on the disk show whether
a grant, block, suspension or wrapping key may have changed after the last block that an approver knows, and `apply` then asks for the source.

**Failed attempt.** Asking for the source after any change since the backup. Two existing tests failed, in which the approvals covered those changes.

**Cost.** Such a company needs one more flag. An approval has one more field. An approver that overstates it silences this check for companies that omit `--source`.

**Tests.** `TestApplySkipsDamagedDiskOnlyIfItsOperatorHasChosenTo` replaces a test that asserted the silence. `TestApplyWithoutSourceLosesNoLaterWithdrawal`.

**Open, for lack of time.** A model tester once saw `apply` pass after the replica had moved its damaged data to `corrupt-1/`. The check reads only `current/`, which is then empty.
`TestApplyReportsDataThatWasMovedAside` is expected to fail: `apply` names a later revocation before the move, and succeeds after it.
