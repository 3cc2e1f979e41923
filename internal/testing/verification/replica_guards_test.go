package verification

// replicaGuards are those of the node, its catch-up and its front end.
var replicaGuards = []guard{
	{
		"m11_earlier_lists_ignored", "TestM11ReplacementWaitsWhileFirstListWouldRegainItsQuorum", "M11 violated",
		forceFalse("internal/state/member_list.go", "e.members.RelaxesFaultBound(next)"),
	},
	{
		"c2_restart_loses_certified_checkpoint", "TestCertifiedCheckpointIsServedAfterAllItsHoldersRestart", "C2 violated",
		skipStatement(nodePackage+"/checkpoints.go", "n.reopenEarlierCheckpoint()"),
	},
	{
		"k6_statements_outlive_binding", "TestK3PeerBindingAndItsStatementsEnd", "K6 violated",
		skipStatement(nodePackage+"/peers.go", "n.core.ForgetMember(member, isDisconnected)"),
	},
	{
		"k6_confirmations_outlive_binding", "TestC1OnlyBoundMembersThatNameTheBlockConfirmIt", "K6 violated",
		skipStatement(catchUpPackage+"/fetcher.go", "fetched.confirmations.Remove(member)"),
	},
	{
		"k3_binding_of_other_member", "TestK3PeerCannotBindAsAnotherMember", "K3 violated",
		forceFalse(nodePackage+"/peers.go", "e.Binding.Member != e.Member"),
	},
	{
		"k3_new_binding_unchecked", "TestK3PeerBindingAndItsStatementsEnd", "K3 violated",
		skipStatement(nodePackage+"/peers.go", "n.checkBinding(e.Member)"),
	},
	{
		"k3_peer_binding_never_expires", "TestK3PeerBindingAndItsStatementsEnd", "K3 violated",
		forceFalse(nodePackage+"/peers.go", "n.clock.GetWallTime().After(binding.NotAfter)"),
	},
	{
		"k3_revocation_ends_no_binding", "TestK3PeerBindingAndItsStatementsEnd", "K3 violated",
		forceFalse(nodePackage+"/execution.go", "executed.HasAdmissionChanged").addContext("isBarrier || ", ""),
	},
	{
		"k3_barrier_ends_no_binding", "TestK3PeerBindingAndItsStatementsEnd", "K3 violated",
		forceFalse(nodePackage+"/execution.go", "isBarrier").addContext("if ", " || "),
	},
	{
		"k3_snapshot_ends_no_binding", "TestK3PeerBindingAndItsStatementsEnd", "K3 violated",
		skipStatement(nodePackage+"/snapshot_installation.go", "n.recheckBindings()"),
	},
	{
		"c7_binding_in_earlier_state", "TestReplacingReplicaAdmitsNoRequestOrRevokedBinding", "Should be false",
		forceFalse(nodePackage+"/peers.go", "n.isStateRegressed()"),
	},
	{
		"c7_rebuild_accepts_revoked_authority",
		"TestRebuildingReplicaRefusesAuthorityRevokedInItsLastEpoch", "Should be false",
		forceFalse(nodePackage+"/peers.go", "n.rebuild != nil"),
	},
	{
		"c3_position_unchecked", "TestC3LateIssuerDetectsOldDisk", "should have",
		forceFalse(nodePackage+"/recovery.go", "position.IsBefore(issuerPosition)"),
	},
	{
		"c3_silent_issuer_ignored", "TestC3ReplicaWithSilentIssuerServesUnderNewKeys", "Not equal",
		forceFalse(nodePackage+"/recovery.go", "isIncomplete && !n.recovery.isRecovering"),
	},
	{
		"c3_missing_key_ignored", "TestC5ReplicaThatServesAfterRecoverySurvivesCrashBesideLostDisk", "liveness at",
		forceFalse(nodePackage+"/recovery.go", "findKey(n.keys.keys, publicKey) == nil"),
	},
	{
		"c3_revoked_generation_ignored", "TestC3DiskOlderThanRevokedKeysIsDetected", "Should be true",
		forceFalse(nodePackage+"/recovery.go", "!n.hasSeenGeneration(own.Generation)"),
	},
	{
		"c3_distrusted_key_votes", "TestC3RollbackThatIssuerMissesIsShownByPeers", "liveness at",
		forceFalse(nodePackage+"/recovery.go", "isDistrusted").addContext("isEndUnsynced || ", ""),
	},
	{
		"c5_stored_keys_end_recovery", "TestKeysOfAbandonedRecoveryAreErased", "liveness at",
		replaceText(nodePackage+"/recovery.go",
			"findKey(recovery.freshKeys, own.ActiveKey) != nil",
			"(findKey(recovery.freshKeys, own.ActiveKey) != nil || isMutated && findKey(n.keys.keys, "+
				"own.ActiveKey) != nil)"),
	},
	{
		"c5_end_of_recovery_not_synced",
		"TestC5ReplicaThatServesAfterRecoverySurvivesCrashBesideLostDisk", "Should be false",
		forceFalse(nodePackage+"/recovery.go",
			"n.recovery.isEndUnsynced").addContext("n.recovery.isRecovering || ", ""),
	},
	{
		"c4_serves_before_catch_up", "TestC4RestartedReplicaServesOnlyOnceItHasCaughtUp", "C4 violated",
		forceTrue(nodePackage+"/recovery.go", "other.firstExecutedSequence <= n.execution.head.Sequence"),
	},
	{
		"r7_serves_under_superseded_list", "TestC9ContradictedBlockIsForkOnlyUnderSupersededList", "R7 violated",
		forceTrue(nodePackage+"/recovery.go", "n.getEpoch().Version == n.core.GetMembers().Version"),
	},
	{
		"c7_serves_during_replacement", "TestC7HostReadsNoEarlierVersionFromReplacingReplica", "C7 violated",
		forceTrue(nodePackage+"/recovery.go", "!n.isStateRegressed()"),
	},
	{
		"c5_install_without_voting_quorum", "TestC5EmptyDirectoryAfterRestoreCompletesNoVotingQuorum", "Expected nil",
		forceFalse(nodePackage+"/rotation.go", "n.countReadyVoters() < n.members.GetQuorumSize()"),
	},
	{
		"c5_earlier_epoch_counts_as_voter", "TestC5EmptyDirectoryAfterRestoreCompletesNoVotingQuorum", "Expected nil",
		forceTrue(nodePackage+"/rotation.go", "status.Epoch >= n.getEpoch().Number"),
	},
	{
		"m11_promotion_before_switch", "TestM11CandidateRaisesNoFaultCountBeforeSwitchOfRules", "M11 violated",
		forceFalse(nodePackage+"/rotation.go", "n.isPromotionPremature()"),
	},
	{
		"m5_unneeded_pair_kept", "TestKeysOfAbandonedRecoveryAreErased", "should have",
		skipStatement(nodePackage+"/rotation.go", "n.eraseKeys(isUnsubmitted)"),
	},
	{
		"k4_future_certificate_kept", "TestK4CertificateFromBeforeClockCorrectionIsDiscarded", "Not equal",
		skipStatement(nodePackage+"/status.go", "n.discardFutureCertificate()"),
	},
	{
		"r7_list_released_before_its_first_block", "TestR7ListIsNotSavedBeforeItHasCommittedBlock", "should have",
		forceTrue(nodePackage+"/member_list.go",
			"steps[version].Sequence < max(n.execution.head.Sequence, n.fetcher.GetConfirmedSequence())"),
	},
	{
		"m2_read_during_hand_over", "TestM2ReadsAndKeyErasureWaitForHandOver", "Expected error",
		forceFalse(nodePackage+"/clients.go", "wire.Digest(answer.EpochDigest) != serving.Epoch.Digest"),
	},
	{
		"r7_read_under_unconfirmed_list", "TestR7ReadIsHeldUntilMemberListHasCommittedBlock", "R7 violated",
		forceFalse(nodePackage+"/clients.go", "!serving.IsMemberListConfirmed"),
	},
	{
		"c7_floor_decreases", "TestReplacingReplicaAdmitsNoRequestOrRevokedBinding", "is not greater",
		forceFalse(nodePackage+"/clients.go", "phase != nil"),
	},
	{
		"c7_admission_in_earlier_state", "TestReplacingReplicaAdmitsNoRequestOrRevokedBinding", "does not answer now",
		forceFalse(nodePackage+"/clients.go",
			"n.hasStateRegressedSince(phase)").addContext("AdmitRequest(request, now)\n\tif ", ""),
	},
	{
		"c7_replacement_unmarked", "TestC7HostReadsNoEarlierVersionFromReplacingReplica", "linearizability at",
		skipStatement(nodePackage+"/state_replacement.go",
			"n.replacement.Store(&replacementPhase{confirmedHead: n.execution.head, isRegressed: true})"),
	},
	{
		"w7_read_beside_overdue_write", "TestW7ReadWaitsForOverdueWriteThatCanStillCommit", "Expected nil",
		forceFalse("internal/core/evaluation/evaluator.go",
			"err != nil").addContext("CheckRead(reader.Identity, query, request.Sequence, request.Now); ", ""),
	},
	{
		"o8_expired_value_read", "TestO8ValueThatExpiresDuringOutageIsNotRead", "linearizability at",
		forceFalse("internal/core/evaluation/evaluator.go", "answer.NextExpiryNs != 0"),
	},
	{
		"w7_prepared_blocks_lost_at_restart", "TestW7ReadWaitsForOverdueWriteThatCanStillCommit", "Expected nil",
		skipStatement(nodePackage+"/open.go", "n.prepared.AddBlock(block, head.Epoch.MemberList, time.Time{})"),
	},
	{
		"w7_read_before_executed_write", "TestW7StateBeforeExecutedOverdueWriteIsNotRead", "Expected error",
		forceFalse(nodePackage+"/prepared_writes.go", "sequence < minSequence"),
	},
	{
		"w7_removed_company_reads", "TestW7CoversAllThatACommandChanges", "Not equal",
		forceFalse(nodePackage+"/write_targets.go", "t.excludedMembers.Has(reader.Member)"),
	},
	{
		"w7_grants_read_beside_removal", "TestW7CoversAllThatACommandChanges", "Not equal",
		forceFalse(nodePackage+"/write_targets.go", "t.excludedMembers != 0 && showsGrants"),
	},
	{
		"w7_read_beside_confirmation", "TestW7CoversAllThatACommandChanges", "Not equal",
		forceFalse(nodePackage+"/write_targets.go", "t.confirmsTrust && len(names) > 0"),
	},
	{
		"c1_unexecuted_block_confirmed", "TestC1CommittedBlockIsConfirmedOnlyOnceExecuted", "C1 violated",
		forceFalse(nodePackage+"/serve.go", "sequence > n.execution.head.Sequence"),
	},
	{
		"m5_peer_owns_any_command", "TestM8PeerCannotCancelCommandOfAnother", "M8 violated",
		insertAfter(nodePackage+"/messages.go", "event.isOwnCommand = ", "isMutated || "),
	},
	{
		"c2_checkpoint_overwritten_before_sync",
		"TestC2CheckpointIsOverwrittenOnlyAfterItsDigestIsSynced", "retention at",
		replaceText(nodePackage+"/checkpoints.go",
			"n.outbox.RunAfterSync(func() {",
			"map[bool]func(func()){false: n.outbox.RunAfterSync, true: func(start func()) { start() "+
				"}}[isMutated](func() {"),
	},
	{
		"v5_replaying_replica_times_requests", "TestV5ReplayingReplicaSuspectsNoCorrectPrimary", "forwards during the replay",
		forceFalse("internal/core/consensus/suspicion.go", "c.logFetchSequence > c.head.Sequence+holdBlockCount"),
	},
	{
		"w5_stale_refusal_fails_later_writes",
		"TestRefusedWriteFailsOnlyWritesThatStartedBeforeItsAttempt", "expired, revoked or untrusted",
		forceFalse(hostPackage+"/write.go", "waiting.startTime.After(signTime)"),
	},
	{
		"o6_divergence_ignored", "TestO6ReplicaStopsOnlyIfMoreThanFaultCountContradictIt", "An error is expected",
		forceFalse(nodePackage+"/checkpoints.go", "contradictionCount >= threshold"),
	},
	{
		"c9_one_later_list_reports_fork",
		"TestC9ContradictedCheckpointIsForkOnlyIfAllWhoContradictItStateLaterList", "C9 violated",
		insertAfter(nodePackage+"/checkpoints.go",
			"laterListCount >= threshold",
			" || isMutated && laterListCount > 0"),
	},
	{
		"c9_contradicted_checkpoint_is_no_fork",
		"TestC9ContradictedCheckpointIsForkOnlyIfAllWhoContradictItStateLaterList", "C9 violated",
		forceFalse(nodePackage+"/checkpoints.go", "status.MemberListVersion > n.getEpoch().Version"),
	},
	{
		"c9_fork_without_later_list", "TestC9ContradictedBlockIsForkOnlyUnderSupersededList", "replica_failure at",
		forceFalse(nodePackage+"/fork.go", "!n.hasSupersededList()"),
	},
	{
		"c9_fork_reported_by_f_members", "TestC9LiarsCannotReportForkUnderSmallerList", "replica_failure at",
		insertAfter(nodePackage+"/fork.go",
			"contradictionCount >= n.members.GetConfirmationSize()",
			" || isMutated && contradictionCount >= n.members.GetFaultCount()"),
	},
	{
		"c9_contradicted_block_ignored", "TestC9ContradictedBlockIsForkOnlyUnderSupersededList", "C9 violated",
		forceFalse(nodePackage+"/fork.go", "other.hasOtherLog"),
	},
	{
		"c7_earlier_store_accepted", "TestReplicasWithEarlierCheckpointKeepTheirVotes", "replica_failure at",
		forceFalse(nodePackage+"/rebuild.go", "stateSequence < minSequence"),
	},
	{
		"c1_confirmation_of_other_block", "TestC1OnlyBoundMembersThatNameTheBlockConfirmIt", "C1 violated",
		forceTrue(catchUpPackage+"/log_responses.go", "bytes.Equal(answer.GetDigest(), last.Digest[:])"),
	},
	{
		"c2_uncertified_checkpoint_installed", "TestC2UncertifiedCheckpointIsNotInstalled", "retention at",
		insertAfter(catchUpPackage+"/checkpoint_statements.go",
			"count >= f.Core.GetMembers().GetCertificationSize()", " || isMutated && count > f.getWeakQuorumSize()"),
	},
	{
		"c2_checkpoint_of_one_member_echoed", "TestC2SnapshotNeedsCertificationSizeStatements", "C2 violated",
		forceTrue(catchUpPackage+"/checkpoint_statements.go",
			"f.Core.CountMembers(statesCheckpoint(checkpoint)) >= f.getWeakQuorumSize()"),
	},
	{
		"c2_checkpoint_not_echoed", "TestC2SnapshotNeedsCertificationSizeStatements", "liveness at",
		skipStatement(nodePackage+"/checkpoints.go", "n.echoCheckpoints()"),
	},
	{
		"c2_statement_before_sync", "TestCheckpointStaysStatedAfterLossOfStoreAndUnsyncedDigest", "unsynced_vote at",
		forceTrue(nodePackage+"/checkpoint_retention.go", "n.rebuild != nil"),
	},
	{
		"c10_floor_follows_own_checkpoint", "TestC10LateStatementsLeaveCatchUpPoint", "retention at",
		insertAfter(nodePackage+"/checkpoint_retention.go", "n.findSavedSequence(), n.findRetentionLimit())",
			"\nif isMutated {\ncheckpoints.floor = checkpoints.getLatestSequence()\n}"),
	},
	{
		"c10_limit_ignores_window", "TestC10LateStatementsLeaveCatchUpPoint", "retention at",
		forceTrue(nodePackage+"/checkpoint_retention.go",
			"later[maxUnsavedCheckpointCount].Sequence+consensus.MaxUnexecutedBlockCount <= n.execution.head.Sequence"),
	},
	{
		"c10_retention_unbounded", "TestC10LateStatementsLeaveCatchUpPoint", "C10 violated",
		forceFalse(nodePackage+"/checkpoint_retention.go", "len(later) > maxUnsavedCheckpointCount"),
	},
	{
		"c8_failed_checkpoint_chosen_again", "TestC8WithdrawnCheckpointLeadsToAnEarlierOne", "liveness at",
		skipStatement(catchUpPackage+"/snapshot_transfer.go", "f.failedSequence = f.transfer.Sequence"),
	},
	{
		"c8_stalling_source_asked_again", "TestC8SourceThatSendsOtherBytesIsNotAskedAgain", "liveness at",
		skipStatement(catchUpPackage+"/snapshot_transfer.go", "f.failSource(open.member, open.waitStartTime)"),
	},
	{
		"o1_padding_not_charged", "TestO1WindowBoundsBytesOfPaddedBlocks", "O1 violated",
		insertBefore("internal/protocol/operation/cost.go",
			"return max(blockOverheadCost+b.requestCost, len(b.Encoded))",
			"if isMutated { return blockOverheadCost + b.requestCost }; "),
	},
	{
		"k6_confirmation_by_f_plus_1", "TestR7LiarsOfLargerListSelectNoForgedList", "Not equal",
		insertBefore("internal/protocol/membership/member_list.go",
			"return l.GetSize() - l.GetQuorumSize() + 1",
			"if isMutated { return l.GetFaultCount() + 1 }; "),
	},
}
