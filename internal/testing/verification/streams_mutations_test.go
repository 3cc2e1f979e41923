//go:build streams

package verification

// selectedPathMutations are defects of what only streams use.
var selectedPathMutations = []mutation{
	{
		name: "read_accepted_on_f_plus_1",
		edits: []edit{
			{
				"internal/protocol/quorum/read.go",
				"quorumSize, reason := t.memberList.GetQuorumSize()",
				"quorumSize, reason := t.memberList.GetFaultCount()+1",
			},
		},
		detectors: []detector{{simulatorPackage, "TestStaleMinorityCannotAnswerRead", "linearizability at .*P2 violated"}},
	},
	{
		name: "not_found_without_last_change",
		edits: []edit{
			{
				"internal/protocol/quorum/read.go",
				"*t.getStatement(first) == *t.getStatement(second)",
				"t.getStatement(first).GetResultDigest() == t.getStatement(second).GetResultDigest()",
			},
		},
		detectors: []detector{
			{quorumPackage, "TestR4NotYetCreatedDoesNotMatchDeleted", "R4 violated"},
			{
				simulatorPackage,
				"TestR4AbsenceBeforeCreationDoesNotMatchAbsenceAfterDeletion",
				"linearizability at .*R4 violated",
			},
		},
	},
	{
		name: "read_accepted_on_q_minus_1",
		edits: []edit{
			{
				"internal/protocol/quorum/read.go",
				"quorumSize, reason := t.memberList.GetQuorumSize()",
				"quorumSize, reason := t.memberList.GetQuorumSize()-1",
			},
		},
		detectors: []detector{
			{simulatorPackage, "TestR3OneAnswerFewerThanQuorumDecidesNothing", "linearizability at .*P2 violated"},
		},
	},
	{
		name: "result_digest_unchecked",
		edits: []edit{
			{
				"internal/protocol/quorum/read_answer.go",
				"operation.ComputeResultDigest(result) != statement.GetResultDigest()",
				"operation.ComputeResultDigest(result) == (wire.Digest{})",
			},
		},
		detectors: []detector{{simulatorPackage, "TestR3ResultMustMatchDigestOfQuorum", "linearizability at .*R3 violated"}},
	},
	{
		name: "direct_answer_under_any_key",
		edits: []edit{
			{
				"internal/core/clientcore/read_frame.go",
				"return keys.hasKey(epoch, int(answer.Member), h.now)",
				"return true || keys.hasKey(epoch, int(answer.Member), h.now)",
			},
		},
		detectors: []detector{
			{simulatorPackage, "TestR3DirectAnswerNeedsBindingWithActiveKey", "linearizability at .*R3 violated"},
		},
	},
	{
		name: "answer_under_expired_binding",
		edits: []edit{
			{"internal/core/clientcore/read_frame.go", "!keys.hasAnyKey(h.now)", "false"},
			{"internal/core/clientcore/bound_keys.go", "now.UnixNano() <= b[index].notAfterNs && ", ""},
		},
		detectors: []detector{{simulatorPackage, "TestK3AnswerNeedsUnexpiredBinding", "linearizability at .*K3 violated"}},
	},
	{
		name: "answer_below_floor",
		edits: []edit{
			{
				"internal/core/frontend/frame.go",
				"j.epoch = serving.Epoch",
				"if j.epoch = serving.Epoch; j.frame.MinSequence > 0 {\nsequence = j.frame.MinSequence\n}",
			},
		},
		detectors: []detector{{"internal/core/frontend", "TestR5FrameCannotAskForEarlierState", "R5 violated"}},
	},
	{
		name:  "floor_shared_with_other_reads",
		edits: []edit{{"internal/core/frontend/frame.go", " && j.readsDigest == record.readsDigest", ""}},
		detectors: []detector{
			{simulatorPackage, "TestR5RevokedReaderCannotReuseFloorOfEarlierFrame", "R5 violated: other reads"},
		},
	},
	{
		name: "frame_used_without_limit",
		edits: []edit{
			{"internal/core/frontend/frame.go", "hasUse = record.useCount < wire.MaxFrameUseCount &&", "hasUse ="},
		},
		detectors: []detector{
			{simulatorPackage, "TestR5RevokedReaderCannotReuseFloorOfEarlierFrame", "R5 violated: a frame has no limit"},
		},
	},
	{
		name: "record_tag_unchecked",
		edits: []edit{
			{
				"internal/protocol/channel/record.go",
				"encoded[len(covered):], covered); err != nil",
				"encoded[len(covered):], covered); err != nil && false",
			},
		},
		detectors: []detector{{simulatorPackage, "TestG2GatewayCannotChangeAnswers", "linearizability at .*G2 violated"}},
	},
	{
		name:      "frames_outlive_member_list",
		edits:     []edit{{"internal/core/clientcore/members.go", "h.dissolveWriteFrame(frame)", "_ = frame"}},
		detectors: []detector{{simulatorPackage, "TestR7RequestsStartAgainUnderNewMemberList", "R7 violated"}},
	},
	{
		name:      "write_reply_under_expired_binding",
		edits:     []edit{{"internal/core/clientcore/write.go", "!l.conn.boundKeys.hasAnyKey(h.now)", "false"}},
		detectors: []detector{{simulatorPackage, "TestK3WriteReplyNeedsUnexpiredBinding", "fork at .*K3 violated"}},
	},
	{
		name: "false_accusation",
		edits: []edit{
			{
				"internal/protocol/quorum/outvoted.go",
				"min(earlierCount, laterCount) > t.memberList.GetFaultCount()",
				"max(earlierCount, laterCount) > t.memberList.GetFaultCount()",
			},
		},
		detectors: []detector{{simulatorPackage, "TestFixedSeeds", "false_accusation at"}},
	},
	{
		name:      "no_window",
		edits:     []edit{{"internal/core/clientcore/lane.go", " && h.canSendFrame(current)", ""}},
		detectors: []detector{{simulatorPackage, "TestOverloadEndsWithSurge", "the messages in flight grew"}},
	},
	{
		name: "session_without_its_key",
		edits: []edit{{"internal/protocol/channel/session.go",
			"!verifier.Verify(identity.PublicKey, endorsement, message.Signature) ||", "endorsement == nil ||"}},
		detectors: []detector{{simulatorPackage, "TestR1SessionNeedsPrivateKeyOfItsCertificate", "R1 violated"}},
	},
}
