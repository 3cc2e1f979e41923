package verification

const restoreTestName = "TestC5RestoreReturnsNoAccessAndReusesNoVersion"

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
		name: "restore_keeps_grants",
		edits: []edit{
			{"internal/state/restore_reset.go", "record.Grants = nil", "_ = record.Grants"},
		},
		detectors: []detector{{simulatorPackage, restoreTestName, "restored_access at .*CODE_OK .*expects_access=false"}},
	},
	{
		name: "publication_admits_earlier_certificates",
		edits: []edit{
			{"internal/state/restore_admission.go", "|| trust.IsUnchanged: //", "|| trust.IsConfirmed: //"},
		},
		detectors: []detector{{simulatorPackage, restoreTestName, "the earlier certificate of"}},
	},
}
