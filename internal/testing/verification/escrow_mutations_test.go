package verification

const (
	escrowPackage      = "internal/protocol/escrow"
	forgedDecisionTest = "TestE4HolderTrustsNoForgedDecision"
	escrowHolderFile   = "internal/protocol/escrow/holder.go"
	escrowRequestFile  = "internal/state/escrowtable/request.go"
)

// escrowMutations are defects of the sharing, of an issuer's checks and of the log's decision.
var escrowMutations = []mutation{
	{
		name:      "escrow_polynomial_of_lower_degree",
		edits:     []edit{{"internal/protocol/escrow/sharing.go", "degree := threshold - 1;", "degree := threshold - 2;"}},
		detectors: []detector{{escrowPackage, "TestE2NoThreeCompaniesDecryptAndAnyFourDo", "companies=0000111"}},
	},
	{
		name: "escrow_vote_counts_for_named_company",
		edits: []edit{{
			escrowHolderFile, "members.Members[operator.Member].Name != vote.Company", "operator == nil",
		}},
		detectors: []detector{{escrowPackage, forgedDecisionTest, "a second operator"}},
	},
	{
		name:      "escrow_delay_ignored_by_log",
		edits:     []edit{{escrowRequestFile, "isApproved && dueNs <= e.TimeNs", "isApproved && dueNs >= 0"}},
		detectors: []detector{{"internal/state", "TestE3DelayRunsFromLastRequiredApproval", "Not equal"}},
	},
}
