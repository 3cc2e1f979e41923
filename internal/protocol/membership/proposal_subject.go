package membership

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ListAffectedCompanies returns the companies that a pending decision would suspend, remove, replace or change.
// A lift of a suspension affects none.
func (l *MemberList) ListAffectedCompanies(approval *wire.PendingApproval) []string {
	if len(approval.Change) == 0 && !approval.IsLift && int(approval.Member) < len(l.Members) {
		return []string{l.Members[approval.Member].Name}
	}
	var change wire.ClusterChange
	if change.UnmarshalVT(approval.Change) != nil {
		return nil
	}
	companies := []string{GetChangedCompany(&change), change.GetAddMember().GetMember().GetReplacedCompany()}
	return slices.DeleteFunc(companies, func(company string) bool { return company == "" })
}
