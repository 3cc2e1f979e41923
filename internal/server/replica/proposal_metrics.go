package replica

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// collectProposals counts the pending proposals, and those that affect this company without its approval.
func (c statusCollector) collectProposals(sink metricSink, members *membership.MemberList) {
	query := &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}}
	result, err := service.ReadLocally(c.node, &membership.Identity{Member: c.self}, query)
	if err != nil || result.GetMembership() == nil { // The replica does not serve.
		return
	}
	type decision struct {
		change string
		member uint32
		isLift bool
	}
	isAgainstUs, againstCount := map[decision]bool{}, 0
	for _, approval := range result.GetMembership().Approvals {
		key := decision{string(approval.Change), approval.Member, approval.IsLift}
		if int(approval.Approver) == c.self {
			isAgainstUs[key] = false
		} else if _, isKnown := isAgainstUs[key]; !isKnown {
			isAgainstUs[key] = slices.Contains(members.ListAffectedCompanies(approval), members.Members[c.self].Name)
		}
	}
	for _, isAgainst := range isAgainstUs {
		if isAgainst {
			againstCount++
		}
	}
	sink.addGauge("pending_proposals", "Proposals that await a decision.", float64(len(isAgainstUs)))
	sink.addGauge("proposals_against_company", "Pending proposals that affect this company and lack its approval.",
		float64(againstCount))
}
