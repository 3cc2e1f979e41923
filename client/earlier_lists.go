package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkEarlierLists refuses a change after which a list before next would have a quorum again: of the voters that may
// not have left it, those that were removed or got a new root since, and f Byzantine ones (M9). No approval precedes a
// promotion, and a candidate may wait for good, so the change is checked with all and with none of them promoted.
// Ending a voter that has not left is never refused.
func (s *Session) checkEarlierLists(ctx context.Context, current *membership.Epoch, next *membership.MemberList) error {
	promotedBefore, err := predictPromotions(current.MemberList)
	if err != nil {
		return err
	}
	promotedAfter, err := predictPromotions(next)
	if err != nil {
		return err
	}
	if err := s.checkListChange(ctx, current, promotedBefore, promotedAfter, next.ListCandidates()); err != nil {
		return err
	}
	if promotedBefore == current.MemberList {
		return nil
	}
	return s.checkListChange(ctx, current, current.MemberList, next, next.ListCandidates())
}

// checkListChange compares the possible voters of the earlier lists under unchanged and under next.
func (s *Session) checkListChange(
	ctx context.Context, current *membership.Epoch, unchanged, next *membership.MemberList, nextCandidates []int,
) error {
	isEnded := func(member int) bool { return unchanged.IsVoterEnded(member, next) }
	isHarmless := next.GetFaultCount() <= unchanged.GetFaultCount() && !slices.ContainsFunc(unchanged.GetVoters(), isEnded)
	if isHarmless || current.Version == 0 {
		return nil
	}
	statuses, err := s.fetchStatuses(ctx, prefetchTimeout)
	if err != nil {
		return err
	}
	checkList := func(earlier *membership.MemberList, lagging []int) error {
		// A returning company counts toward f only once it is promoted.
		before := earlier.CountPossibleVoters(slices.Concat(lagging, current.ListCandidates()), unchanged)
		after := earlier.CountPossibleVoters(slices.Concat(lagging, nextCandidates), next)
		if len(lagging) > 0 && after > before && after >= earlier.GetQuorumSize() {
			return newLaggingVotersError(earlier, lagging)
		}
		return nil
	}
	// The hand-over (M2) covers the current list only if no promotion is pending.
	if unchanged != current.MemberList {
		isFollowing := func(member int) bool {
			return statuses[member].Err == nil && statuses[member].Report.GetEpoch()+1 >= current.Number
		}
		stopped := slices.DeleteFunc(slices.Clone(current.GetVoters()), isFollowing)
		if err := checkList(current.MemberList, stopped); err != nil {
			return err
		}
	}
	lagging := slices.Clone(current.GetVoters())
	for later := current; later.Version > 0 && len(lagging) > 0; {
		last, first, err := s.findListBoundary(ctx, later)
		if last == nil {
			return err
		}
		lagging = slices.DeleteFunc(lagging, func(member int) bool {
			// A replica installs a key in an epoch with the previous generation, which here is later than first.
			keys := current.GetMemberKeys(member)
			hasRotated := len(keys.ActiveKey) > 0 && keys.Generation > first.GetMemberKeys(member).Generation+1
			return !last.IsVoter(member) || hasRotated || statuses[member].Report.GetEpoch() >= first.Number
		})
		if err := checkList(last.MemberList, lagging); err != nil {
			return err
		}
		later = last
	}
	return nil
}

// predictPromotions returns the list in which all candidates vote, which is members if it has none.
func predictPromotions(members *membership.MemberList) (next *membership.MemberList, err error) {
	next = members
	for _, member := range members.ListCandidates() {
		if next, err = next.ApplyStep(&wire.MemberListStep{PromotedMember: uint32(member)}); err != nil {
			return nil, newInvalidError(err)
		}
	}
	return next, nil
}

// findListBoundary returns the first epoch with the member list of later, and the last one before it.
// last is nil after an error, and for the list with which a restored cluster began.
func (s *Session) findListBoundary(
	ctx context.Context, later *membership.Epoch,
) (last, first *membership.Epoch, err error) {
	lowest := uint64(0)
	for first = later; lowest < first.Number; {
		record, err := s.readEpoch(ctx, &wire.EpochQuery{Number: new((lowest + first.Number) / 2)})
		if err != nil {
			return nil, nil, err
		}
		if record.Version == later.Version {
			first = record.Epoch
		} else {
			last, lowest = record.Epoch, record.Number+1
		}
	}
	return last, first, nil
}

func newLaggingVotersError(earlier *membership.MemberList, lagging []int) error {
	var companies []string
	for _, member := range lagging {
		companies = append(companies, earlier.Members[member].Name)
	}
	return fmt.Errorf("%w: the replicas of %v may still use member list version %d, which would have a quorum after this "+
		"change; let them catch up, or remove their companies first", ErrConflict, companies, earlier.Version)
}
