package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Running voters log that they have left a member list within maxLaggingDuration (M11).
const (
	maxLaggingDuration   = 5 * time.Second
	laggingRetryInterval = 500 * time.Millisecond
)

var errVotersLagging = fmt.Errorf("%w: an earlier member list could mislead a replica", ErrConflict)

// Governance is the verified state of the cluster's decisions.
type Governance struct {
	MemberListVersion uint64 `json:"member_list_version"`
	MemberListDigest  string `json:"member_list_digest"`
	ProtocolVersion   uint32 `json:"protocol_version"`
	QuorumSize        int    `json:"quorum_size"`
	// Size is n: the voters and the expelled companies.
	Size      int        `json:"size"`
	Members   []Member   `json:"members"`
	Proposals []Proposal `json:"proposals"`
}

// The values of Member.Standing.
const (
	StandingVoter     = "voter"
	StandingCandidate = "candidate"
	StandingRemoved   = "removed"
)

// Member is an entry of the member list.
type Member struct {
	Company       string `json:"company"`
	Standing      string `json:"standing"`
	TrustDomain   string `json:"trust_domain"`
	ClientAddress string `json:"client_address"`
	PeerAddress   string `json:"peer_address"`
	// RootDigest is the SHA-256 digest of the root certificate, in hexadecimal.
	RootDigest string `json:"root_digest"`
	// IsExpelled reports a company that is no voter, but still counts in n and as one of the f faulty members.
	IsExpelled bool `json:"is_expelled"`
	// RequiresExpulsion reports that the cluster would refuse NewRemovalChange at its present size.
	RequiresExpulsion bool `json:"requires_expulsion"`
}

// Proposal is a change that some companies have approved. Any decision voids all proposals.
type Proposal struct {
	ID          string   `json:"id"`
	Description string   `json:"description"`
	Approvers   []string `json:"approvers"`
	// AffectedCompanies are those that the change would suspend, remove, replace or change.
	AffectedCompanies []string `json:"affected_companies,omitempty"`
	// RequiredApprovalCount is q, or f+1 for a suspension or its lift.
	RequiredApprovalCount int           `json:"required_approval_count"`
	Change                ClusterChange `json:"-"`
}

// GetID returns the ID of the change's proposal.
func (c ClusterChange) GetID() string {
	if c.suspendedCompany != "" {
		return membership.ComputeProposalID(append([]byte{0}, c.String()...)) // No encoded change starts with a zero.
	}
	return membership.ComputeProposalID(c.encoded)
}

func (s *Session) readMembership(ctx context.Context) (connpool.ReadResult, error) {
	return s.read(ctx, "membership", &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}})
}

// GetGovernance returns the member list and the pending proposals, oldest first.
func (s *Session) GetGovernance(ctx context.Context) (Governance, error) {
	answer, err := s.readMembership(ctx)
	if err != nil {
		return Governance{}, err
	}
	members, state := answer.Epoch.MemberList, answer.Result.GetMembership()
	governance := Governance{MemberListVersion: members.Version, MemberListDigest: members.Digest.String(), ProtocolVersion: state.GetProtocolVersion(), QuorumSize: members.GetQuorumSize(), Proposals: []Proposal{}}
	governance.Size = members.GetSize()
	for index, member := range members.Members {
		governance.Members = append(governance.Members, Member{
			Company: member.Name, Standing: formatStanding(member), TrustDomain: member.TrustDomain,
			ClientAddress: member.ClientAddress, PeerAddress: member.PeerAddress, RootDigest: formatRootDigest(member),
			IsExpelled: member.IsExpelled, RequiresExpulsion: members.RequiresExpulsion(index),
		})
	}
	for _, approval := range state.GetApprovals() {
		change, requiredCount := ClusterChange{encoded: approval.Change}, members.GetQuorumSize()
		if len(approval.Change) == 0 {
			change, requiredCount = ClusterChange{suspendedCompany: members.Members[approval.Member].Name, isLift: approval.IsLift}, members.GetFaultCount()+1
		}
		index := findProposal(governance.Proposals, change.GetID())
		if index < 0 {
			index = len(governance.Proposals)
			governance.Proposals = append(governance.Proposals, Proposal{
				ID: change.GetID(), Description: change.String(), RequiredApprovalCount: requiredCount, Change: change,
				AffectedCompanies: members.ListAffectedCompanies(approval),
			})
		}
		governance.Proposals[index].Approvers = append(governance.Proposals[index].Approvers, members.Members[approval.Approver].Name)
	}
	return governance, nil
}

func findProposal(proposals []Proposal, id string) int {
	return slices.IndexFunc(proposals, func(proposal Proposal) bool { return proposal.ID == id })
}

// GetProposal returns a pending proposal, or ErrNotFound.
func (s *Session) GetProposal(ctx context.Context, id string) (Proposal, error) {
	governance, err := s.GetGovernance(ctx)
	if err != nil {
		return Proposal{}, err
	}
	index := findProposal(governance.Proposals, id)
	if index < 0 {
		return Proposal{}, fmt.Errorf("proposal %q %w: it was never made, or was decided, withdrawn or voided", id, ErrNotFound)
	}
	return governance.Proposals[index], nil
}

// ApproveChange saves the approval of the session's company, which proposes the change if no company
// has yet. It needs an operator. The approval counts until the next decision, while the operator's
// certificate stays valid.
func (s *Session) ApproveChange(ctx context.Context, change ClusterChange) (Approval, error) {
	if change.suspendedCompany != "" {
		return s.sendSuspend(ctx, change.suspendedCompany, change.isLift)
	}
	for deadline := time.Now().Add(maxLaggingDuration); ; {
		approval, err := s.sendApproval(ctx, change)
		if !errors.Is(err, errVotersLagging) || time.Now().After(deadline) {
			return approval, err
		}
		select {
		case <-ctx.Done():
			return approval, err
		case <-time.After(laggingRetryInterval):
		}
	}
}

func (s *Session) sendApproval(ctx context.Context, change ClusterChange) (Approval, error) {
	answer, err := s.readMembership(ctx)
	if err != nil {
		return Approval{}, err
	}
	members, state := answer.Epoch.MemberList, answer.Result.GetMembership()
	if err := s.checkChange(ctx, answer.Epoch, state.GetProtocolVersion(), change); err != nil {
		return Approval{}, err
	}
	approval, err := s.sendCommand(ctx, "proposal "+change.GetID(), &wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: &wire.Approve{
		Change:          change.encoded,
		DecisionCounter: state.GetDecisionCounter(),
		Approval:        members.SignApproval(s.client.trust.clusterID, change.encoded, s.replicas.GetCredential()),
	}}})
	if errors.Is(err, errVotersLagging) {
		err = fmt.Errorf("%w: the replicas of %v have not logged member list version %d; let them catch up and reach "+
			"their issuers, or expel their companies", err, listLaggingVoters(members, state), members.Version)
	} else if errors.Is(err, ErrConflict) {
		err = fmt.Errorf("%w: a decision came first, or more than f members would lack signing keys", err)
	}
	return approval, err
}

func listLaggingVoters(members *membership.MemberList, state *wire.MembershipState) (companies []string) {
	for _, member := range members.GetVoters() {
		if state.Members[member].MemberListVersion < members.Version {
			companies = append(companies, members.Members[member].Name)
		}
	}
	return companies
}

// checkChange gives the reason for most rejections, of which the cluster returns only a code. It also
// keeps a company from approving a protocol version that would stop its own replica.
func (s *Session) checkChange(
	ctx context.Context, epoch *membership.Epoch, protocolVersion uint32, change ClusterChange,
) error {
	switch kind := change.decode().Kind.(type) {
	case nil:
		return fmt.Errorf("%w: the change is empty, or of a kind that this build does not know", ErrInvalid)
	case *wire.ClusterChange_SetQuota:
		_, err := s.client.trust.findMember(kind.SetQuota.GetCompany())
		return err
	case *wire.ClusterChange_ProtocolVersion:
		statuses, err := s.fetchStatuses(ctx, prefetchTimeout)
		if err != nil {
			return err
		}
		own := statuses[epoch.FindMember(s.company)]
		if own.Err != nil {
			return fmt.Errorf("ask the replica of %s for its protocol version: %w", s.company, own.Err)
		}
		if supported := own.Report.MaxProtocolVersion; supported < kind.ProtocolVersion {
			return fmt.Errorf("%w: the replica of %s supports protocol versions up to %d, not %d; upgrade it first", ErrInvalid, s.company, supported, kind.ProtocolVersion)
		}
	default:
		return checkListChange(epoch.MemberList, rules.SelectRevision(protocolVersion), change)
	}
	return nil
}

// checkListChange also refuses the changes that are safe only under M11, while the cluster does not enforce that.
func checkListChange(members *membership.MemberList, revision rules.Revision, change ClusterChange) error {
	next, err := members.ApplyStep(&wire.MemberListStep{Change: change.encoded})
	if err != nil {
		return newInvalidError(err)
	}
	isEnded := func(member int) bool { return members.IsVoterEnded(member, next) }
	endsVoter := slices.ContainsFunc(members.GetVoters(), isEnded)
	switch err := members.CheckSuccessor(next); {
	case endsVoter && !revision.Has(rules.ProtocolVersion3):
		return fmt.Errorf("%w: this change %w", ErrInvalid, rules.NewSwitchError(rules.Revision5.GetProtocolVersion()))
	case errors.Is(err, membership.ErrPendingCandidate):
		return fmt.Errorf("%w: %w; wait until it votes, or remove it", ErrConflict, err)
	case errors.Is(err, membership.ErrExpulsionRequired):
		return fmt.Errorf("%w: %w; add another company first, or expel this one", ErrInvalid, err)
	case err != nil:
		return newInvalidError(err)
	}
	return nil
}

// WithdrawApproval removes the approval of the session's company, or returns ErrNotFound.
func (s *Session) WithdrawApproval(ctx context.Context, change ClusterChange) (WriteResult, error) {
	withdrawn := &wire.PendingApproval{Change: change.encoded, IsLift: change.isLift}
	if change.suspendedCompany != "" {
		member, err := s.client.trust.findMember(change.suspendedCompany)
		if err != nil {
			return WriteResult{}, err
		}
		withdrawn.Member = uint32(member)
	} else if len(change.encoded) == 0 {
		return WriteResult{}, fmt.Errorf("%w: the change is empty", ErrInvalid)
	}
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Withdraw{Withdraw: withdrawn}}
	approval, err := s.sendCommand(ctx, fmt.Sprintf("approval of proposal %s by %s", change.GetID(), s.company), command)
	return approval.WriteResult, err
}
