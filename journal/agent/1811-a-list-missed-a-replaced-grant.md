# A company's list omitted a namespace whose grant was replaced

**Found by** a model tester (client3-24). `LIST` and `SCAN` returned 200 without keys that were readable throughout one `access apply --prune`.

**Cause.** Entry 1481 covered only a `SCAN` beside a narrowed grant. `LIST` skipped a denied target without looking inside it.
And a grant that was widened to its namespace between the list of namespaces and that of grants was in neither result's used part.

**Fix.** Both routes look inside a denied target. If the grants name a namespace that the first list lacks, `listTargets` lists the namespaces again, also for a subscription.
Taking that grant as a target would show a blocked identity, or an auditor, namespaces that it cannot use.

**What stays, by reading.** The reads are not one snapshot. Two replacements of one grant during a request, or a widening between two pages of grants, can still omit its keys.

**Test.** `TestScanFollowsGrantThatIsNarrowedMeanwhile` now also lists, and widens the grant before each read in turn.

**Cost.** One more list for an identity that sees a grant on a namespace which it cannot use.
