# The way back from the upgrade lost revocations

**Found by** a model tester (fixes6-2). `restore approve` of 508d104 refused an upgraded disk, and with `--skip-own-disk` a revoked workload read again.

**Cause.** Only the disk had the revocation, and the changelog named no procedure.

**Failed attempt.** 508d104 accepts this release's export with `--known`, but ignores its locked blocks. On real processes the revocation was in one, and was lost without a warning.

**Fix.** The released binary cannot change, so the fix is the changelog's section "Going back": this release's `approve` lists the revocations, and 508d104 takes them with `--revoke`.
508d104 cannot carry other withdrawals, which operators repeat.

**Tests.** A copy of the tester's script that follows the section passes with both binaries: the workload is denied and the operator reads. The unedited script omits the new steps and still fails.
Neither covers a changed member list. `TestChangelogListsDependentStepsInOrder` checks only the text.
