// Package restore merges the statements in a restore's approvals (C5).
//
// From protocol version 3, a statement has only its time and the suspensions that it lifts. The rest is frozen: in the
// restores of earlier releases, a company had no access until its root confirmed, and any other company's claim of a
// withdrawal of trust became a hold, which denied access until that root cleared it.
package restore

import (
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RootBackdating is how long before its creation a certificate that a root signs becomes valid. Execution derives the
// time of creation from it, so it is part of the replicated rules.
const RootBackdating = 30 * 24 * time.Hour

// Outcome is the result of MergeStatements. Each list is sorted by BuildKey.
type Outcome struct {
	// Applied holds the changes that take effect as if the log held them. Of its wrapping keys, which their root's
	// signature authenticates, the latest counts.
	Applied []*wire.TrustChange
	// Holds are in effect until their owner clears them.
	Holds []*wire.Hold
	// Cleared holds the changes whose hold ends, and the suspensions that are lifted.
	Cleared []*wire.TrustChange
}

// claim collects what the companies state about one change. Each list has member indexes.
type claim struct {
	change                         *wire.TrustChange
	isInSource                     bool
	claimants, attesters, clearers []int
}

// MergeStatements decides each change that the statements name. statements is in the order of members, with nil for a
// company that states nothing, and each has passed MemberList.CheckStatement. suspensions are those in the source.
// The result does not depend on the order or the repetition of changes.
func MergeStatements(
	members *membership.MemberList, suspensions []*wire.TrustChange, statements []*wire.TrustStatement,
) (outcome Outcome) {
	claims := collectClaims(suspensions, statements)
	for _, key := range slices.Sorted(maps.Keys(claims)) {
		c := claims[key]
		owner := members.FindMember(c.change.Company)
		isApprover, faultCount := statements[owner] != nil, members.GetFaultCount()
		switch kind := c.change.Kind; {
		case c.change.Key != nil:
			if len(c.claimants) > 0 {
				outcome.Applied = append(outcome.Applied, c.change)
			}
		case IsSuspension(c.change) && !members.IsVoter(owner): // Its removal has ended the suspension.
		case kind == wire.TrustKind_TRUST_KIND_OWN_SUSPENSION && isApprover,
			kind == wire.TrustKind_TRUST_KIND_SUSPENSION && countOthers(c.clearers, owner) > faultCount:
			outcome.Cleared = append(outcome.Cleared, c.change)
		case IsSuspension(c.change):
			// The cluster starts from the approvers' replicas, so a Byzantine approver must not suspend one.
			isProved := c.isInSource || len(c.attesters) > faultCount
			isClaimed := len(c.claimants) > 0
			if isProved || (isClaimed && !isApprover) {
				outcome.Applied = append(outcome.Applied, c.change)
			}
		case slices.Contains(c.attesters, owner):
			outcome.Applied = append(outcome.Applied, c.change)
		case kind == wire.TrustKind_TRUST_KIND_AUTHORITY: // Only the owner adds trust.
		case slices.Contains(c.clearers, owner):
			outcome.Cleared = append(outcome.Cleared, c.change)
		case len(c.claimants) > 0:
			outcome.Holds = append(outcome.Holds, c.buildHold(members))
		}
	}
	return outcome
}

func collectClaims(suspensions []*wire.TrustChange, statements []*wire.TrustStatement) map[string]*claim {
	claims := map[string]*claim{}
	openClaim := func(change *wire.TrustChange) *claim {
		key := BuildKey(change)
		if claims[key] == nil {
			claims[key] = &claim{change: CopyChange(change, wire.TrustBasis_TRUST_BASIS_UNSPECIFIED)}
		}
		return claims[key]
	}
	for _, suspension := range suspensions {
		openClaim(suspension).isInSource = true
	}
	for author, statement := range statements {
		for _, change := range statement.GetChanges() {
			c := openClaim(change)
			if change.Basis == wire.TrustBasis_TRUST_BASIS_CLEARED {
				c.clearers = slices.Compact(append(c.clearers, author))
				continue
			}
			c.claimants = slices.Compact(append(c.claimants, author))
			if change.Basis == wire.TrustBasis_TRUST_BASIS_ATTESTED {
				c.attesters = slices.Compact(append(c.attesters, author))
			}
		}
	}
	return claims
}

func countOthers(authors []int, owner int) int {
	if slices.Contains(authors, owner) {
		return len(authors) - 1
	}
	return len(authors)
}

func (c *claim) buildHold(members *membership.MemberList) *wire.Hold {
	hold := &wire.Hold{Change: c.change}
	for _, member := range c.claimants {
		hold.Claimants = append(hold.Claimants, members.Members[member].Name)
	}
	slices.Sort(hold.Claimants)
	return hold
}

// ListStatements returns the statements of a restore's approvals, for MergeStatements.
func ListStatements(approved *membership.Restore) []*wire.TrustStatement {
	statements := make([]*wire.TrustStatement, len(approved.Approvals))
	for member, approval := range approved.Approvals {
		statements[member] = approval.GetStatement()
	}
	return statements
}

// ComputeRestoreTime returns the Unix time before which a certificate is an earlier one. It lies between the times of
// two correct approvals, so neither a backdated plan nor f approvers can make a stolen certificate count as new.
func ComputeRestoreTime(members *membership.MemberList, statements []*wire.TrustStatement) int64 {
	times := make([]uint64, len(statements))
	for member, statement := range statements {
		times[member] = uint64(max(statement.GetTimeS(), 0))
	}
	return int64(members.SelectConfirmedValue(times))
}

// ComputeResetTime returns the Unix time up to which a restore that resets access admits nothing that the member's root
// has signed. It includes the time of the member's own approval, because that clock has dated its certificates.
func ComputeResetTime(approved *membership.Restore, member int) int64 {
	statements := ListStatements(approved)
	return max(ComputeRestoreTime(approved.Plan.Members, statements), statements[member].GetTimeS())
}
