package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// promotionSettleDelay lets every connected voter replace a status from before an outage.
	promotionSettleDelay = 2 * consensus.IdleStatusInterval
	// promotionTargetTimeout is how long the voters have to report a target block, before a later one replaces it.
	promotionTargetTimeout = 4 * time.Second
)

// promotionLists holds the member lists that a candidate compares before it sends its first INSTALL-KEYS (M9).
type promotionLists struct {
	// candidacy holds the lists after the last one without any candidate, up to the current one. Approvers have
	// checked the earlier ones.
	candidacy []*membership.MemberList
	// promoted follows the current list by the candidate's promotion.
	promoted *membership.MemberList
	// jointlyPromoted also promotes the candidates with lower indexes. Of those that send their commands at the same
	// time, the last has thus checked the result of all.
	jointlyPromoted *membership.MemberList
	// Enough voters have reported readyEpoch since readyTime. targetSequence was the cluster's head at targetTime.
	readyTime, targetTime      time.Time
	readyEpoch, targetSequence uint64
}

// buildPromotionLists requires that this replica is a candidate in the list to which memberListSteps leads.
func (n *Node) buildPromotionLists() (_ *promotionLists, err error) {
	lists, members := &promotionLists{}, n.genesis.Epoch.MemberList
	for {
		if lists.candidacy = append(lists.candidacy, members); len(members.ListCandidates()) == 0 {
			lists.candidacy = nil
		}
		if members.Version == n.members.Version {
			break
		}
		if members, err = members.ApplyStep(n.memberListSteps[members.Version]); err != nil {
			return nil, err
		}
	}
	if lists.promoted, err = members.ApplyStep(&wire.MemberListStep{PromotedMember: uint32(n.self)}); err != nil {
		return nil, err
	}
	lists.jointlyPromoted = lists.promoted
	for member := range n.self {
		// A step is invalid if member is no candidate, or can no longer be promoted.
		if next, err := lists.jointlyPromoted.ApplyStep(&wire.MemberListStep{PromotedMember: uint32(member)}); err == nil {
			lists.jointlyPromoted = next
		}
	}
	return lists, nil
}

// isPromotionPremature reports that this replica is a candidate, and that the voters which would miss its promotion
// could keep a quorum of a list. The cluster serves while it waits, which it would not in the hand-over (M2).
func (n *Node) isPromotionPremature() bool {
	// Any member may hold a command that was sent, so withholding its repetition would prevent nothing.
	if !n.members.IsCandidate(n.self) || !n.keys.submitTime.IsZero() {
		return false
	}
	if uint64(len(n.memberListSteps)) != n.members.Version { // The replica has yet to reach that list.
		return true
	}
	if n.promotion == nil || n.promotion.promoted.Version != n.members.Version+1 {
		var err error
		if n.promotion, err = n.buildPromotionLists(); err != nil {
			return true
		}
	}
	lists := n.promotion
	if lists.readyTime.IsZero() { // A later epoch must not restart the delay, because one company can cause many.
		lists.readyEpoch = n.getEpoch().Number
	}
	if n.lacksFollowingVoters(lists.readyEpoch, 0) {
		lists.readyTime, lists.targetTime = time.Time{}, time.Time{}
		return true
	}
	if lists.readyTime = cmp.Or(lists.readyTime, n.clock.Now); !n.clock.IsDue(lists.readyTime.Add(promotionSettleDelay)) {
		return true
	}
	if n.clock.Now.Sub(lists.targetTime) >= promotionTargetTimeout {
		lists.targetSequence = max(n.execution.head.Sequence, n.fetcher.GetConfirmedSequence())
		lists.targetTime = n.clock.Now
	}
	return n.lacksFollowingVoters(n.getEpoch().Number, lists.targetSequence)
}

// lacksFollowingVoters counts the voters that report requiredEpoch, and have executed requiredSequence.
func (n *Node) lacksFollowingVoters(requiredEpoch, requiredSequence uint64) bool {
	var following []int
	for member, status := range n.core.GetCountedStatuses() {
		isCurrent := status.GetIsSynchronized() && !status.IsDiskInDoubt && status.Epoch >= requiredEpoch
		if isCurrent && status.ExecutedSequence >= requiredSequence && n.promotion.promoted.IsVoter(member) {
			following = append(following, member)
		}
	}
	return len(following) < n.members.ComputeRetirementSize(n.promotion.promoted) ||
		slices.ContainsFunc(n.promotion.candidacy, func(earlier *membership.MemberList) bool {
			return n.canRegainQuorum(earlier, following)
		})
}

// canRegainQuorum reports whether the promotions add to the possible voters of earlier, and those then are a quorum
// with the help of a remaining voter that is not in following. Without such a voter, waiting would change nothing.
func (n *Node) canRegainQuorum(earlier *membership.MemberList, following []int) bool {
	later := n.promotion.jointlyPromoted
	lagging := slices.DeleteFunc(slices.Clone(earlier.GetVoters()), func(member int) bool {
		return slices.Contains(following, member) || !n.promotion.promoted.IsVoter(member)
	})
	// A company that returns can still vote under earlier with its previous keys.
	possible := slices.DeleteFunc(slices.Clone(earlier.GetVoters()), func(member int) bool {
		return !slices.Contains(lagging, member) && n.members.IsVoter(member)
	})
	count := earlier.CountPossibleVoters(possible, later)
	return len(lagging) > 0 && count >= earlier.GetQuorumSize() &&
		count > earlier.CountPossibleVoters(possible, n.members)
}
