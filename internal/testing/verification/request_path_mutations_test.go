package verification

// requestPathMutations are defects of sessions, writes and watches.
var requestPathMutations = []mutation{
	{
		name:      "only_first_data_key_checked",
		edits:     []edit{{"client/key_check.go", "c.addAnswer(indexes[position], answer)", "c.addAnswer(indexes[position], append(answers, answer)[0])"}},
		detectors: []detector{{"client", "TestS4TransactionChecksEachKeyInOneFrame", "S4 violated"}},
	},
	{
		name:      "epoch_of_earlier_member_list",
		edits:     []edit{{"internal/protocol/membership/epoch.go", " || !bytes.Equal(message.MemberListDigest, members.Digest[:])", ""}},
		detectors: []detector{{simulatorPackage, "TestR3AnswerInEpochOfEarlierMemberListDoesNotCount", "retired_key at .*R3 violated"}},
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
}
