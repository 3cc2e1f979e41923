# Successors of the tests of withdrawals

[Entry 2740](2740-a-restore-returns-no-access.md) deleted the mechanisms that these tests covered. The state machine's tests of confirmations and holds remain, under rules revision 4.
The mutants `any_approver_clears_withdrawal` and `held_revocation_ignored` became `restore_keeps_grants` and `publication_admits_earlier_certificates`.

| Promise | Removed | Successor |
|---|---|---|
| A withdrawal that only a journal, a client, a lock, an export or an archived disk held stays in force (known issue 6) | `TestJournalThatMissedRevocationIsNotComplete`, `TestJournalIsIncompleteAfterItMayHaveMissedWithdrawal`, `TestSlowClusterLosesNoWithdrawalOfAdministrator`, `TestOnlyBlockThatMayCoverWorkloadIsJournaledBeforeItsWrite`, `TestRestoreKeepsWithdrawalThatOnlyAnotherClientHasSaved`, `TestClientDirectoryIsReadForEachClusterSinceLastConfirmation`, `TestRestoreKeepsRevocationThatNoApproverKnows`, `TestRestoreKeepsRevocationThatOnlyOneCheckpointHolds`, `TestRestoreKeepsRevokedFingerprints`, `TestUncertifiedFileDropsNoLockedRevocation`, `TestLaterApproversDropNoLockedRevocation`, `TestJournaledRevocationOfReplacedAuthorityIsAttested`, `TestConfirmationSendsJournalOfUnusedApproval`, `TestPendingWithdrawalFromLockIsUnverified`, `TestPendingWithdrawalFromOwnDiskIsValidInConfirmation`, `TestPendingWithdrawalWithoutBasisIsUnverified`, `TestInterruptedApplyKeepsWithdrawalsOfArchivedDisk`, `TestRestoreKeepsAdministratorsBlockOfItself` | `TestC5RestoreReturnsDataAndNoAccess`, `TestC5RestoreAdmitsNoEarlierCertificate`, `TestRunbookSequence`. They need no record of the withdrawal. Weaker in one respect: a lost block or revoked ID must be repeated before the owner grants again |
| The same for a company that was absent, removed or has returned (known issues 7, 11) | `TestRestoreThatMissesReturnAwaitsConfirmation`, `TestWithdrawalAfterMissedReturnIsSentOrNamed`, `TestEnterKeepsJournaledRevocationForConfirmation`, `TestEnterKeepsRemovedGrantThatOnlyDiskHolds`, `TestEnterKeepsWithdrawalsThatOnlyDiskHolds`, `TestEnterRefusesToArchiveUnreadHistoryBesideReceivedGenesisFile`, `TestRestoreKeepsEndOfGrantsOfReturnedCompany`, `TestRestoreHoldsGrantOfRemovedOwnerUnderProtocolVersion1`, `TestConfirmationClaimsHeldGrantThatSavedDiskLacks`, `TestConfirmationClaimsOwnWithdrawalThatAnotherCompanyHolds`, `TestFurtherRestoreClaimsHeldGrantThatSavedDiskLacks`, `TestFurtherRestoreKeepsPendingWithdrawalsOnlyOfUnconfirmedCompany`, `TestConfirmationOnDiskCountsOnlyIfEverySourceHoldsIt`, `TestSecondRestoreKeepsWhatTheFirstConfirmationSaved` | `TestC5RestoreEndsGrantsOfRemovedOwner`, `TestC5ReturningCompanyIsAdmittedOnlyUnderLaterAuthority`, `TestAccessFileHasOnlyGrantsThatCanBeGivenAgain`, `TestRunbookSequence` |
| A removed owner's grants stay (known issue 41) | `TestRestoreKeepsGrantOfOwnerThatWasRemovedAfterSource` | `TestC5RestoreEndsGrantsOfRemovedOwner` asserts the opposite, which is now the promise |
| No withdrawal is invented or repeated (known issues 42 to 44) | `TestApplyWithoutSourceAndDiskDeletesStaleWithdrawals`, `TestConfirmationAfterMissedReturnKeepsLaterGrant`, `TestFirstReturnAfterUnappliedRestoreRepeatsNoWithdrawal`, `TestApplyWithoutSourceDeletesPendingWithdrawalsOnlyIfDiskShowsConfirmation`, `TestApplyDeletesDiskGrantsOfCompanyThatNeededNoConfirmation`, `TestReturnedCompanyThatNeedsNoConfirmationSendsNoPendingWithdrawal`, `TestWithdrawalBeforeRemovalIsNotSentByConfirmedCompany`, `TestConfirmationSendsEachJournaledWithdrawalOnce`, `TestOneApproverCannotRevokeFalsely`, `TestApproverCannotRevokeIDOfServer`, `TestRevocationsRoundTripAsText`, `TestEarlierDiskBlocksNobodyInRecreatedNamespace`, `TestEarlierFileBringsBackNoBlockThatOwnDiskHasLifted`, `TestRestoreSkipsRevocationThatAnotherApproverHasAbandoned`, `TestRestoreSkipsRevocationThatTheSourceHasAbandoned` | `TestApprovalStatesNoWithdrawalAndNoAuthority`, and the refused confirmation in `TestC5RestoreAdmitsNoEarlierCertificate`: nothing can carry one |
| Too many held blocks (known issue 8) | `TestGrantIsListedForConfirmationBesideTooManyHeldBlocks` | `TestTooManyHeldBlocksOfEarlierReleaseEndAllGrants` |
| An earlier CA certifies no replica (known issues 9, 10) | `TestOutdatedDescriptionAdmitsNoReplacedAuthority`, `TestUnnamedAuthorityCertifiesNoInterimKeyUnderProtocolVersion1`, `TestConfirmationRevokesSigningKeysThatItExcludes` | `TestC5ReturningCompanyIsAdmittedOnlyUnderLaterAuthority`, `TestC5EarlierAuthorityCertifiesNoInterimKey`, `TestC5RestoreAdmitsNoEarlierCertificate` |
| A replaced wrapping key gets no wrap | `TestRestoreKeepsReplacedWrappingKey`, `TestRestoreKeepsReplacedWrappingKeyOfRemovedCompany`, `TestFalseRevocationReinstatesNoReplacedWrappingKey`, `TestRestoreSkipsWrappingKeyThatItsOwnerRevokes`, `TestRefusedPublicationIsAttributedOnlyToMissingConfirmation` | `TestC5CompanyReceivesNoWrapUntilItPublishesLaterKey` |
| A withdrawal on a participant's disk is not lost silently | `TestApplyRefusesToLoseWithdrawalsOnOwnDisk`, `TestApplyWithoutSourceLosesNoLaterWithdrawal`, `TestRestoreKeepsRemovedGrantsAndBlocks`, `TestRestoreKeepsSuspension`, `TestApprovalKeepsRevocationInDataThatWasMovedAside`, `TestLaterStateShowsWithdrawalsByDeletionAndEarlierExpiry` | `TestNoCommandLosesWithdrawalOnOwnDiskUnlessToldTo`, `TestApplyRefusesToLoseWriteSinceOwnApproval`, `TestRestoreKeepsSuspensionUnlessEnoughApproversLiftIt`, `TestApprovalReportsRevocationInDataThatWasMovedAside`, `TestLaterWritesIncludeWithdrawalsByDeletionAndEarlierExpiry` |
| `--discard-later-writes` is not refused for a superseded withdrawal | `TestApplyAcceptsAbandonedLocksThatPrecedeUnblock`, `TestApplyAcceptsDiskThatApproversHaveOvertaken`, `TestApplyAcceptsDiskWithBlockThatApproverKnowsToBeLifted`, `TestOnlyOwnerOrEnoughApproversSupersedeRemovedGrant` | `TestNoCommandLosesWithdrawalOnOwnDiskUnlessToldTo`: the flag accepts every one |
| Merged into one cluster, with their assertions | `TestAuditExportsOutliveRestore`, `TestLaterRecoveryKeyOpensRestoredSecrets`, `TestRestoreEndsEveryEarlierEnrollmentToken`, `TestRestoreKeepsAdministratorsWithdrawalsOnScopes` | `TestRestoreOfBackup` |
| Three sequences of runbooks | `TestRunbookSequences` | `TestRunbookSequence` has one, and `make test-runbooks` random ones |
| Renamed, or adapted to the present plan | `TestC5RestoreKeepsWithdrawalsAndReusesNoVersion`, `TestApplyRefusesApprovalThatLacksLaterRevocation`, `TestGenesisWithManyRevocationsLoads`, `TestRestoreOfSourceBeforeSwitchKeepsRulesOfDisk`, `TestConfirmationNamesListPermissionOnlyUnderProtocolVersion3` | In that order: `TestC5RestoreReturnsNoAccessAndReusesNoVersion`, `TestApplyRefusesApprovalsWithoutOwnLatestOne`, `TestEarlierReleasesGenesisWithManyRevocationsLoads`, `TestRestoreUsesOnlyPlanOfPresentRules`, `TestConfirmationCannotNameListPermission` |
