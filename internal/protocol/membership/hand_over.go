package membership

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ComputeRetirementSize returns how many voters of both l and next must have left l so that it has no quorum any more:
// not even of the voters that missed the change, those that it removes, and the Byzantine members that next tolerates.
func (l *MemberList) ComputeRetirementSize(next *MemberList) int {
	return l.GetVoterCount() - l.GetQuorumSize() + next.GetFaultCount() + 1
}

// ComputeHandOverSize returns how many voters of both l and next must execute a barrier before next starts (M2). That
// is ComputeRetirementSize, unless f silent voters could then halt the cluster, as in a replacement among 3f+1.
func (l *MemberList) ComputeHandOverSize(next *MemberList) int {
	remainingCount := 0
	for _, member := range l.voters {
		if next.IsVoter(member) {
			remainingCount++
		}
	}
	return min(l.ComputeRetirementSize(next), remainingCount-l.GetFaultCount())
}

// CountPossibleVoters returns how many voters of l could still vote under it while later is the cluster's list: those
// in lagging, which have not left l, those that later has ended, and the Byzantine members that later tolerates.
func (l *MemberList) CountPossibleVoters(lagging []int, later *MemberList) int {
	count := later.GetFaultCount()
	for _, member := range l.voters {
		if slices.Contains(lagging, member) || l.IsVoterEnded(member, later) {
			count++
		}
	}
	return count
}

// IsVoterEnded reports whether later has removed a voter of l, or has replaced its root. Whoever has its earlier keys
// then no longer counts toward f, and can still vote under l.
func (l *MemberList) IsVoterEnded(member int, later *MemberList) bool {
	return !later.IsVoter(member) || !bytes.Equal(l.Members[member].RootCertificate, later.Members[member].RootCertificate)
}

// ListCandidates returns the indexes of the candidates in ascending order.
func (l *MemberList) ListCandidates() (candidates []int) {
	for member := range l.Members {
		if l.IsCandidate(member) {
			candidates = append(candidates, member)
		}
	}
	return candidates
}

// FindConcurrentReplacement returns another candidate that replaces a voter if candidate does too, and otherwise nil.
// No approval precedes a promotion, so none could check the voters that miss both.
func (l *MemberList) FindConcurrentReplacement(candidate int) *wire.Member {
	for index, other := range l.Members {
		if index != candidate && other.ReplacedCompany != "" && l.Members[candidate].ReplacedCompany != "" {
			return other
		}
	}
	return nil
}
