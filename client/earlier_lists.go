package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// checkEarlierLists refuses a change after which a list before the current one would have a quorum again: of the voters
// that may not have left it, those that were removed or got a new root since, and f Byzantine ones (M9). The hand-over
// (M2) covers only the current list. Ending a voter that has not left adds nothing, so it is never refused.
func (s *Session) checkEarlierLists(ctx context.Context, current *membership.Epoch, next *membership.MemberList) error {
	isEnded := func(member int) bool { return current.IsVoterEnded(member, next) }
	isHarmless := next.GetFaultCount() <= current.GetFaultCount() && !slices.ContainsFunc(current.GetVoters(), isEnded)
	if isHarmless || current.Version == 0 {
		return nil
	}
	statuses, err := s.fetchStatuses(ctx, prefetchTimeout)
	if err != nil {
		return err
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
		before, after := last.CountPossibleVoters(lagging, current.MemberList), last.CountPossibleVoters(lagging, next)
		if len(lagging) > 0 && after > before && after >= last.GetQuorumSize() {
			return newLaggingVotersError(last.MemberList, lagging)
		}
		later = last
	}
	return nil
}

// predictPromotion returns the list in which candidate votes. It refuses a second pending replacement.
func predictPromotion(members *membership.MemberList, candidate int) (*membership.MemberList, error) {
	if other := members.FindConcurrentReplacement(candidate); other != nil {
		return nil, fmt.Errorf("%w: %s has yet to replace %s; wait for that, or remove that candidate",
			ErrConflict, other.Name, other.ReplacedCompany)
	}
	next, err := members.ApplyStep(&wire.MemberListStep{PromotedMember: uint32(candidate)})
	if err != nil {
		return nil, newInvalidError(err)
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
