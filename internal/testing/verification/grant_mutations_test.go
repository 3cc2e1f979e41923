package verification

const restoreTestName = "TestC5RestoreKeepsWithdrawalsAndReusesNoVersion"

// grantMutations are defects of scopes, of the expiry of grants and of restores.
var grantMutations = []mutation{
	{
		name:      "outer_withdrawal_ignored",
		edits:     []edit{{"internal/state/scope_chain.go", "c.sumOuterStaleness() != record.OuterStalenessSum", "false"}},
		detectors: []detector{{simulatorPackage, "TestS6GrantsBesideWritersRevocationsAndFaults", "can decrypt"}},
	},
	{
		name:      "expiry_keeps_data_key",
		edits:     []edit{{"internal/state/grant_expiry.go", "markDataKeysStale(record)", ""}},
		detectors: []detector{{simulatorPackage, "TestS6GrantsBesideWritersRevocationsAndFaults", "can decrypt"}},
	},
	{
		name: "restore_reuses_versions",
		edits: []edit{
			{"internal/state/key_operations.go", "record.BaseVersion, e.versionFloor) + 1", "record.BaseVersion) + 1"},
		},
		detectors: []detector{{simulatorPackage, restoreTestName, "reused_version"}},
	},
	{
		name: "any_approver_clears_withdrawal",
		edits: []edit{
			{"internal/protocol/restore/merge.go", "slices.Contains(c.clearers, owner)", "len(c.clearers) > 0"},
		},
		// The mutant clears revocations and removals of grants alike, and either can show first.
		detectors: []detector{{simulatorPackage, restoreTestName, "restored_access at .*CODE_OK .*expects_access=false"}},
	},
	{
		name: "held_revocation_ignored",
		edits: []edit{
			{"internal/state/restore_admission.go", " || r.isHeld(trust, identity)", ""},
		},
		detectors: []detector{{simulatorPackage, restoreTestName, "expects_access=false is_revoked=true"}},
	},
}
