package backup

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hasMissedRestore reports whether another restore lies between the company's cluster and the one that plan restores.
func (c *Company) hasMissedRestore(plan *membership.RestorePlan) bool {
	return c.genesis.ClusterID != plan.PreviousID && slices.Contains(plan.ListEarlierClusterIDs(), c.genesis.ClusterID)
}

// checkMissedRestore replaces checkPlan if hasMissedRestore holds. Versions of the member list start again at each
// restore, so the approvers must be the members that the company knows, unless it already trusts the new cluster ID.
func (c *Company) checkMissedRestore(genesis *membership.Genesis) error {
	members := genesis.Restore.Plan.Members
	if members.FindMember(c.replica.Company) < 0 {
		return fmt.Errorf("%w: %s is not in the plan's member list", membership.ErrInvalidRestore, c.replica.Company)
	}
	hasKnownMembers := slices.EqualFunc(members.Members, c.trust.Members.Members, (*wire.Member).EqualVT)
	if hasKnownMembers || c.trust.ClusterID == genesis.ClusterID {
		return nil
	}
	return fmt.Errorf("%w: %s has missed an earlier restore, and the members have changed since: "+
		"replace %s by the restored cluster's trust file, from a company that you trust",
		membership.ErrInvalidRestore, c.replica.Company, c.getTrustPath())
}
