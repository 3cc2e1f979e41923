package verification

// requestPathMutations are defects of the client, the front end and the frames between them.
var requestPathMutations = []mutation{
	{
		name:      "read_accepted_on_q_minus_1",
		edits:     []edit{{"internal/protocol/quorum/read.go", "quorumSize, reason := t.memberList.GetQuorumSize()", "quorumSize, reason := t.memberList.GetQuorumSize()-1"}},
		detectors: []detector{{simulatorPackage, "TestR3OneAnswerFewerThanQuorumDecidesNothing", "linearizability at .*P2 violated"}},
	},
	{
		name:      "only_first_data_key_checked",
		edits:     []edit{{"client/key_check.go", "c.addAnswer(indexes[position], answer)", "c.addAnswer(indexes[position], append(answers, answer)[0])"}},
		detectors: []detector{{"client", "TestS4TransactionChecksEachKeyInOneFrame", "S4 violated"}},
	},
	{
		name:      "result_digest_unchecked",
		edits:     []edit{{"internal/protocol/quorum/read_answer.go", "operation.ComputeResultDigest(result) != statement.GetResultDigest()", "operation.ComputeResultDigest(result) == (wire.Digest{})"}},
		detectors: []detector{{simulatorPackage, "TestR3ResultMustMatchDigestOfQuorum", "linearizability at .*R3 violated"}},
	},
	{
		name:      "direct_answer_under_any_key",
		edits:     []edit{{"internal/core/clientcore/read_frame.go", "return keys.hasKey(epoch, int(answer.Member), h.now)", "return true || keys.hasKey(epoch, int(answer.Member), h.now)"}},
		detectors: []detector{{simulatorPackage, "TestR3DirectAnswerNeedsBindingWithActiveKey", "linearizability at .*R3 violated"}},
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
		name:      "epoch_of_earlier_member_list",
		edits:     []edit{{"internal/protocol/membership/epoch.go", " || !bytes.Equal(message.MemberListDigest, members.Digest[:])", ""}},
		detectors: []detector{{simulatorPackage, "TestR3AnswerInEpochOfEarlierMemberListDoesNotCount", "retired_key at .*R3 violated"}},
	},
	{
		name:      "answer_below_floor",
		edits:     []edit{{"internal/core/frontend/frame.go", "j.epoch = serving.Epoch", "if j.epoch = serving.Epoch; j.frame.MinSequence > 0 {\nsequence = j.frame.MinSequence\n}"}},
		detectors: []detector{{"internal/core/frontend", "TestR5FrameCannotAskForEarlierState", "R5 violated"}},
	},
	{
		name:      "floor_shared_with_other_reads",
		edits:     []edit{{"internal/core/frontend/frame.go", " && j.readsDigest == record.readsDigest", ""}},
		detectors: []detector{{simulatorPackage, "TestR5RevokedReaderCannotReuseFloorOfEarlierFrame", "R5 violated: other reads"}},
	},
	{
		name:      "frame_used_without_limit",
		edits:     []edit{{"internal/core/frontend/frame.go", "hasUse = record.useCount < wire.MaxFrameUseCount &&", "hasUse ="}},
		detectors: []detector{{simulatorPackage, "TestR5RevokedReaderCannotReuseFloorOfEarlierFrame", "R5 violated: a frame has no limit"}},
	},
	{
		name:      "record_tag_unchecked",
		edits:     []edit{{"internal/protocol/channel/record.go", "encoded[len(covered):], covered); err != nil", "encoded[len(covered):], covered); err != nil && false"}},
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
		name:      "write_reply_under_any_key",
		edits:     []edit{{"internal/protocol/quorum/write.go", "if !statement.isVerified {", "if false {"}},
		detectors: []detector{{simulatorPackage, "TestW3ReplyNeedsSignatureOfActiveKey", "retired_key at .*W3 violated"}},
	},
	{
		name:      "receipt_of_q_minus_1",
		edits:     []edit{{"internal/protocol/quorum/write.go", "matchCount < w.memberList.GetQuorumSize()", "matchCount < w.memberList.GetQuorumSize()-1"}},
		detectors: []detector{{simulatorPackage, "TestW3ReplyNeedsSignatureOfActiveKey", "retired_key at .*the receipt of"}},
	},
	{
		name: "session_without_its_key",
		edits: []edit{{"internal/protocol/channel/session.go",
			"!verifier.Verify(identity.PublicKey, endorsement, message.Signature) ||", "endorsement == nil ||"}},
		detectors: []detector{{simulatorPackage, "TestR1SessionNeedsPrivateKeyOfItsCertificate", "R1 violated"}},
	},
	{
		name:      "delegation_unchecked",
		edits:     []edit{{"internal/protocol/operation/write_frame.go", "entries = append(entries, delegation)", ""}},
		detectors: []detector{{simulatorPackage, "TestW1FrameNeedsDelegationOfEachSigner", "no client signed.*W1 violated"}},
	},
	{
		name:      "host_signature_unchecked",
		edits:     []edit{{"internal/protocol/operation/write_frame.go", "entries = append(entries, signature.Entry{PublicKey: message.HostKey, Message: signedBytes, Signature: message.Signature})", ""}},
		detectors: []detector{{simulatorPackage, "TestW1FrameNeedsSignatureOfItsHost", "no client signed.*W1 violated"}},
	},
	{
		name:  "only_first_write_admitted",
		edits: []edit{{"internal/state/admission.go", "range request.Writes {", "range request.Writes[:1] {"}},
		detectors: []detector{
			{simulatorPackage, "TestW1EachWriteOfFrameIsAdmitted", "W1 violated"},
			{simulatorPackage, "TestW1FrameHoldsWritesOfOneCompany", "V5 violated"},
		},
	},
	{
		name:      "false_accusation",
		edits:     []edit{{"internal/protocol/quorum/outvoted.go", "min(earlierCount, laterCount) > t.memberList.GetFaultCount()", "max(earlierCount, laterCount) > t.memberList.GetFaultCount()"}},
		detectors: []detector{{simulatorPackage, "TestFixedSeeds", "false_accusation at"}},
	},
	{
		name:      "no_window",
		edits:     []edit{{"internal/core/clientcore/lane.go", " && h.canSendFrame(current)", ""}},
		detectors: []detector{{simulatorPackage, "TestOverloadEndsWithSurge", "the messages in flight grew"}},
	},
}
