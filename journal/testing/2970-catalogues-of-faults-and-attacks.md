# Catalogues of faults and attacks

The manual's [verification page](../../docs/internals/verification.md) had 4,200 words, most of them in tables that record which test answers which situation of a review.
The manual keeps the tests of each promise, the properties that no rule states, and the mutations. The tables below are as of d92163e7. No check keeps their names current, and no test was removed.

## Faults of other BFT systems

These are situations of the kinds in which other BFT systems have failed. "Every verifier" means the four entry points at which consensus
checks a certificate: a NEW-VIEW's votes, its tip, a VIEW-CHANGE's lock, and fetched blocks.

| # | Situation | Expected | Tests |
|---|---|---|---|
| 1 | A certificate includes a valid signature on another sequence number, view, epoch, phase or cluster | Every verifier rejects it (K5) | `TestEveryVerifierRejectsVotesForAnotherBallot`, `TestVotesForAnotherBallotDoNotCount` |
| 2 | A NEW-VIEW reuses a VIEW-CHANGE from an earlier view or epoch, or one under a retired key or of a removed member | Rejected (V3) | `TestNewViewWithViewChangeOfRemovedMemberIsRejected`, `TestNewViewWithOldViewChangeIsRejected`, `TestEveryVerifierRejectsRetiredKey` |
| 3 | A block comes with the certificate or signature of a different block | Rejected (O3, C1) | `TestCertificateOfOneBlockDoesNotCoverAnother` |
| 4 | An executed write is ordered once more: at once, after a snapshot, and in a later epoch | It returns its first outcome (W2) | `TestExecutedWriteThatIsOrderedAgainHasNoEffect` |
| 5 | The last reply of a quorum differs from the others in one field | It does not count (W3, R3) | `TestW3LastReplyMustMatchInEveryField`, `TestR3LastAnswerMustMatchInEveryField` |
| 6 | Invalid membership commands reach the log | Each gets an error, and no epoch ends | `TestMalformedMembershipCommandsAreOrderedWithoutEffect`, `TestInstallKeysRefusesInvalidKeys` |
| 7 | A signature in the verifier's cache is offered for another message or key | Rejected | `TestCachedSignatureIsValidOnlyForItsKeyAndMessage` |
| 8 | One member signs twice, with one key or with two | It counts once at most (K5) | `TestEveryVerifierCountsMembersInsteadOfKeys`, `TestW3MemberCountsOnceWithOldAndNewKey` |
| 9 | A quorum is one member short | Nothing is accepted | `TestEveryVerifierNeedsExactlyAQuorum`, `TestEveryDirectThresholdNeedsExactlyAQuorum`, `TestW3NeedsQuorumOfDistinctMembersAtEverySize`, `TestR3NeedsQuorumOfDistinctMembersAtEverySize`, `TestAlteredReceiptFileIsInvalid` |
| 10 | f primaries fail in turn, for each n from 4 to 13 | Writes continue | `TestViewChangesAtEveryClusterSize` |
| 11 | A block with votes of the previous epoch or member list arrives late | It is not committed (M1) | `TestBlockOfEndedEpochIsNotCommitted`, `TestBlockOfFormerMemberListIsNotCommitted` |
| 12 | The last commit revokes or removes one of its own signers, and the primary then fails | A lagging replica accepts that commit, and the view changes | `TestViewChangeAfterSignerOfLastCommitIsRevoked`, `TestViewChangeAfterSignerOfLastCommitIsRemoved` |
| 13 | A timeout, a proposal, its COMMITs, catch-up and a NEW-VIEW, in all 120 orders | One commit, and the replica votes on | `TestTimerCommitAndCatchUpInEveryOrder` |
| 14 | Replicas commit one block in different views | The digests agree | `TestBlockCommittedInTwoViewsHasOneDigest` |
| 15 | A lock of an earlier view has the higher sequence number | The later view wins (O4, V3) | `TestLockOfLaterViewOutranksHigherSequence` |
| 16 | Only the primary commits a block, and then fails | The next view commits that block | `TestWriteSurvivesPrimaryThatAloneSawTheCommitQuorum` |
| 17 | Byzantine members, the primary among them, send nothing to f correct replicas or to clients | Receipts arrive without a retry (O7) | `TestPrimaryLeavesOutCorrectReplicasWhileLiarsIgnoreClients` |
| 18 | Clients offer more than the cluster can execute | No suspicion (V5) | `TestV5OverloadedPrimaryIsNotSuspected` |
| 19 | A request reaches a backup between its commit and its execution | It starts no timer | `TestCopyOfCommittedRequestArmsNoTimer` |
| 20 | The messages for one block arrive in any order | One commit | `TestPhasesOfOneBlockArriveInEveryOrder` |
| 21 | A peer sends a malformed frame, then valid ones | The valid ones are handled | `TestPeerWorksAfterMalformedInput` |
| 22 | A replica catches up between VIEW-CHANGE and NEW-VIEW | No block executes twice | `TestCatchUpFinishesDuringViewChange` |
| 23 | A single replica suspects the primary during a workload | The view stays, and the replica still votes (V1) | `TestLoneSuspicionChangesNoViewAndStopsNoVote` |
| 24 | The primary restarts at each record of a block, and clients send nothing more | The write executes | `TestPrimaryRestartsInMidBlockWithoutFurtherTraffic` |
| 25 | For 10 s no message of a view change arrives | Writes resume within 3 s of the repair | `TestEveryViewChangeMessageIsLost` |
| 26 | The new primary or a backup loses power before and after each record of a view change | The locked write executes once | `TestCrashAtEveryDurableWriteOfViewChange` |
| 27 | Keys rotate and the primary fails during a snapshot transfer | The transfer ends, and its replica votes | `TestRotationViewChangeAndSnapshotTransferAtOnce` |
| 28 | Two simulated hours pass without a quorum | The view stays; a write is saved within 2 s of the repair | `TestServiceResumesAfterHoursWithoutQuorum` |
| 29 | An invalid signature follows q valid ones | The whole certificate is void (K5) | `TestEveryVerifierRejectsForgedSignerAfterQuorum`, `TestInvalidEntryInvalidatesTheCertificate` |
| 30 | A snapshot's manifest or chunk is altered, or a chunk has another index | Rejected, and fetched from another peer (C2) | `TestRestoreRejectsEveryAlteredManifestBit`, `TestRestoreRejectsAlteredAndMisplacedChunks`, `TestAlteredSnapshotPartIsRejectedAndFetchedElsewhere` |
| 31 | A status states the largest possible numbers, and a later one withdraws them | Nothing waits for them | `TestHugeSequenceClaimIsHarmlessAndRetractable` |
| 32 | A vote or certificate names a member that does not exist | Rejected without a panic | `TestEveryVerifierRejectsForgedSignerAfterQuorum`, `TestInvalidDirectVoteDoesNotCompleteQuorum` |
| 33 | The last WAL write is torn, at each of its bytes | The synced records are read back (C4) | `TestWALSurvivesPowerCutAtEveryByteOfLastWrite` |
| 34 | Keys are rotated and revoked with f replicas stopped | Both succeed, and those replicas return | `TestRotationAndRevocationWhileFaultCountReplicasAreDown` |
| 35 | The whole cluster is stopped for longer than its certificates last | It starts unaided (K4) | `TestClusterStartsAfterEveryCertificateHasExpired`, `TestSavedWritesSurviveOutageLongerThanEveryCertificate` |

## Attacks on independent requests

Each attack on the rules of [request-path.md](../../docs/internals/request-path.md) has a mutation or a guard, most of them in `exchange_guards_test.go`.

| Attack | Test | Mutation or guard |
|---|---|---|
| Q1: a forged request | `TestQ1ReplaysAndForgeriesCostAndChangeNothing` | `request_tag_unchecked` |
| Q1: a replay spends a quota | `TestQ1ReplaysAndForgeriesCostAndChangeNothing` | `replay_window_unchecked` |
| Q1: a nonce is reused. The MAC has none, so the test fixes the function | `TestTagIsKeyedBLAKE3` | `q1_tag_is_another_function` |
| Q1: a request number repeats under a key | `TestQ1HostRepeatsNoRequestNumberAtAnyGateway` | `q1_numbers_restart_at_failover` |
| Q1: small requests push a bulk one out of the replay window | `TestReplayWindowsMatchModel` | `q1_one_replay_window` |
| Q1: reordered session changes make a read run under another identity | `TestQ1SessionNumberKeepsItsIdentity`, `TestQ1RenewalTakesANewSessionNumber` | `session_number_reused`, `q1_renewal_keeps_session_number` |
| Q1: a read shares an earlier request's answer | `TestP2ReadDoesNotShareTheAnswerOfAnEarlierRequest` | `p2_reads_share_a_decision` |
| Q2: a replayed answer or issuer's admission | `TestQ2GatewayCannotAnswerWithAnEarlierDecision`, `TestNoticeDigestCoversNumberAndDiffersFromARequests` | `q2_claim_without_request`, `q2_notice_without_number` |
| Q2: an altered decision | `TestQ2AlteredDecisionDoesNotCount` | `q2_statement_tag_unchecked` |
| Q2: matching statements with invalid tags | `TestQ2MembersWithMatchingStatementsAndInvalidTagsDelayOneRequest`, `TestF1MembersWithInvalidTagsCannotSpoilTheCopyAtEveryStandby` | `q2_invalid_tag_avoids_nobody`, `f1_rejected_copy_fails` |
| Q2: a source sends another value | `TestFaultySourceCostsOneNearRoundAndIsReplaced` | `q2_source_unchecked` |
| Q2: a host's invalid tag leaves a row open | `TestQ1ReplaysAndForgeriesCostAndChangeNothing` | `q2_invalid_tag_unanswered` |
| Q2: one refused read blocks another session's | `TestOneRefusedReadBlocksNoOther` | `q2_refused_read_refuses_request` |
| R5: rounds go below the host's minimum sequence | `TestR5HeldReadIsWokenByItsBlockAndAnsweredAsOfIt` | `r5_minimum_of_host_ignored` |
| R5: rounds without a limit of time or number, or for other reads | `TestR5LaterRoundNeedsLinkContentCountAndTimeOfItsFirst` | `floor_without_expiry`, `rounds_without_limit`, `round_with_other_content` |
| R5: rounds spend a host's quota | `TestR5LaterRoundsAreChargedToLinkAndCarryNoRefusal` | `r5_rounds_charged_to_host` |
| R5: a revoked reader asks for the past | `TestR5RequestIsAnsweredAsOfItsFloorOrLater`, `TestR5RevokedReaderCannotUseFloorOfEarlierRequest` | `round_below_floor`, `r5_revoked_reader_keeps_floor` |
| R5, K6: future floors; members of different times add up | `TestFutureFloorsDelayNoRead`, `TestR6ByzantineMembersOfDifferentTimesDoNotAddUp` | `r5_only_highest_floor_asked`, `hints_outlast_their_channel` |
| Q3: a receipt from retired keys | `TestQ3GatewayCannotAssembleAReceiptFromRetiredKeys` | `q3_signature_without_tag` |
| Q5: stale caches | `TestCachedReadsMatchUncachedOnRandomLog`, `TestCachedNamespaceMatchesEachStateInAnyOrderOfReads`, `TestDigestOfBlobFollowsEveryChangeOfItsKey` | `q5_digest_before_its_change`, `q5_digest_outlives_its_key`, `q5_blob_digest_outlives_its_record`, `q5_access_outlives_its_grants` |
| Q5: a read after a certificate's or a value's expiry (O8) | `TestSessionExpiresWithItsCertificate`, `TestO8ValueThatExpiresDuringOutageIsNotRead` | `q5_session_outlives_certificate`, `o8_expired_value_read` |
| W7: a read denies a write that then commits | `TestW7ReadWaitsForOverdueWriteThatCanStillCommit` | `w7_read_beside_overdue_write` |
| K3, R3: a dropped binding or epoch record | `TestK3BindingsAreRepeatedUntilHostNamesThem`, `TestK3BindingExpiresAtEachAnswer`, `TestR3AnswerNeedsBindingToTheVotingKey` | `binding_sent_once`, `k3_binding_of_channel_never_expires`, `r3_statement_under_any_key` |
| R8: stolen channel keys refuse a host, or report load | `TestR8RefusalsOnUnboundChannelsFailNothing`, `TestF1LoadOnAnUnboundChannelDoesNotCount` | `r8_refusal_without_binding`, `k3_load_without_binding` |
| R4: "not yet created" matches "deleted" | `TestR5RequestIsAnsweredAsOfItsFloorOrLater` | `statement_without_last_change` |
| R6: a dropped subscription, or only hints | `TestR6DroppedSubscriptionHidesNoChange`, `TestH1HintsTakeTheLatestNamedRouteAndAreCounted`, `TestIdleHostLeavesGatewayThatWithholdsHintsOrIsSilent` | `watch_status_without_equal_set`, `hints_uncounted`, `r6_withheld_hints_ignored` |
| R7: an answer under an earlier member list | `TestR7RequestsStartAgainUnderAConfirmedMemberList` | `r7_batches_outlive_member_list` |
| S4: a key check is skipped | `TestS4TransactionChecksEachKeyInOneFrame` | `only_first_data_key_checked` |
| D1: a gateway reports keys without end | `TestD1GatewayCausesAtMostOneFetchPerOpenRead` | `d1_reports_unbounded` |
| A padded reply exhausts a host's memory | `TestLongRefusalIsNotRetained` | `long_refusal_retained` |
| L3: held requests are released together | `TestL3GatewaysThatHoldRequestsCannotExhaustTheRateQuota` | `l3_delayed_reads_unmarked` |
| F1: a gateway answers just in time | `TestF1SampleExposesGatewayThatAnswersJustInTime` | `f1_no_sample` |
| F1: a gateway is slow from the start | `TestF1TimeoutHasAnUpperBound` | `f1_timeout_unbounded` |
| F1: a gateway drops only a revocation | `TestF1GatewaysThatServeReadsCannotStopARevocation` | `f1_any_decision_stops_timers` |
| F1: the members' delay moves a host | `TestF1OnlyDelayOfCorrectMembersExcusesAGatewayAndNotForLong` | `f1_delay_of_members_moves_host` |
| F1, F2: probes or repetitions take the budget of a failover | `TestF1ProbesDoNotKeepAHostAtASilentGateway`, `TestF1GatewayThatEndsEveryRequestCannotHaveTheBudgetSpentOnItself` | `f1_probe_ends_before_its_race`, `f1_repetition_fails_without_copy` |
| F1: a gateway blocks two correct members beside two Byzantine ones | `TestF1HostBypassesGatewayThatBlocksCorrectMembersBesideByzantineOnes` | `f1_partial_answers_stop_timer` |
| F3: a false overload or end of a request | `TestF1ByzantineGatewayDelaysOnlyItsOpenRequests`, `TestF1HostBypassesEveryKindOfByzantineGatewayBesideTwoByzantineMembers` | `f1_end_of_request_stops_timer` |
| F3: false credit | `TestF3MembersWithoutAPartInQuorumsGiveNoCredit` | `f3_credit_of_any_member` |
| F3: an admitted write or a later round waits for credit | `TestF3AdmittedWriteGoesToMembersWithoutRoom`, `TestF3LaterRoundsNeedNoRoom` | `f3_write_needs_room`, `f3_later_round_needs_room` |
| F3: a false account | `TestAccountNeedsThreeEqualReports` | `f3_account_from_one_member` |
| F3: repetitions take the capacity | `TestF3RepetitionsAndBulkRequestsGetOnlyTheSpareCapacity` | `f3_repetitions_compete` |

## Scenarios of single rules

| Rule | Property | Tests |
|---|---|---|
| V4 | Two conflicting proposals raise a suspicion, also when relayed | `TestConflictingProposalsRaiseSuspicionAndArePassedOn` |
| V5 | Censorship and slowness depose a primary | `TestV5CensoringPrimaryIsDeposed`, `TestV5SlowPrimaryIsDeposed`, `TestV5LateProposalsRaiseSuspicion` |
| V5 | Stuffed blocks do not hide censorship | `TestV5StuffedBlocksRaiseSuspicion`, `TestV5SparseBlocksWithoutRoomRaiseSuspicion` |
| V4 | Liars and a pause of all replicas depose no correct primary | `TestLiarsCannotLowerTimeout`, `TestByzantineForwardsDoNotDeposeCorrectPrimary`, `TestPauseOfAllReplicasDeposesNobody` |
| V5 | Overload, or a client that skips the primary, raises no suspicion | `TestV5OverloadedPrimaryIsNotSuspected`, `TestV5ClientThatSkipsPrimaryCausesNoSuspicion` |
| V5 | A replica that replays a long log suspects no correct primary | `TestV5ReplayingReplicaSuspectsNoCorrectPrimary` |
| O6 | A replica stops when f+1 members contradict its state digest, and not when f do | `TestO6ReplicaStopsOnlyIfMoreThanFaultCountContradictIt` |
| O7 | One peer cannot make a replica retain or send without bound | `TestPaddedRetainedFramesAreRefused`, `TestLogResponsesUseBoundedMemory`, `TestLogResponseWithCommittedPrefixIsRejected`, `TestFloodOfSmallRequestsIsRateLimitedPerMember` |
| M2 | Until the hand-over, a replica votes for the barrier only, holds reads and keeps its key | `TestM2ReplicaVotesOnlyForBarrierUntilQuorumHasExecutedIt`, `TestM2ReadsAndKeyErasureWaitForHandOver` |
| C10 | Late or omitted statements leave a catch-up point | `TestC10LateStatementsLeaveCatchUpPoint`, `TestC2UncertifiedCheckpointIsNotInstalled` |
| M4 | A rotation does not change the primary | `TestM4RotationNeitherDeposesNorRestoresPrimary` |
| M7 | A revoked last key counts no more, and f companies that revoke every key halt nothing | `TestM7RevokingEveryKeyDoesNotHaltCluster`, `TestM7InterimKeyCompletesQuorumsAndRevokedKeysDoNot`, `TestRevocationOfLastKeyAndSuspensionAreImmediate` |
| R2 | Retries stay within their budget | `TestRetryBudgetBoundsTrafficAndRefillsWithTime` |
| R2 | An overloaded host refuses operations fairly, and none for a stall | `TestOverloadIsRefusedAndEndsWithItsCause`, `TestLightSessionIsServedBesideFlood`, `TestStallIsNoOverload` |
| R1 | A revoked workload affects nothing, and a leaking one locks nobody out | `TestRevokedWorkloadReadsNothingAndAffectsNothing`, `TestLeakedConnectionsOfOneWorkloadLockNobodyOut` |
| R6 | Lost hints and subscriptions, and Byzantine statuses, hide no change; an inconclusive check reads no watch | `TestR6RandomFaultsHideAndRepeatNoChange`, `TestR6RandomOperationsHideNoChangeAndLeaveNoRecord`, `TestH2InconclusiveCheckIsRepeatedAndReadsNothing` |
| R6 | A watch needs no hints, and survives a refused periodic read | `TestR6PeriodicReadDeliversWithoutHints`, `TestR6RateLimitedPeriodicReadDoesNotEndWatch` |
| R8 | A refusal without a binding fails no read | `TestRefusalsOnUnboundConnectionsFailNoRead` |
| R4 | No cache changes an answer, a last change or an execution | `TestCachedReadsMatchUncachedOnRandomLog`, `TestCachedReadsMatchUncachedDuringExecution` |
| R5 | Reads are current across rotations, and a second answer to a frame is never older than the first | `TestReadsAreCurrentAcrossRotations`, `TestR5FrameCannotAskForEarlierState`, `TestR5FrameIsAnsweredAsOfItsArrivalOrLater` |
| K4 | An announced binding counts beside the previous one, each until it expires | `TestAnnouncedKeyNeedsNoBindingAtRotation`, `TestK4AnnouncedBindingCountsBesidePreviousOne`, `TestK3EachOfTheLastTwoBindingsCountsUntilItExpires` |
| R1 | A session's proof is useless on another connection | `TestSessionIsValidOnlyOnItsConnection`, `TestRecordedSessionProofCannotBeReused` |
| R1 | A resumption token fits one session, host, replica and member list, and lapses with the certificate | `TestTokenResumesOnlyItsOwnSessionAtItsOwnReplica`, `TestSessionsResumeAfterRestart` |
| K1 | Cached chains and issuers change no verdict | `TestChainCacheAppliesRoleAndValidityOfRoot`, `TestChainCacheAppliesNameConstraintsOfRoot` |
| K3 | A new binding skips only the proof of an unchanged channel key | `TestRebindingSkipsOnlyProofOfSameUnexpiredChannelKey` |
| C3 | An old disk is found by the issuer or by a peer, and no peer can fake that | `TestLostAndOldDisksRecoverBySnapshot`, `TestC3RollbackThatIssuerMissesIsShownByPeers`, `TestC3PeerCannotStopReplicaWithIntactDisk` |
