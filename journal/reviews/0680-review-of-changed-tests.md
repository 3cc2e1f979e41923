# Review of the tests that changed since 960ca7c

A model that wrote none of the changes compared each with its predecessor. Four tests had become weaker, and their checks are back. It found no product bug.
"Read" means that the two versions were only compared. A mutation makes the test fail unless the row says otherwise.

## Made strict again

| Test | What was lost | Now |
|---|---|---|
| `TestByzantineReplicasAreRejectedByRule` | A run with any expected detail at 0 was repeated before its rules were checked. That would discard a run in which an equivocating primary stayed | Only one named detail per case causes a repetition; all else is checked in every run. 5 passes, and 15 more of three of the four repeated cases |
| `TestByzantineClientsAffectNoOtherCompany/read_flood` | The refusal of small frames. Without their overhead in the quota, the front end's tests all passed | `TestSmallHeldFramesAreBoundedPerIdentity` fails with that mutation. `TestHeldFramesAreBoundedPerIdentity` fails with 8 times the quota |
| `TestFixedSeeds` (`checkClientError`, `injectSuspension`) | Seeds 9, 17, 20 and 23 draw clock steps, and so accepted client errors; 9 and 23 lost their suspensions | `TestFixedSeedsWithoutClockSteps` |
| `TestSeedReplaysExactly` | With all faults enabled, it had no suspensions | One run without clock steps, one without suspensions |

With suspensions allowed beside clock steps, 3 of 263 seeds failed. In each, a suspension was refused and its target did not serve at the end, which fits a command that took effect later.
The client reports such a write as `ErrOutcomeUnknown`, so the exclusion stays.

## As strict, or changed with the behavior

| Test | Verdict | Check |
|---|---|---|
| `TestRegressionSeeds` | Same options | Those of 14 seeds are equal at both commits |
| `TestBulkReadBesideSilentLiarResumesSoonAfterRepair` | Its two regression seeds now pass without the fix too. `TestExhaustedRoundIsRetriedWithoutWaitingForSilentMember` covers the cause | Mutation: fix disabled |
| `TestLiarsDoNotProlongOutageOfHungDisk` | Stricter: 3 s for 10 s | Mutation: a stalled disk is no absence |
| `TestReturningReplicaFollowsListsThatItsVotersHaveLeft` | Still fails for its known issue | The assertion holds if the replaced members keep running |
| `TestPositionIsKnownAfterRestartWhileSecondIssuerStaysDown` | Replaced by `TestClusterStartsWhileMoreThanFaultCountIssuersStaySilent`, still a known issue | The assertion holds without silent issuers |
| `TestPositionIsNeverTakenFromAnIssuerThatWasDownAlone` | Stricter on safety. A running issuer's lone answer no longer suffices, a cost that [558](../recovery/0558-second-issuer-vouched-for-an-old-disk.md) records | Read |
| `TestEitherIssuerServesCommandsAndDetectsRollback` | Stricter: the alarm, and the logged comparison | Read |
| `TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne` | Stricter: the expected checkpoint is fixed before the cut | Read |
| `TestLiarsThatStateSlowDisksDoNotProlongOutage`, `TestAgent`, `TestLateRelayEndsOmissionOfMembersFromRelayedFrames` | One more case each | Read |
| The simulator's `isFaulty`, `sendApproval` and `scheduleDiskWork` | Differ only under the new faults | Read |
| The harness's mode `equivocate` | Withholds children of a varied block; same expectations. `TestO2ProposalWithUnpreparedParentGetsNoVote` remains | Read |
| `TestFullBuffersDropReadsWithoutAllocation` | Misses fewer than one allocation per 128 buffered reads, other than a buffer's growth. Accepted: an exact count includes the runtime's | Mutation: one allocation per read |
| `TestCapacitySearchEndsWithTheSaturationRate`, `TestPhasesAreScaledToTheSaturationRate` | Same assertions; no fault tests | Neither version notices if an exhausted loop is not repeated |
| `TestNewKeyIsAcceptedAfterForgedTokens` | Allows "unavailable" for one load interval, and no refusal. The issuer maps that to an error that clients repeat | Mutation: refusal on old keys |
| `TestFileTokenKeepsEveryEarlierCertificate` | Stricter: 768 certificates, and verdicts | Mutation: keep the last 64 |
| `TestInheritedTokenKeepsItsLatestEarlierCertificates` | The eviction is gone; `TestFileTokenEndsBeyondLineageLimit` has the bound | Read |
| `TestLostKeyBeforeItsReplacementIsNotCurrent` | Same assertion, on what the replacement now writes. A file that an earlier release wrote is not covered | Read |
| `TestNewRootEndsFileTokens`, `TestRepeatedFirstGrantSendsOnlyMissingWraps`, `TestSyncExitsWithSuccessAtSIGTERMDuringFirstLogin` | The assertion that was expected to fail | Read |
| `TestApplyReportsDataThatWasMovedAside`, `testRecoveryKey` | Stricter: the message too | Read |
| `TestApplyRefusesToLoseWithdrawalsOnOwnDisk` | One more refusal. `inspectRestoredState` still applies with the source | Read |
| `TestO8AuditOfReadsRenewsCertificateFromBeforeClockCorrection` | Stricter: a page, and a control without renewal | Read |
| `TestR10LoginNeedsQuorumWithActiveKeys`, `TestCallerAndIssuerMustAgreeOnCompanyAndCluster` | Still refused, with the errors of [602](../agent/0602-restore-denied-logins.md) | Read |
| `TestW7ExemptsOnlyQueriesForKeysAndVerification` | Adds the digests of wraps, which were exempt themselves | Read |
| `TestSessionFollowsFileThatReturnsToItsOwnRenewal`, `TestMountsOutlastRestoreThatLostTheirCompany`, `TestEnterIsRepeatableBeforeTrustFileIsReplaced`, `TestInstallFilesNamesOwnCompanyInCopiedTrustFile`, the runbook's ports, `replicatest` | Set-up only | Read |
