package verification

const (
	hostPackage      = "internal/core/host"
	assemblerPackage = "internal/core/assembler"
	exchangePackage  = "internal/protocol/exchange"
	evaluatorFile    = "internal/core/evaluation/evaluator.go"

	// anyAssertion matches the output of a test that has one subject, so that any of its assertions shows the violation.
	anyAssertion = `_test\.go:\d+: `
)

// exchangeGuards are those of the request path, beside responderMutations.
var exchangeGuards = []guard{
	{
		"q1_numbers_restart_at_failover", "TestQ1HostRepeatsNoRequestNumberAtAnyGateway", "Q1 violated",
		insertAfter(hostPackage+"/gateway.go", "h.counters.GatewayChangeCount++",
			"\nif isMutated { h.requestCounts = [2]uint64{} }"),
	},
	{
		"d1_reports_unbounded", "TestD1GatewayCausesAtMostOneFetchPerOpenRead", anyAssertion,
		skipStatement(hostPackage+"/missing_key.go", "o.read.keyFetcher = nil"),
	},
	{
		"q1_tag_is_another_function", "TestTagIsKeyedBLAKE3", anyAssertion,
		insertBefore(exchangePackage+"/key.go", "output := guts.CompressNode(node)", "if isMutated { node.Counter++ }\n"),
	},
	{
		"q1_one_replay_window", "TestReplayWindowsMatchModel", anyAssertion,
		insertAfter(exchangePackage+"/replay_window.go", "&w[number%2], number/2", "\nif isMutated { window = &w[0] }"),
	},
	{
		"q1_renewal_keeps_session_number", "TestQ1RenewalTakesANewSessionNumber", anyAssertion,
		insertAfter(hostPackage+"/session.go", "session.credential = next",
			"\nif isMutated && next.number != 0 { return trustDomain }"),
	},
	{
		"q2_claim_without_request", "TestQ2GatewayCannotAnswerWithAnEarlierDecision", "linearizability at",
		insertBefore(exchangePackage+"/statement.go", "return wire.ComputeDigest(statementDomain, encoded)",
			"if isMutated { clear(encoded[:len(c.RequestDigest)]) }\n"),
	},
	{
		"q2_notice_without_number", "TestNoticeDigestCoversNumberAndDiffersFromARequests", anyAssertion,
		skipStatement(exchangePackage+"/key.go", "binary.BigEndian.PutUint64(encodedNumber[:], number)"),
	},
	{
		"q2_statement_tag_unchecked", "TestQ2AlteredDecisionDoesNotCount", anyAssertion,
		forceFalse(hostPackage+"/decision.go", "!c.key.VerifyTag(&digest, tag)"),
	},
	{
		"q2_read_accepted_on_q_minus_1", "TestQ2OneStatementFewerThanQuorumDecidesNothing",
		"linearizability at .*P2 violated",
		replaceText(hostPackage+"/decision.go", "\n\tif !h.hasQuorum(counted) {",
			"\n\tif !h.hasQuorum(counted) && !(isMutated && counted.GetCount() == h.members.GetQuorumSize()-1) {"),
	},
	{
		"p2_reads_share_a_decision", "TestP2ReadDoesNotShareTheAnswerOfAnEarlierRequest", "linearizability at",
		insertBefore(hostPackage+"/decision.go", "hadProgress := b.hasProgress", `for _, other := range h.batches {
			for _, o := range other.operations {
				if isMutated && other != b && o != nil && o.read != nil && b.operations[slot] != nil &&
					o.read.Message.Query.EqualVT(b.operations[slot].read.Message.Query) {
					h.completeRead(o.read, decision, epoch)
				}
			}
		}
		`),
	},
	{
		"q2_invalid_tag_avoids_nobody", "TestQ2MembersWithMatchingStatementsAndInvalidTagsDelayOneRequest",
		"Q2 violated|liveness at",
		skipStatement(hostPackage+"/request.go",
			"e.request.AvoidedMembers = uint64(r.connection.gateway.getAvoidedMembers(h.now))"),
	},
	{
		"q2_source_unchecked", "TestFaultySourceCostsOneNearRoundAndIsReplaced", anyAssertion,
		forceFalse(assemblerPackage+"/answer.go", "r.computeFingerprint(result.index, header) != group.fingerprint"),
	},
	{
		"q2_invalid_tag_unanswered", "TestQ1ReplaysAndForgeriesCostAndChangeNothing", anyAssertion,
		skipStatement(responderPackage+"/request.go", "l.rejectRow(r, wire.Rejection_REJECTION_INVALID_TAG)"),
	},
	{
		"q2_refused_read_refuses_request", "TestOneRefusedReadBlocksNoOther", anyAssertion,
		insertAfter(responderPackage+"/reads.go", "reason := service.FindRefusalReason(err)",
			"\nif isMutated { p.usedBytes = wire.FullAnswerBytes }"),
	},
	{
		"r5_minimum_of_host_ignored", "TestR5HeldReadIsWokenByItsBlockAndAnsweredAsOfIt", anyAssertion,
		insertBefore(responderPackage+"/reads.go", "p.sequence = max(p.floor, r.content.MinSequence",
			"if isMutated { r.content.MinSequence = 0 }\n"),
	},
	{
		"r5_rounds_charged_to_host", "TestR5LaterRoundsAreChargedToLinkAndCarryNoRefusal", anyAssertion,
		forceFalse(responderPackage+"/reads.go", "r.row.IsLaterRound").addContext("case ", ":\n\t\treturn &rates"),
	},
	{
		"r5_revoked_reader_keeps_floor", "TestR5RevokedReaderCannotUseFloorOfEarlierRequest", anyAssertion,
		forceFalse(evaluatorFile, "answer.ExecutedSequence > request.Sequence"),
	},
	{
		"r5_only_highest_floor_asked", "TestFutureFloorsDelayNoRead", anyAssertion,
		replaceText(assemblerPackage+"/alignment.go", "target.differing == 0",
			"target.differing == 0 || (isMutated && position < len(targets)-1)"),
	},
	{
		"q3_signature_without_tag", "TestQ3GatewayCannotAssembleAReceiptFromRetiredKeys", "fork at",
		insertAfter(hostPackage+"/decision.go", "\tstating := quorum.MemberSet(decision.Members)\n",
			"if isMutated { counted = stating }\n"),
	},
	{
		"q5_digest_before_its_change", "TestCachedReadsMatchUncachedOnRandomLog", anyAssertion,
		forceFalse("internal/state/digest_cache.go", "sequence < slot.changeSequence"),
	},
	{
		"q5_digest_outlives_its_key", "TestCachedReadsMatchUncachedOnRandomLog", anyAssertion,
		forceFalse("internal/state/digest_cache.go", "slot.key == changed"),
	},
	{
		"q5_blob_digest_outlives_its_record", "TestDigestOfBlobFollowsEveryChangeOfItsKey", anyAssertion,
		forceFalse("internal/state/key_summary.go", "summary.changeSequence != record.ChangeSequence"),
	},
	{
		"q5_access_outlives_its_grants", "TestCachedNamespaceMatchesEachStateInAnyOrderOfReads", anyAssertion,
		forceTrue("internal/state/access_cache.go", "writeSequence < min(entry.nextSequence, r.nextSequence)"),
	},
	{
		"q5_session_outlives_certificate", "TestSessionExpiresWithItsCertificate", anyAssertion,
		forceTrue(evaluatorFile, "!now.After(reader.Identity.NotAfter)"),
	},
	{
		"k3_binding_of_channel_never_expires", "TestK3BindingExpiresAtEachAnswer", anyAssertion,
		forceTrue(hostPackage+"/binding.go", "now.UnixNano() <= k.notAfterNs"),
	},
	{
		"r3_statement_under_any_key", "TestR3AnswerNeedsBindingToTheVotingKey", anyAssertion,
		forceTrue(hostPackage+"/binding.go", "epoch.IsVotingKey(member, bound.key)"),
	},
	{
		"r8_refusal_without_binding", "TestR8RefusalsOnUnboundChannelsFailNothing", anyAssertion,
		forceFalse(hostPackage+"/notice.go", "reason.NeedsBinding() && !state.channel.isBound(h.now)"),
	},
	{
		"k3_load_without_binding", "TestF1LoadOnAnUnboundChannelDoesNotCount", "K3 violated",
		forceTrue(hostPackage+"/notice.go", "h.channels.members[member].channel.isBound(h.now)"),
	},
	{
		"r6_withheld_hints_ignored", "TestIdleHostLeavesGatewayThatWithholdsHintsOrIsSilent", anyAssertion,
		skipStatement(hostPackage+"/notice.go", "connection.withheldMembers.Add(member)"),
	},
	{
		"r7_batches_outlive_member_list", "TestR7RequestsStartAgainUnderAConfirmedMemberList", anyAssertion,
		insertAfter(hostPackage+"/binding.go", "adoptMembers(members *membership.MemberList) {",
			"\nif isMutated { h.setMembers(members); h.effects.AdoptedMembers = members; return }"),
	},
	{
		"long_refusal_retained", "TestLongRefusalIsNotRetained", anyAssertion,
		insertBefore(hostPackage+"/notice.go", "refusal = &wire.Refusal{Reason: limitReason",
			"if isMutated { detail = refusal.Detail }\n"),
	},
	{
		"l3_delayed_reads_unmarked", "TestL3GatewaysThatHoldRequestsCannotExhaustTheRateQuota", "L3 violated",
		forceFalse(hostPackage+"/lane.go", "h.now.Sub(first.startTime) > delayedReadAge"),
	},
	{
		"f6_no_throttle", "TestF6LastingExcessIsRefusedAtOnceAndUnsent", anyAssertion,
		forceFalse(hostPackage+"/backlog.go", "h.now.Before(current.load.throttleEndTime)"),
	},
	{
		"f6_excess_is_deferred", "TestF6LastingExcessIsRefusedAtOnceAndUnsent", anyAssertion,
		forceFalse(hostPackage+"/backlog.go", "!current.hasWrites()"),
	},
	{
		"f6_exempt_reads_throttled", "TestF6ExemptReadsAreNeverRefused", anyAssertion,
		forceFalse(hostPackage+"/backlog.go", "!o.isRefusable"),
	},
	{
		"f6_overload_outlives_idle_period", "TestF6FixedNumberOfCallersIsNotRefused", anyAssertion,
		forceFalse(hostPackage+"/backlog.go", "interval > maxSampleInterval+2*min(duration, l.lastDuration)"),
	},
	{
		"f6_late_key_checks_compete", "TestF6FailedKeyChecksWaitForTheEndOfTheOverload", anyAssertion,
		forceTrue(hostPackage+"/lane.go", "current.kind != keyChecks"),
	},
	{
		"f1_standby_never_released", "TestF1StandbyThatFailedInAnOverloadReturnsSoonAfterIt", anyAssertion,
		forceFalse(hostPackage+"/gateway.go", "!standby.hasFailedAlone"),
	},
	{
		"f1_standby_always_released", "TestF1StandbyThatFailedAloneKeepsItsPenalty", anyAssertion,
		forceTrue(hostPackage+"/gateway.go", "!standby.hasFailedAlone"),
	},
	{
		"f1_write_without_probe", "TestF1HungGatewayDelaysAWriteLessThanItsTimeout", anyAssertion,
		forceFalse(hostPackage+"/batch.go", "h.isGatewayHung(b)"),
	},
	{
		"f1_slow_link_ignored", "TestF1WritesGetMoreTimeFromAFailedCopyUntilOneIsInTime", anyAssertion,
		forceFalse(hostPackage+"/batch.go", "b.lane.hasSlowLink"),
	},
	{
		"f3_key_checks_hide_writes", "TestF3ExcessOfPutsIsShedAtTheirKeyChecks", anyAssertion,
		forceFalse(assemblerPackage+"/window.go", "w.minWriteDelay != never"),
	},
	{
		"f3_write_shed_twice", "TestF3OnlyAWriteAfterARecentKeyCheckSkipsTheQueue", anyAssertion,
		forceFalse(assemblerPackage+"/admission.go", "r.followsKeyCheck()"),
	},
	{
		"f3_fetches_wait_for_writes", "TestF3ExcessOfPutsIsShedAtTheirKeyChecks", anyAssertion,
		forceFalse(assemblerPackage+"/request.go", "header.FetchesKeys"),
	},
	{
		"f3_write_latency_fixed", "TestF3SlowerConsensusStopsCountingAsAQueue", anyAssertion,
		forceFalse(assemblerPackage+"/window.go", "float64(w.openCost-cost) <= 2*w.minSize"),
	},
	{
		"f3_link_queue_unbounded", "TestF3WriteWaitsBehindUnsentDataUnlessThatIsBulk", anyAssertion,
		forceTrue(assemblerPackage+"/admission.go", "l.hasTimeForWrite(r.class)"),
	},
	{
		"f3_key_checks_compete", "TestF3RepetitionsAndBulkRequestsGetOnlyTheSpareCapacity", anyAssertion,
		forceFalse(assemblerPackage+"/request.go", "r.isRepetition && r.class == smallWrites"),
	},
	{
		"f3_long_wait_in_overload", "TestF3RequestsWaitOnlyBrieflyAfterARefusal", anyAssertion,
		forceTrue(assemblerPackage+"/admission.go", "g.now >= queue.calmTime"),
	},
	{
		"f1_no_sample", "TestF1SampleExposesGatewayThatAnswersJustInTime", anyAssertion,
		forceFalse(hostPackage+"/race.go", "g.unsampledCount >= sampleInterval"),
	},
	{
		"f1_timeout_unbounded", "TestF1TimeoutHasAnUpperBound", anyAssertion,
		insertBefore(hostPackage+"/batch.go", "return min(max(2*shortest, minTimeout), maxTimeout)",
			"if isMutated { return max(2*shortest, minTimeout) }\n"),
	},
	{
		"f1_any_decision_stops_timers", "TestF1GatewaysThatServeReadsCannotStopARevocation", "F1 violated",
		replaceText(hostPackage+"/batch.go", "b.state == batchSent && h.isDue(b.deadline)",
			"b.state == batchSent && h.isDue(b.deadline) && !(isMutated && h.decisionTime.After(b.startTime))"),
	},
	{
		"f1_delay_of_members_moves_host", "TestF1OnlyDelayOfCorrectMembersExcusesAGatewayAndNotForLong", anyAssertion,
		forceTrue(hostPackage+"/race.go", "h.hasCorrectMajority(unloaded)"),
	},
	{
		"f1_end_of_request_stops_timer", "TestF1ByzantineGatewayDelaysOnlyItsOpenRequests", anyAssertion,
		insertAfter(hostPackage+"/race.go", "sendCopyIfDue(b *batch) (lacksBudget bool) {",
			"\nif isMutated && b.original.isEnded { return false }"),
	},
	{
		"f1_partial_answers_stop_timer", "TestF1HostBypassesGatewayThatBlocksCorrectMembersBesideByzantineOnes",
		anyAssertion,
		insertBefore(hostPackage+"/race.go", "h.gateways.isStandbyNeeded, h.gateways.isCallOverdue =",
			"if isMutated && b.original.needsResend { return false }\n"),
	},
	{
		"f1_probe_ends_before_its_race", "TestF1ProbesDoNotKeepAHostAtASilentGateway", "F1 violated",
		insertBefore(hostPackage+"/probe.go", "h.advanceBatch(b)", "if isMutated { h.endBatch(b) }\n"),
	},
	{
		"f1_repetition_fails_without_copy", "TestF1GatewayThatEndsEveryRequestCannotHaveTheBudgetSpentOnItself",
		"F1 violated",
		forceFalse(hostPackage+"/batch.go", "b.isRepetition && b.lacksCopyBudget"),
	},
	{
		"f1_rejected_copy_fails", "TestF1MembersWithInvalidTagsCannotSpoilTheCopyAtEveryStandby", "F1 violated",
		forceFalse(hostPackage+"/race.go", "spare.needsResend && !spare.isEnded"),
	},
	{
		"f3_credit_of_any_member", "TestF3MembersWithoutAPartInQuorumsGiveNoCredit", "F3 violated",
		forceTrue(assemblerPackage+"/ranking.go", "latestAgreementTime-health.agreementTime <= creditPeriod"),
	},
	{
		"f3_write_needs_room", "TestF3AdmittedWriteGoesToMembersWithoutRoom", "F3 violated",
		forceTrue(assemblerPackage+"/rounds.go", "r.isSkippable").addContext("(", " && l.windows"),
	},
	{
		"f3_later_round_needs_room", "TestF3LaterRoundsNeedNoRoom", anyAssertion,
		insertBefore(assemblerPackage+"/rounds.go", "g.scratch.row = wire.RequestRow{IsLaterRound: true",
			"if isMutated && !g.links[member].windows[r.class].hasRoom() { return }\n"),
	},
	{
		"f3_account_from_one_member", "TestAccountNeedsThreeEqualReports", anyAssertion,
		forceTrue(assemblerPackage+"/answer.go", "reportCount > r.gateway.config.GetMembers().GetFaultCount()"),
	},
	{
		"f3_repetitions_compete", "TestF3RepetitionsAndBulkRequestsGetOnlyTheSpareCapacity", "F3 violated",
		forceTrue(assemblerPackage+"/admission.go", "r.hasSpareCapacity()"),
	},
	{
		"f5_bulk_work_is_refused", "TestFleetStartsAndRepairsItsWatches", "F[35] violated",
		forceTrue(assemblerPackage+"/waiting.go", "!hasSpace"),
	},
	{
		"f5_queue_excuses_for_good", "TestF5HostLeavesAGatewayThatStarvesOnlyItsFirstReads", "F5 violated",
		insertAfter(hostPackage+"/waiting.go", "func (h *Host) isQueueExcused(b *batch) bool {",
			"\nif isMutated { return true }"),
	},
	{
		"f5_report_extends_no_timer", "TestF5QueuedBulkReadCostsNoCopyRepetitionOrDial", anyAssertion,
		forceFalse(hostPackage+"/waiting.go", "r == &b.original && connection == h.gateways.current"),
	},
}
