package quorum

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// MemberListStatement is a member's direct word that it has started a member list, and so all of its
// predecessors. The caller has verified the steps to it with MemberList.VerifyStep.
type MemberListStatement struct {
	// Members is nil if the member has stated nothing on its current connection.
	Members *membership.MemberList
	// NotAfter is when the binding of the statement lapses (K6).
	NotAfter time.Time
}

// ChooseMemberList returns the latest successor of known that its confirmation size of voters state, or else known
// itself (R7). statements is indexed by member.
func ChooseMemberList(known *membership.MemberList, statements []MemberListStatement, now time.Time) *membership.MemberList {
	chosen := known
	for _, candidate := range statements {
		if candidate.Members == nil || candidate.Members.Version <= chosen.Version || !candidate.Members.Includes(known) {
			continue
		}
		statementCount := 0
		for member, statement := range statements {
			isValid := known.IsVoter(member) && statement.Members != nil && !now.After(statement.NotAfter)
			if isValid && statement.Members.Includes(candidate.Members) {
				statementCount++
			}
		}
		if statementCount >= known.GetConfirmationSize() {
			chosen = candidate.Members
		}
	}
	return chosen
}

// DescribeUnconfirmedList explains a failure of a client whose list is older than the one that member has stated. It
// returns "" if stated is nil or not later.
func DescribeUnconfirmedList(known *membership.MemberList, member int, stated *membership.MemberList) string {
	if stated == nil || stated.Version <= known.Version {
		return ""
	}
	return fmt.Sprintf("%s states member list version %d, but fewer than %d members of the trusted version %d "+
		"confirm it: obtain a current trust file",
		known.Members[member].Name, stated.Version, known.GetConfirmationSize(), known.Version)
}
