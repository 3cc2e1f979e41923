# Open: a recovery is not recognized beside moved data without keys

**Found by** a model tester (`fixes26-1`). A suspended replica moved damaged data aside, recovered, was lifted and served. `backup export` and `restore approve` still stopped at that directory, with the advice to move it out.

**Cause.** Only key files prove that the current data is later than the moved data ([720](0720-export-passed-over-damaged-data.md)), and a suspended replica has erased its keys.

**Earlier attempt.** Accepting moved data without keys lets an old copy pass for a recovery, and a restore then loses withdrawals silently. The refusal is the smaller harm.

**Not built,** for lack of time: the replica could mark `corrupt-N/` once it has recovered.

**Test.** `TestRecoveryIsRecognizedBesideMovedDataWithoutKeys` is expected to fail.
