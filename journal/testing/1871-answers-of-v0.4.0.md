# No fixture held v0.4.0's answers to queries

**Problem.** Until the switch, a quorum of answers needs equal digests from both releases. Only the upgrade test's 50 commands compared them, and nobody had shown that any fixture fails for an ungated change.

**Fixture.** `released-4-logs.gob.zst` has 240 logs with 3,224 blocks, and 26,212 answers to all 23 kinds of query. The product code of ef215f95 computed every result, record digest and answer, in a copy with a recorder in its test files.
The inputs are the blocks, readers and queries of that release's state tests, random pairs of those readers and queries, and 18 fixed queries at the end of each log.

**Check.** Each of the 18 features of revision 4 was made a feature of revision 3 in turn, through an overlay.

| Inputs | Ungated features that fail the test |
|---|---|
| v0.4.0's tests | 7: `TransientQuota`, `GranteeIndex`, `TombstoneQuota`, `CompanyTimers`, `DeletedScopeKeys`, `IncompleteUnblocks`, and, only by answers, `DeletedValueReads` |
| Also the 43 state tests written since, whose blocks v0.4.0 executed under revision 3 (the logs named `Later...`) | 11: also `DeletedDefaultExpiry`, `UnprunedCopies`, `SingleReplacement`, `RetainedExpiry` |

A release's own tests mostly lack the inputs of its bugs, hence the second row. The unchanged code passes, so no ungated change was found.

**Not detected.** `RequiredRecipients`, `UnconfirmedReturns` and `RemovedOwnerHolds` concern restores, and no log starts from one. `VerifiedAuthorities`, `UndeleteAccess`, `ValueCreationTimes` and `ExposedPairs` pass too, which was not analyzed.
A log is cut at 150 blocks or 100 KiB, and has no query with a point or a pin. The upgrade test was not run with a mutant.

**Cost.** 500 KB, and about 3 s.
