# A restore gave a returned company its earlier grants back

**Found by** a model tester (`restore-3`). A company was removed after a backup, and returned. After a restore without any disk, it read a new value under a grant that its removal had ended.

**Cause.** No journal records the grants that a removal ends, and the restore compared only the source's and the plan's member list. The company is a voter in both.

**Options.** Keeping the removal's sequence number in the member's entry changes the list's digest, which released clients compute themselves. Journaling the removal misses `--replace`, which no client decides, and every journal that is already written.

**Fix.** A member list has its version and the digest of every earlier one. `FindReturns` rebuilds the list in which a member is a candidate, and compares the digests. That proves a return if it was the first or the last change.
Otherwise it counts the steps that the difference of the lists does not explain: with enough for a return, each voter may have returned. Every approval then states the removal of those companies' grants, as attested or as unverified. It needs no rules revision.

**Tests.** `TestRestoreKeepsEndOfGrantsOfReturnedCompany` fails without the fix. `TestFindReturnsMissesNoReturnAndAttestsNoOther` tries every sequence of up to five steps of two members.

**Cost.** Three changes since the source that cancel each other, such as three changes of one address, put a hold on the grants between companies.

**Not changed.** After two replacements of a root since the source, q companies could approve the intermediate root again.
