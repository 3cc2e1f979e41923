# Every way to withdraw trust, against everything that could outlive or undo it

Most bugs of access that outlived its end were pairs that nobody had looked at. These tables name the test of each pair. A dash means that the
withdrawal does not concern that column. Four table-driven tests in `internal/state` fill most cells:

- **W**, `TestNoEventUndoesWithdrawalOfWorkloadsAccess`: after the withdrawal and the event, a first certificate and its renewal under a later CA
  each try a read, a write with and without their chain, and the issuer's read of a wrap. The data key must be stale. Where a later grant must not
  help, they try again after one.
- **K**, `TestNoEventReinstatesSigningKey`: the key neither binds a channel nor returns by INSTALL-KEYS.
- **B**, `TestWithdrawalAppliesToLaterRequestsOfItsBlock`.
- **E**, `TestNoEventUndoesRevocationOfEnrollmentKey`: keys that were certified for it neither bind a channel nor enter the log.

## What was derived from the trust

| Withdrawal | Certificates, sessions | Renewals | Tokens, logins | Signing keys | Grants | Wraps |
|---|---|---|---|---|---|---|
| Revoked ID | W, `TestRevokedWorkloadReadsNothingAndAffectsNothing` | W, `TestRenewalsAndTokensNeedTheClustersAdmission` | `TestTokenIsRefusedOnceItsOperatorIsRevoked`, `TestSessionLogsInAgainOnceItsAuthorityIsRevoked` | - | `TestRevokedWorkloadGetsNeitherGrantNorRegistration` | W |
| Revoked certificate | W | W, `TestRenewedCertificateWithoutItsChainRevokesItsSeries` | `TestTokenIsRefusedOnceItsOperatorIsRevoked` | `TestRevocationThatWouldEndNothingNamesAnotherCommand` | - | W |
| Revoked CA | W, `TestRevokedIssuerIsUnavailableAndNotReady` | W | `TestServerLearnsNoUsableEnrollmentToken`, `TestIssuerUnderRevokedAuthorityReceivesNoJWT` | `TestRevokedAuthorityOfSigningKeysRequestsRotation` | - | W, `TestReissueReplacesWrappingKeyAndKeepsThePrevious` |
| Revoked enrollment key | `TestRevokedEnrollmentCredentialObtainsNoAdmittedKey` | - | - | The same | - | - |
| Revoked signing key | K | - | - | K, `TestRevokedLastKeyStopsVotingAtOnce` | - | - |
| Block | W | W | - | - | W | `TestBlockedCompanyIsSentNoWrapUntilItIsUnblocked` |
| Removed grant | W | W | - | - | W | `TestS4FormerGranteeCannotDecryptLaterWrite` |
| Rejected grant | - | - | - | - | - | `TestRejectedFirstGrantSendsNoWrap` |
| Suspension | `TestK3SuspendedMemberGetsNoRequestOrdered` | - | - | K, `TestR3SuspendedMemberDoesNotCount` | - | - |
| Removal | W, `TestRemovedMemberGetsNoLaterBlock` | W | `TestRemovalAndNewRootEndTokensAndLogins` | K | `TestM9RemovalEndsAdmissionAndGrants`, `TestM9RemovalEndsBlockedGrants` | W, `TestUnblockGivesRemovedCompanyNoDataKey` |
| New root | W, `TestM9ReplacedRootVouchesForNothing` | W | `TestRemovalAndNewRootEndTokensAndLogins` | `TestM9ReplacedRootVouchesForNothing` | - | W |
| New CA | Valid until revoked | Valid until revoked | `TestNewAuthorityInvalidatesTokens` | Valid until revoked | - | `TestReissueReplacesWrappingKeyAndKeepsThePrevious` |
| New wrapping key | - | - | - | - | - | `TestNewWrappingKeyVoidsInstallAndIsRateLimited`, `TestWrapsToReplacedWrappingKeyAreRefused` |

## What could bring it back

| Withdrawal | Restore | Removal and return | Upgrade from either release | Concurrent command |
|---|---|---|---|---|
| Revoked ID | `TestRestoreAfterFiveDisksAreDestroyed`. Open if no approver knows it: `TestRestoreKeepsRevocationThatNoApproverKnows` | W | W | B, `TestFrameHeldAcrossRevocationGetsNoCiphertext` |
| Revoked certificate or CA | `TestRestoreKeepsRevokedFingerprints` | W | W, `TestRevocationCoversWhatFirstReleaseMayHaveRenewed` | B |
| Revoked enrollment key | `TestRestoreKeepsRevokedFingerprints` | E | E | `TestRevocationOfEnrollmentKeyStopsConcurrentInstallKeys` |
| Revoked signing key | `TestRestoreReinstatesNoSigningKeyOfItsSource` | K | K | `TestViewChangeAfterSignerOfLastCommitIsRevoked` |
| Block | `TestRestoreKeepsRemovedGrantsAndBlocks` | W | W, `TestUpgradeExcludesCompanyThatWasBlockedUnderOriginalRules` | B |
| Removed grant | `TestRestoreKeepsRemovedGrantsAndBlocks` | W | W | B |
| Suspension | `TestRestoreKeepsSuspension` | K, for the earlier key | K, for the earlier key | `TestSuspensionByApproval` |
| Removal | `TestRestoreKeepsRemovalThatOnlyDiskHolds` | W, K | W, K, `TestUpgradeEndsGrantsThatOutlivedRemoval` | `TestViewChangeAfterSignerOfLastCommitIsRemoved` |
| New root | `TestRestoreKeepsNewRootThatThiefRevoked`, `TestLaterRecoveryKeyOpensRestoredSecrets` | W | W | `TestM9ReplacedRootVouchesForNothing` |
| New CA | `TestRestoreEndsEveryEarlierEnrollmentToken`, `TestRestoreKeepsReplacedWrappingKey` | - | `TestReleasedIssuerDirectoryOpensWhole` | - |
| New wrapping key | `TestRestoreKeepsReplacedWrappingKey` | `TestM9ReturnReinstatesNoReplacedWrappingKey` | `TestNoEventReinstatesReplacedWrappingKey` | `TestFirstGrantFollowsConcurrentPublication` |
| Spent token | `TestRestoreEndsEveryEarlierEnrollmentToken` | `TestSpentTokenOutlastsRemovalAndReturn` | `TestReleasedIssuerDirectoryOpensWhole` | `TestConcurrentEnrollmentsSpendATokenOnce`, `TestSnapshotOfDiskAcceptsNoTokenThatWasSpentLater` |

## Results

W, K and B have 53 cases, and found no new bug. Two failed at first, because a renewal with lineage had written under revision 0, which drops the
lineage of a recorded signer. No issuer of that release wrote a lineage, so the test now renews after the upgrade.

A reviewing model filled the eleven cells that had no test, and found no new bug either. Tokens and logins after a removal or a new root are tested in the state machine, by the read and
the write that an issuer needs for them. Two cells depend on the operator: a store whose CA was replaced before the upgrade keeps its token secret (376), and a replica certificate from before the upgrade does not
name its enrollment key for two rotation intervals (375).
