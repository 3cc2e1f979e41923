# A restore lost withdrawals that a surviving disk held

**Found by** a model that reread journal 268 (K21). Its proof covers a withdrawal whose every disk is lost. But only `approve` read a disk, and only q companies approve.
`apply` archived, without a message, the disk of a company that had not approved, or whose replica had run since, together with its revocations. In a package test it also lost a removal that way.

**Fix.** `apply` and its dry run replay the company's disk, and refuse if it holds a later member list, or a revocation, block, grant limit, suspension or wrapping key that no approval covers.
The error lists them. `--skip-own-disk` applies anyway, for a company that comes after the others have applied.

**Failed attempt.** The first version also named the revocation of a replaced root, which the plan's member list covers. `TestLaterRecoveryKeyOpensRestoredSecrets` failed on it.

**Limits.** The first version skipped a damaged disk, and all but revocations without `--source` ([552](0552-apply-passed-a-disk-that-it-had-not-checked.md)). It also refused a disk that lags the approvers' ([554](0554-apply-refused-a-lagging-disk.md)).

**Cost.** One replay of the WAL in each `apply`, and space for that clone beside the new data.

**The rest of K21** stays open: the argument of journal 268 holds when no disk survives.

**Tests.** `TestApplyRefusesToLoseWithdrawalsOnOwnDisk` and `TestApplyRefusesToLoseRemovalOnOwnDisk` fail without the fix. `TestApplyAcceptsDiskThatApproversHaveOvertaken` guards against false refusals.
