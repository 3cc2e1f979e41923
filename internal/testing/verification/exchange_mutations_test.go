package verification

// hostMutations are defects of a host's verification, and of the statements that it verifies.
var hostMutations = []mutation{
	{
		name: "not_found_without_last_change",
		edits: []edit{{exchangePackage + "/statement.go",
			"c.Index), c.LastChange)",
			"c.Index), 0)"}},
		detectors: []detector{
			{
				simulatorPackage,
				"TestR4AbsenceBeforeCreationDoesNotMatchAbsenceAfterDeletion",
				"linearizability at .*R4 violated",
			},
		},
	},
	{
		name: "read_accepted_on_f_plus_1",
		edits: []edit{{hostPackage + "/request.go",
			"= uint32(h.members.GetQuorumSize()), b.probe",
			"= uint32(h.members.GetFaultCount()+1), b.probe"},
			{hostPackage + "/decision.go", "\n\tif !h.hasQuorum(counted) {",
				"\n\tif counted.GetCount() <= h.members.GetFaultCount() {"}},
		detectors: []detector{{simulatorPackage, "TestStaleMinorityCannotAnswerRead", "linearizability at .*P2 violated"}},
	},
	{
		name: "direct_answer_under_any_key",
		edits: []edit{{hostPackage + "/binding.go",
			"epoch.IsVotingKey(member, bound.key)",
			"true"}},
		detectors: []detector{
			{simulatorPackage, "TestR3DirectAnswerNeedsBindingWithActiveKey", "linearizability at .*R3 violated"},
		},
	},
	{
		name: "answer_under_expired_binding",
		edits: []edit{{hostPackage + "/binding.go",
			"now.UnixNano() <= k.notAfterNs",
			"true"}},
		detectors: []detector{{simulatorPackage, "TestK3AnswerNeedsUnexpiredBinding", "linearizability at .*K3 violated"}},
	},
	{
		name: "write_reply_under_expired_binding",
		edits: []edit{{hostPackage + "/binding.go",
			"now.UnixNano() <= k.notAfterNs",
			"true"}},
		detectors: []detector{{simulatorPackage, "TestK3WriteReplyNeedsUnexpiredBinding", "fork at .*K3 violated"}},
	},
	{
		name: "false_accusation",
		edits: []edit{{hostPackage + "/probe.go",
			"statement.lastChange != tally.confirmed.lastChange && !isDisproved",
			"false"}},
		detectors: []detector{{simulatorPackage, "TestFixedSeeds", "false_accusation at"}},
	},
	{
		name:      "session_without_its_key",
		edits:     []edit{{responderPackage + "/proofs.go", "FindInvalid(entries)", "FindInvalid(entries[:0])"}},
		detectors: []detector{{simulatorPackage, "TestR1SessionNeedsPrivateKeyOfItsCertificate", "unauthorized at"}},
	},
}
