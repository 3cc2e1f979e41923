package escrow

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These limits are part of the replicated rules. docs/guide/limits.md lists them for users.
const (
	MaxValueBytes  = 64 << 10
	MaxReasonBytes = 512
	// MinApprovalCount keeps any company from approving its own request alone.
	MinApprovalCount = 2
	MaxDelay         = 30 * 24 * time.Hour
	MaxLifetime      = 90 * 24 * time.Hour
	// MaxSecretCount bounds a company's secrets, and MaxRequestCount its unexpired requests.
	MaxSecretCount  = 256
	MaxRequestCount = 256
)

// ComputeThreshold returns how many shares recover a key: a majority of n. That is at least f+2 and at most n-f.
func ComputeThreshold(members *membership.MemberList) int { return members.GetSize()/2 + 1 }

// ListVoters returns the names of the voters, in member list order.
func ListVoters(members *membership.MemberList) []string { return selectVoters(members, nil) }

// selectVoters returns the voters among companies, or all voters if companies is empty.
func selectVoters(members *membership.MemberList, companies []string) (voters []string) {
	for _, member := range members.GetVoters() {
		if name := members.Members[member].Name; len(companies) == 0 || slices.Contains(companies, name) {
			voters = append(voters, name)
		}
	}
	return voters
}

// CheckPolicy returns ErrInvalid unless a new version may have policy.
func CheckPolicy(policy *wire.EscrowPolicy, members *membership.MemberList) error {
	for _, companies := range [][]string{policy.GetApprovers(), policy.GetRequesters()} {
		for index, company := range companies {
			if !members.IsVoter(members.FindMember(company)) {
				return fmt.Errorf("%w: company %.80q is not a voting member", ErrInvalid, company)
			}
			if index > 0 && companies[index-1] >= company {
				return fmt.Errorf("%w: company %s is repeated or out of order", ErrInvalid, company)
			}
		}
	}
	approverCount := len(selectVoters(members, policy.GetApprovers()))
	if count := policy.GetApprovalCount(); count < MinApprovalCount || count > uint32(approverCount) {
		return fmt.Errorf("%w: the number of approvals must be at least %d, and at most that of the approvers, %d",
			ErrInvalid, MinApprovalCount, approverCount)
	}
	if delay := time.Duration(policy.DelayNs); delay < 0 || delay > MaxDelay {
		return fmt.Errorf("%w: the delay is %s, expected 0 to %s", ErrInvalid, delay, MaxDelay)
	}
	return nil
}

// ResolveApprovers returns the companies that may approve under members, and how many must. If removals have left too
// few for policy, q voters decide, so that the secret is not lost. That many could decrypt it anyway.
func ResolveApprovers(policy *wire.EscrowPolicy, members *membership.MemberList) (companies []string, count int) {
	companies = selectVoters(members, policy.GetApprovers())
	if uint32(len(companies)) < policy.GetApprovalCount() {
		return ListVoters(members), members.GetQuorumSize()
	}
	return companies, max(MinApprovalCount, int(policy.GetApprovalCount()))
}

// ResolveRequesters returns the companies that may request under members. If all that policy names are removed, every
// voter may.
func ResolveRequesters(policy *wire.EscrowPolicy, members *membership.MemberList) []string {
	if companies := selectVoters(members, policy.GetRequesters()); len(companies) > 0 {
		return companies
	}
	return ListVoters(members)
}

// FindDueTime returns the time from which votes allow a decision, and false if they have too few approvals. It is 0
// without a delay. An approval counts from the later of its two times, so neither a Byzantine primary nor a Byzantine
// approver can move it backward.
func FindDueTime(policy *wire.EscrowPolicy, members *membership.MemberList, votes []*wire.EscrowVote) (int64, bool) {
	approvers, requiredCount := ResolveApprovers(policy, members)
	var timesNs []int64
	for _, company := range approvers {
		if index := FindVote(votes, company); index >= 0 && votes[index].Approval != nil {
			timesNs = append(timesNs, max(votes[index].SignedAtNs, votes[index].LoggedAtNs))
		}
	}
	if len(timesNs) < requiredCount || policy.GetDelayNs() == 0 {
		return 0, len(timesNs) >= requiredCount
	}
	slices.Sort(timesNs)
	return min(timesNs[requiredCount-1], maxTimeNs) + policy.DelayNs, true
}

// maxTimeNs keeps the sum of a time and a delay from overflowing.
const maxTimeNs = 1 << 62

// FindVote returns the index of the company's vote, or -1.
func FindVote(votes []*wire.EscrowVote, company string) int {
	return slices.IndexFunc(votes, func(vote *wire.EscrowVote) bool { return vote.GetCompany() == company })
}
