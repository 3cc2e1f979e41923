package membership

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// This file has the rules under which one member list may follow another (M2, M11). model_test.go checks them.

// Errors of CheckSuccessor.
var (
	ErrExpulsionRequired = errors.New("this removal would weaken the quorum")
	ErrPendingCandidate  = errors.New("another company is still a candidate")
)

// ComputeHandOverSize returns how many voters of both l and next must execute a barrier before next starts (M2). The
// other voters of l, with the faulty ones that next tolerates, are then no quorum. It needs no faulty voter, so it is
// lower where a removed member still counts as one.
func (l *MemberList) ComputeHandOverSize(next *MemberList) int {
	remainingCount := 0
	for _, member := range l.voters {
		if next.IsVoter(member) {
			remainingCount++
		}
	}
	return min(l.GetVoterCount()-l.GetQuorumSize()+next.GetVoterFaultCount()+1, remainingCount-l.GetVoterFaultCount())
}

// CheckSuccessor returns an error unless next may follow l, whatever the replicas have executed: a removal keeps f and
// the intersection of l's quorums, at most one company is a candidate, and no step both adds and removes a voter.
func (l *MemberList) CheckSuccessor(next *MemberList) error {
	isWeakened := next.GetFaultCount() < l.GetFaultCount() || l.countUntrustedVoters(next) >= l.getIntersectionSize()
	if next.GetSize() < l.GetSize() && isWeakened {
		return fmt.Errorf("%w of %d members with f=%d", ErrExpulsionRequired, l.GetSize(), l.GetFaultCount())
	}
	for member, entry := range next.Members {
		switch isAdded := next.IsCandidate(member) && !l.IsCandidate(member); {
		case isAdded && l.findCandidate() >= 0:
			return fmt.Errorf("%w: %s", ErrPendingCandidate, l.Members[l.findCandidate()].Name)
		case isAdded && entry.ReplacedCompany != "",
			l.IsCandidate(member) && next.IsVoter(member) && l.Members[member].ReplacedCompany != "":
			return fmt.Errorf("%w: a replacement is an addition and then a removal", ErrInvalidChange)
		}
	}
	return nil
}

func (l *MemberList) findCandidate() int {
	for member := range l.Members {
		if l.IsCandidate(member) {
			return member
		}
	}
	return -1
}

// RequiresExpulsion reports whether CheckSuccessor refuses the removal of member, as among 3f+1 or 3f+3 voters.
func (l *MemberList) RequiresExpulsion(member int) bool {
	next := &MemberList{Members: slices.Clone(l.Members)}
	next.Members[member] = &wire.Member{Standing: wire.Standing_STANDING_REMOVED}
	next.countStandings()
	return l.CheckSuccessor(next) != nil
}

// RelaxesFaultBound reports whether next lets more companies be faulty than l does: a voter or an expelled member stops
// counting toward f, or f rises. An expulsion or a new root does not, because that member then counts as faulty.
func (l *MemberList) RelaxesFaultBound(next *MemberList) bool {
	return next.GetSize() < l.GetSize() || next.GetVoterFaultCount() > l.GetVoterFaultCount()
}

// CanMislead reports whether, under the fault bound of later, the earlier list l could mislead a voter of later that
// has not left it, and may be only a candidate there. It suffices that one lags, because the votes that the others have
// sent may still arrive.
func (l *MemberList) CanMislead(later *MemberList, hasLeft func(member int) bool) bool {
	isLagging := func(member int) bool {
		return !hasLeft(member) && (!l.IsVoter(member) || !l.IsVoterEnded(member, later))
	}
	isWeakened := later.GetFaultCount() > l.GetFaultCount() ||
		l.countUntrustedVoters(later) >= min(l.getIntersectionSize(), l.GetConfirmationSize())
	return isWeakened && slices.ContainsFunc(later.voters, isLagging)
}

// getIntersectionSize returns how many voters any two quorums share.
func (l *MemberList) getIntersectionSize() int { return 2*l.GetQuorumSize() - l.GetVoterCount() }

// countUntrustedVoters adds the voters of l that later has ended to the faulty ones that it tolerates.
func (l *MemberList) countUntrustedVoters(later *MemberList) int {
	count := later.GetVoterFaultCount()
	for _, member := range l.voters {
		if l.IsVoterEnded(member, later) {
			count++
		}
	}
	return count
}

// IsVoterEnded reports whether later has removed a voter of l, or has replaced its root. Whoever has its earlier keys
// can still vote under l.
func (l *MemberList) IsVoterEnded(member int, later *MemberList) bool {
	return !later.IsVoter(member) || !bytes.Equal(l.Members[member].RootCertificate, later.Members[member].RootCertificate)
}

// FindConcurrentReplacement returns another candidate that replaces a voter if candidate does too, and otherwise nil.
// Only rules revision 4 uses it.
func (l *MemberList) FindConcurrentReplacement(candidate int) *wire.Member {
	for index, other := range l.Members {
		if index != candidate && other.ReplacedCompany != "" && l.Members[candidate].ReplacedCompany != "" {
			return other
		}
	}
	return nil
}
