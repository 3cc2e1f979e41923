package verification

// orderingGuards are those of the consensus core.
var orderingGuards = []guard{
	{
		"k6_relayed_vote_counted", "TestRelayedVoteIsRejectedUnderK6", "Should be true",
		forceFalse(consensusPackage+"/prepare.go", "int(vote.GetMember()) != member"),
	},
	{
		"o3_block_differs_from_ballot", "TestCertificateOfOneBlockDoesNotCoverAnother", "O3 violated",
		forceFalse(consensusPackage+"/prepare.go", "!isBallotForProposal(ballot, message)"),
	},
	{
		"o4_prepare_of_other_view", "TestO4PreparesOfEarlierViewGetNoCommit", "O4 violated",
		forceFalse(consensusPackage+"/prepare.go", "vote.Ballot.View != c.voting.view"),
	},
	{
		"o2_second_prepare", "TestO2NoSecondPrepareAfterCommitMovesAnchorOffLosingBranch", "conflicting_votes at",
		forceFalse(consensusPackage+"/prepare.go", "block.Sequence <= c.voting.highestSequence"),
	},
	{
		"o2_anchor_from_other_view", "TestO2CommitOfEarlierViewDoesNotReplaceTip", "O2 violated",
		forceTrue(consensusPackage+"/prepare.go", "commit.View == c.voting.view"),
	},
	{
		"o2_prepare_after_barrier", "TestO2TipAfterExecutedBarrierGetsNoVote", "O2 violated",
		forceTrue(consensusPackage+"/prepare.go", "!c.hasEnded || len(window) == 0"),
	},
	{
		"o3_child_of_uncommitted_command", "TestO3BlockWithCommandsGetsNoChildBeforeItsExecution", "O3 violated",
		forceTrue(consensusPackage+"/prepare.go", "!window[len(window)-1].HasMembershipCommands()"),
	},
	{
		"o3_child_of_unexecuted_command", "TestM2ReplicaVotesOnlyForBarrierUntilQuorumHasExecutedIt", "O2 violated",
		forceTrue(consensusPackage+"/prepare.go", "c.executedSequence == c.head.Sequence"),
	},
	{
		"o8_time_before_parent", "TestO8PreparesOfOthersExcuseOnlyTheLocalClock", "O8 violated",
		forceFalse(consensusPackage+"/prepare.go", "block.Time < parentTime && !c.isFarAhead(parentTime, block.Time)"),
	},
	{
		"o8_any_block_time", "TestO8TimeGoesBackwardOnlyIfLocalClockIsFarBehindParent", "Not equal",
		forceFalse(consensusPackage+"/prepare.go", "!c.isBlockTimePlausible(block.Time, parentTime)"),
	},
	{
		"o8_time_of_f_members_accepted", "TestO8PreparesOfOthersExcuseOnlyTheLocalClock", "O8 violated",
		insertAfter(consensusPackage+"/prepare.go",
			"isVouched := ",
			"isMutated && c.round.prepares.getCount(tallyKey{view: c.voting.view, block: "+
				"getBlockReference(block)}) > 0 ||\n"),
	},
	{
		"w7_overdue_write_prepared", "TestO8PreparesOfOthersExcuseOnlyTheLocalClock", "O8 violated",
		forceFalse(consensusPackage+"/prepare.go", "c.hasOverdueWrite(block)"),
	},
	{
		"o2_vote_before_sync", "TestO2NoSecondPrepareAfterCommitMovesAnchorOffLosingBranch", "unsynced_vote at",
		insertBefore(consensusPackage+"/prepare.go",
			"c.Outbox.broadcastAfterSync(c.rememberVote(vote, primarySignature))",
			"if isMutated {\nc.Outbox.Broadcast(c.rememberVote(vote, primarySignature))\nreturn\n}\n"),
	},
	{
		"o7_tip_window_charged", "TestO7TipIsFetchedWhateverTheSizeOfItsWindow", "O7 violated",
		skipStatement(consensusPackage+"/prepare.go", "c.blocks.markTipWindow(c.voting.anchor)"),
	},
	{
		"w7_proposal_before_sync", "TestW7BackupsPrepareNoBlockThatThePrimaryCanLose", "unsynced_vote at",
		insertBefore(consensusPackage+"/propose.go",
			"c.Outbox.RunAfterSync(func() { c.sendProposal(encoder) })",
			"if isMutated {\nc.sendProposal(encoder)\nreturn\n}\n"),
	},
	{
		"o4_lock_after_barrier", "TestM2ReplicaVotesOnlyForBarrierUntilQuorumHasExecutedIt", "O2 violated",
		forceFalse(consensusPackage+"/commit.go", "c.hasEnded && len(chain) > 0"),
	},
	{
		"o4_locked_blocks_not_logged", "TestO4LockedBlockIsLoggedWithoutOwnPrepare", "O4 violated",
		skipStatement(consensusPackage+"/commit.go", "c.saveBlocks(chain)"),
	},
	{
		"c1_block_of_other_epoch", "TestBlockOfEndedEpochIsNotCommitted", "does not contain",
		forceFalse(consensusPackage+"/commit.go", "!block.IsExecutableIn(c.epoch.Number)"),
	},
	{
		"c1_range_without_hash_chain", "TestCertificateOfOneBlockDoesNotCoverAnother", "An error is expected",
		forceFalse(consensusPackage+"/commit.go", "!isChild(block, getBlockReference(decision.Blocks[index-1]))"),
	},
	{
		"c1_certificate_of_other_block", "TestCertificateOfOneBlockDoesNotCoverAnother", "An error is expected",
		forceFalse(consensusPackage+"/commit.go",
			"getBallotBlock(decision.Commit.Ballot) != getBlockReference(decision.Blocks[len(decision.Blocks)-1])"),
	},
	{
		"c1_range_beside_head", "TestC1FetchedBlocksMustExtendHead", "C1 violated",
		forceFalse(consensusPackage+"/commit.go", "!isChild(first, c.head.Reference)"),
	},
	{
		"o5_lock_of_other_view", "TestO5DecisionIsReleasedBeforeItsSyncOnlyUnderLockOfItsView", "O5 violated",
		forceTrue(consensusPackage+"/commit.go", "lock.view == commit.Ballot.View"),
	},
	{
		"o5_lock_below_decision", "TestO5DecisionIsReleasedBeforeItsSyncOnlyUnderLockOfItsView", "O5 violated",
		forceTrue(consensusPackage+"/commit.go", "lock.sequence >= last.Sequence"),
	},
	{
		"o5_barrier_not_synced", "TestO5DecisionIsReleasedBeforeItsSyncOnlyUnderLockOfItsView", "O5 violated",
		forceTrue(consensusPackage+"/commit.go", "!last.HasMembershipCommands()"),
	},
	{
		"v2_view_change_before_sync", "TestViewChangeAfterSignerOfLastCommitIsRevoked", "unsynced_vote at",
		insertBefore(consensusPackage+"/view_change.go",
			"c.sendAfterSync(c.getPrimary(), c.round.viewChange)",
			"if isMutated {\nc.Outbox.Send(c.getPrimary(), c.round.viewChange)\n}\n"),
	},
	{
		"v2_lock_unverified", "TestEveryVerifierRejectsRetiredKey", "K5 violated",
		forceFalse(consensusPackage+"/view_change.go", "err != nil").addContext("viewChange.Lock); ", ""),
	},
	{
		"v3_view_change_of_other_view", "TestNewViewWithOldViewChangeIsRejected", "Should be false",
		forceFalse(consensusPackage+"/view_change.go", "ballot.View != newView.View"),
	},
	{
		"v3_tip_below_highest_lock", "TestLockOfLaterViewOutranksHigherSequence", "V3 violated",
		forceFalse(consensusPackage+"/view_change.go",
			"getLockRank(lock) != getClaimedLockRank(viewChange) || !slices.Equal(lock.GetBallot().GetDigest(), "+
				"viewChange.Digest)"),
	},
	{
		"v3_primary_signature_unverified", "TestV3NewViewNeedsEnteredViewAndSignatureOfItsPrimary", "V3 violated",
		forceFalse(consensusPackage+"/view_change.go", "err != nil").addContext("signed); ", ""),
	},
	{
		"v3_second_new_view", "TestProofOfConflictingNewViews", "should have",
		forceFalse(consensusPackage+"/view_change.go", "c.voting.hasTip").addContext("if ", " {"),
	},
	{
		"v3_new_view_of_other_view", "TestV3NewViewNeedsEnteredViewAndSignatureOfItsPrimary", "V3 violated",
		forceFalse(consensusPackage+"/view_change.go", "newView.View != c.voting.view"),
	},
	{
		"o7_same_source_in_each_view", "TestO7EachViewAsksAnotherSourceForLockedBlock", "liveness at",
		skipStatement(consensusPackage+"/block_fetch.go", "c.fetchSource = (entry.awaitedSource + 1) % len(c.peers)"),
	},
	{
		"o7_unasked_member_becomes_source", "TestO7MemberThatWasNotAskedIsNotAskedNext", "O7 violated",
		forceTrue(consensusPackage+"/block_fetch.go",
			"entry != nil && !entry.sendTime.IsZero() && entry.awaitedSource == member"),
	},
	{
		"m2_hand_over_with_q_minus_1", "TestM2ReplicaVotesOnlyForBarrierUntilQuorumHasExecutedIt", "M2 violated",
		insertAfter(consensusPackage+"/epoch_handover.go",
			"executedCount, remainingCount := 0, 0",
			"\nif isMutated {\nexecutedCount, remainingCount = 1, 1\n}"),
	},
	{
		"m2_previous_list_keeps_quorum", "TestM2LargerListStartsOnlyOncePreviousListHasNoQuorum", "M2 violated",
		forceTrue(consensusPackage+"/epoch_handover.go",
			"remainingCount >= c.members.ComputeHandOverSize(nextMembers)"),
	},
	{
		"o4_lock_lost_at_restart", "TestLockSurvivesPowerLossOfAllReplicas", "conflicting_votes at",
		forceFalse(consensusPackage+"/durable_state.go", "durable.Lock != nil"),
	},
	{
		"o2_anchor_lost_at_restart",
		"TestO2NoSecondPrepareAfterCommitMovesAnchorOffLosingBranch", "conflicting_votes at",
		forceFalse(consensusPackage+"/durable_state.go", "durable.Voting.GetAnchor() != nil"),
	},
	{
		"c5_recovering_member_counted", "TestM2StatementsFromWrongDirectoriesEndNoEpoch", "liveness at",
		forceTrue(consensusPackage+"/peers.go", "!status.IsDiskInDoubt"),
	},
	{
		"k3_suspended_member_counted", "TestK3SuspendedMemberGetsNoRequestOrdered", "exactly_once at",
		forceTrue(consensusPackage+"/peers.go", "!c.epoch.IsSuspended(member)"),
	},
}
