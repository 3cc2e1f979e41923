# Review of the tests that the fixes changed

A model that wrote none of them read every change to an existing test, fixture, harness or checker file between 508d104 and 3cd96b3 (89 files).
[286](0286-review-of-changed-fault-tests.md) already has a verdict for each earlier unchecked change, and its weaker rows are repaired:
`TestVariedProposalsStopNoCorrectReplica` requires a saved put, and [228](../testing/0228-faults-back-in-the-simulator.md) has the seeds. The exception is the simulator's restart of a
returning company, which stays for as long as that is a known issue ([227](../membership/0227-hand-over-and-return.md)).

## Weaker, and repaired

| Test | What it had lost | Now |
|---|---|---|
| `TestOfflineCommandFailsOnFullDisk` | It opened the store itself, so the commands could use a waiting store unnoticed | It calls `useStore`, and fails with `OpenStore` there. Space returns after 30 s, so it fails instead of hanging |
| The agent's unknown outcome | It accepted a 204, because the read before a DELETE races two view changes | `TestSentWriteWithoutReceiptHasUnknownOutcome` cuts all peer links, so the read succeeds and the write cannot. It accepts only 424, and the same agent must get 204 before and after. 8 of 8 runs passed beside other load. `TestAgent/PausedPrimaries` keeps the write across two view changes |
| `TestRequestDoesNotExecuteAgainAfterLogTimeWentBackward` | The fixture's `advanceTime` became running time, so no test replayed a request across one leap | `TestRequestDoesNotExecuteAgainAfterRestartWithWrongClock` has that case |
| `TestW6HostKeyEndsWithTheCertificateThatEndorsedIt` | Unchanged, but every unsigned write is now refused, so it passed whatever the endorsement covered | It also requires that the stolen proof reads nothing, and fails with the mutation `endorsement_without_certificate` |
| The simulator's liars | In every third seed, future floors replaced each plan that copies the lagging replica | They replace half of those plans, so every seed can have that lie |

Pausing a third replica was no option for the agent's test: the DELETE's read would fail first, with 503.
The file system that `Company` gained for the first test was nil in `TestReleasedRestoreYieldsItsDigest`, which panicked until b6ce7ff: only the new tests had been run.

## Not weaker

| Change | Why |
|---|---|
| Deleted: `TestW6InvalidSignaturesExhaustTheAllowanceAndPauseDeferral`, `TestW6SessionStandsOnlyForItsOwnCertificate`, and six mutations | They tested the unverified signatures that [219](../consensus/0219-every-signature-is-verified.md) removed. The two tests of queueing now require an empty queue |
| Deleted: `TestW6BlockWithInvalidSignatureSurvivesPowerLossAndCatchUp`, `TestW6BlockThatOnlySomeBackupsCanAuthenticateHaltsNobody` | No correct backup prepares such a block now. `TestW6LockedBlockWithInvalidSignatureSurvivesUpgradeAndCatchUp` starts from the disks that a release could leave, with one lock and with five |
| Deleted: `TestMemberIsFaultyUntilEndOfRecoveryIsSynced`, `TestClockStepBecomesPermanentAfterProbation` | They asserted bugs. The simulator now counts more members as correct |
| `TestOutcomeRemovalIsBoundedPerBlock`, `TestChangesAreFoundAfterRestartsAndExpiry`, other users of `advanceTime` | The same assertions. With a single leap again, 12 tests of `state` fail, as they should: a leap is no running time (234) |
| The other tests of log time | They follow revision 2. The returned value is compared in every field but its change sequence |
| `TestInstallNeedsExactlyTheRecipients`, `TestBlockedCompanyBecomesRecipientOnlyByUnblockWithWraps`, `TestInvalidDataKeyVersionBlocksNeitherGrantNorRewrap` | A grant without wraps, and a writer's install over another author's key, are now allowed. `state/wraps_test.go` has their limits |
| `TestRestoreAfterFiveDisksAreDestroyed`, `TestReleasedWALReplaysToItsResultsAndDigest` | The same saved writes and digests. The survivors' exports are still compared, at their last common decision |
| `TestPlanTimeKeepsFloorAboveLostNumbers` | One row is now accepted, and the floor itself is checked instead |
| Multi-gets of five values, `TestAudit`, `namespace.txtar`, `TestCostlyReadsOfUnmarkedFrameTakeTurns`, messages and signatures of functions | Exact expectations that follow a raised limit, a further write or a removed query |
| `TestDeletedValuesLeaveFilesOfIdleStore` | Its deletion still follows the start of a pass, which now comes earlier |
| The independent checker | It verifies a chain at the time that receipts.md now states, and its corruption always has an effect |
| The harness's retry of an epoch read | It repeats only its own auditor's `ErrOverloaded`, and no request of the workload |

## Changes after 3cd96b3

Another model, which wrote none of them, read every change to an existing test up to 325cb0f, including the repairs above.

| Weaker, and repaired | What it had lost | Now |
|---|---|---|
| `TestRewrapSkipsKeyThatGranteeHasReplaced` | Its grantee was no longer a complete recipient, and never got another key. It passed when only incomplete recipients were skipped | `TestRewrapSendsNothingToReinstatedKeyOfExistingGrantee` has the earlier order and a real replacement, and fails then |
| `TestFrameOfFailedSyncIsDurableAfterRestart` | It fails every sync in turn, but no longer compared the records with those written, or required that a restart reads an unsynced frame | It requires both |
| `TestSteadyLoadAboveHalfASecondIsNotRefused` | The check that the admitted reads succeed | It is back |

The first test's earlier set-up, a replacement that was never published and no upgrade, still gets wraps. No other company can know of it, and the known issue had named a key that an earlier release brought back.

| Not weaker | Why |
|---|---|
| `TestIssuerUnderRevokedAuthorityReceivesNoJWT`, `TestUnmarkedLogOfPreviousClusterIsArchived`, `TestFloodOfSubscriptionChangesIsPaced`, `TestLiarsThatStateSlowDisksDoNotProlongOutage` (moved) | Expected failures that now pass, with the same assertion or more. The audit log's test gains the restore plan that a replica passes |
| `readSnapshotBesideWriter` | Every point comes from a start query, after which log time advances by 2.1 s, so each unpinned point still lapses. The two older tests get no pin |
| `TestL2OnlySevereShortageOfCPUCausesRefusals`, `TestSlowNetworkIsNoOverloadUnlessMostFramesAreBusy`, `TestSlowFramesThatAreNotFullLimitAdmissionToOneInterval`, `TestL2RelayCannotProlongOverload` | L2 now starts at 500 ms (476), so a refusal at 250 ms was the bug. Each refusal is still required, after a shortage. The row that admitted everything at 140 ms is covered by a steady load at 200 and 450 ms |
| The mutations `invalid_signature_prepared` and `request_digest_without_signature` | Each still needs a detector that fails. The second has no effect in the simulator any more (501) |
| Three error texts in `jwtlogin` | Each is still a refusal that names its cause |
| `TestS4TransactionChecksEachKeyInOneFrame`, `TestStaleMinorityCannotAnswerRead`, `TestW6HostKeyEndsWithTheCertificateThatEndorsedIt`, `TestOfflineCommandFailsOnFullDisk`, `TestReleasedIssuerDirectoryOpensWhole`, `TestChangelogListsDependentStepsInOrder`, `testUnavailableDataKey`, `testRecoveryKey` | Stricter |
| The issuer's fixture admits every issuer | The client's tests have R10 |
| `TestLoginBacklogDelaysNoOtherWorkload`, `TestRestoreKeepsRevocationThatNoApproverKnows`, `TestReleasedRestoreYieldsItsDigest`, `TestW7AuditHeadWaitsForOverdueWrite`, `TestDocumentedLimitsEqualTheirConstants`, the tests of `reissue` and `install-files` | Only helpers or signatures changed |

After 325cb0f, `TestLoopsThatChangeTheirSessionAreSlowedButNotRefused` gained a delay of 600 ms and doubled its time limit for both delays. The case of 300 ms has its earlier limit again.

## Changes after 325cb0f

A third model, which wrote none of them, read the changes to existing tests up to 0177cda (15 files). It ran no mutations, and found none that is weaker.

| Change | Verdict |
|---|---|
| `TestLiarsThatStateSlowDisksDoNotProlongOutage` | The same assertions. One liar states 9 s, where both stated a minute, which no longer reached the fix ([556](../consensus/0556-hung-disk-was-no-absence.md)). This test no longer has two liars that state a slow disk |
| `testLateRevocationEndsFileTokens` | An expected failure that now passes. It also requires 403 for the previous token |
| `TestUpgradeMarksWrappingKeyThatMayHaveBeenReinstated` | It had asserted the bug of [460](../data-keys/0460-unmarked-key-of-a-removed-company.md). It now requires the mark, also after a return |
| `TestLoopsThatChangeTheirSessionAreSlowedButNotRefused` | The earlier case has its earlier limit, and a second case is new |
| `TestSteadyLoadAboveHalfASecondIsNotRefused`, `TestFrameOfFailedSyncIsDurableAfterRestart`, the simulator's seeds | Only added assertions, and one more seed |
| `TestTransferHidesNoOutage`, `TestSessionFollowsFileThatReturnsToItsOwnRenewal`, `startUpgradedCluster` | Only a signature, a fixture or a helper changed |

`TestR1PipelinedReadsUseTheIdentityOfTheirResumedSession` failed once in CI: it sent 200 bulk frames at once, and a replica remembers 64. It still resumes 200 sessions twice, and now reads with every fifth. A reviewing model found that every fourth would check one identity only.
