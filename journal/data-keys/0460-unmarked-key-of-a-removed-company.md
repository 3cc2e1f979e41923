# The upgrade did not mark a removed company's wrapping key

**Found by** a model tester, as a lead on journal 441. A company that was removed at the upgrade returned with a key that may have been reinstated, and `rewrap` and first grants used it.

**Cause.** The mark left out removed companies, which cannot publish, so that they would not fail the rewraps of their grantees.

**Fix.** The first block of rules revision 2 marks them too. While its company is removed, a rewrap omits such a key without an error.

**Cost.** A company that was removed at the upgrade runs `publish-keys` after its return.

**Tests.** `TestUpgradeMarksWrappingKeyThatMayHaveBeenReinstated`, which had expected no mark, and `TestRewrapOmitsUnconfirmedKeyOfRemovedOwner`. Both fail without the fix.
