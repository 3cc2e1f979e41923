package verification

// grantMutations are defects of scopes and of the expiry of grants.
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
}
