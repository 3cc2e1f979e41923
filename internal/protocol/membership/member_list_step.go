package membership

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	approvalDomain wire.Domain = "approval"
	proposalDomain wire.Domain = "proposal"

	proposalIDSize = 16
)

// Errors of changes to a member list.
var (
	ErrInvalidChange   = errors.New("invalid cluster change")
	ErrInvalidApproval = errors.New("invalid approval")
)

var addressPattern = regexp.MustCompile(`^(?:[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([0-9]{1,5})$`)

// ComputeProposalID returns the name by which operators refer to an encoded wire.ClusterChange.
func ComputeProposalID(change []byte) string {
	digest := wire.ComputeDigest(proposalDomain, change)
	return hex.EncodeToString(digest[:proposalIDSize])
}

// DecodeChange decodes a wire.ClusterChange, which does not alias encoded. A step does not name its rules revision, so
// an encoding that revision 4 can read keeps that meaning.
func DecodeChange(encoded []byte) (*wire.ClusterChange, error) {
	change := &wire.ClusterChange{}
	err := change.UnmarshalVT(rules.Revision4.HideLaterFields(encoded, change))
	if err == nil && change.Kind == nil {
		change.Reset()
		err = change.UnmarshalVT(encoded)
	}
	return change, err
}

// GetChangedCompany returns the name of the company that a change concerns, or "" if there is none.
func GetChangedCompany(change *wire.ClusterChange) string {
	return cmp.Or(change.GetAddMember().GetMember().GetName(), change.GetRemoveMember(), change.GetExpelMember(),
		change.GetSetAddresses().GetName(), change.GetReplaceRoot().GetMember().GetName(), change.GetSetQuota().GetCompany())
}

// Includes reports whether other is this list or one of its predecessors.
func (l *MemberList) Includes(other *MemberList) bool {
	return l.Digest == other.Digest || other.Version < l.Version && bytes.Equal(l.EarlierDigests[other.Version], other.Digest[:])
}

// DecodeIncludedList decodes this list or one of its predecessors. Empty input selects this list.
func (l *MemberList) DecodeIncludedList(encoded []byte) (*MemberList, error) {
	if len(encoded) == 0 || bytes.Equal(encoded, l.Encoded) {
		return l, nil
	}
	other, err := DecodeMemberList(encoded)
	if err == nil && !l.Includes(other) {
		return nil, fmt.Errorf("%w: version %d is neither the trusted version %d nor a predecessor of it", ErrInvalidMemberList, other.Version, l.Version)
	}
	return other, err
}

// SignApproval returns an operator's approval of an encoded wire.ClusterChange under this list.
func (l *MemberList) SignApproval(clusterID wire.Digest, change []byte, operator Credential) *wire.SignedApproval {
	return &wire.SignedApproval{Chain: operator.Chain, Signature: operator.Signer.Sign(wire.BuildSignedBytes(approvalDomain, clusterID, l.Digest[:], change))}
}

// VerifyApproval returns the operator that signed an approval. It verifies the chain as of its
// issuance, so the log and a client that reads the approval years later reach the same verdict.
func (l *MemberList) VerifyApproval(clusterID wire.Digest, change []byte, approval *wire.SignedApproval) (*Identity, error) {
	chain, err := pki.ParseChain(approval.GetChain())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidApproval, err)
	}
	operator, err := l.WithAnyKeyUsage().VerifyChain(approval.Chain, chain.GetNotBefore(), pki.RoleOperator)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidApproval, err)
	}
	if !signature.Verify(operator.PublicKey, wire.BuildSignedBytes(approvalDomain, clusterID, l.Digest[:], change), approval.Signature) {
		return nil, fmt.Errorf("%w: the signature of %s does not cover this change and member list version %d", ErrInvalidApproval, operator.ID, l.Version)
	}
	return operator, nil
}

// VerifyStep is ApplyStep for a step from outside the log: q companies must have approved its change.
// That is necessary but not sufficient to adopt the result (R7).
func (l *MemberList) VerifyStep(clusterID wire.Digest, step *wire.MemberListStep) (*MemberList, error) {
	if len(step.GetChange()) == 0 {
		return l.ApplyStep(step)
	}
	if len(step.Approvals) > l.GetVoterCount() {
		return nil, fmt.Errorf("%w: approval_count=%d voter_count=%d", ErrDuplicateMember, len(step.Approvals), l.GetVoterCount())
	}
	var approvers []int
	for _, approval := range step.Approvals {
		operator, err := l.VerifyApproval(clusterID, step.Change, approval)
		if err != nil {
			return nil, err
		}
		if slices.Contains(approvers, operator.Member) {
			return nil, fmt.Errorf("%w: member=%d", ErrDuplicateMember, operator.Member)
		}
		approvers = append(approvers, operator.Member)
	}
	if len(approvers) < l.GetQuorumSize() {
		return nil, fmt.Errorf("%w: approval_count=%d quorum=%d", ErrTooFewSignatures, len(approvers), l.GetQuorumSize())
	}
	return l.ApplyStep(step)
}

// ApplyStep returns the list that follows this one. It does not look at the approvals.
func (l *MemberList) ApplyStep(step *wire.MemberListStep) (*MemberList, error) {
	editor := &listEditor{list: l, sequence: step.GetSequence()}
	for _, member := range l.Members {
		editor.members = append(editor.members, member.CloneVT())
	}
	if err := editor.applyStep(step); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return l.BuildNextList(editor.members)
}

// listEditor changes a private copy of the entries. It copies only known fields from a change, so
// that a trust file can reproduce the encoding.
type listEditor struct {
	list     *MemberList
	members  []*wire.Member
	sequence uint64
}

func (e *listEditor) applyStep(step *wire.MemberListStep) error {
	if len(step.GetChange()) == 0 {
		return e.promoteCandidate(int(step.GetPromotedMember()))
	}
	// Execution applies this limit and no other, and every step that it took must verify.
	if len(step.Change) > wire.MaxClusterChangeBytes {
		return fmt.Errorf("the change has %d bytes, limit %d", len(step.Change), wire.MaxClusterChangeBytes)
	}
	change, err := DecodeChange(step.Change)
	if err != nil {
		return err
	}
	switch kind := change.Kind.(type) {
	case *wire.ClusterChange_AddMember:
		return e.addCandidate(kind.AddMember.GetMember())
	case *wire.ClusterChange_RemoveMember:
		if index := e.list.FindMember(kind.RemoveMember); e.list.IsRemoved(index) && e.members[index].IsExpelled {
			e.members[index].IsExpelled = false
			return nil
		}
		return e.editMember(kind.RemoveMember, e.removeMember)
	case *wire.ClusterChange_ExpelMember:
		return e.editMember(kind.ExpelMember, e.expelMember)
	case *wire.ClusterChange_SetAddresses:
		return e.editMember(kind.SetAddresses.GetName(), func(member *wire.Member) error { return setAddresses(member, kind.SetAddresses) })
	case *wire.ClusterChange_ReplaceRoot:
		source := kind.ReplaceRoot.GetMember()
		return e.editMember(source.GetName(), func(member *wire.Member) error {
			if bytes.Equal(member.RootCertificate, source.RootCertificate) {
				return fmt.Errorf("%s already has this root", member.Name)
			}
			return setRoot(member, source)
		})
	default:
		return errors.New("it does not change the member list")
	}
}

func (e *listEditor) editMember(name string, edit func(*wire.Member) error) error {
	index := e.list.FindMember(name)
	if index < 0 || e.list.IsRemoved(index) {
		return fmt.Errorf("company %q is not a member or a candidate", name)
	}
	return edit(e.members[index])
}

func (e *listEditor) removeMember(member *wire.Member) error {
	member.Standing, member.RemovalSequence = wire.Standing_STANDING_REMOVED, e.sequence
	member.ReplacedCompany, member.IsExpelled = "", false
	return nil
}

func (e *listEditor) expelMember(member *wire.Member) error {
	if member.Standing == wire.Standing_STANDING_CANDIDATE && !member.IsExpelled {
		return fmt.Errorf("%s is only a candidate; remove it instead", member.Name)
	}
	err := e.removeMember(member)
	member.IsExpelled = true
	return err
}

func (e *listEditor) addCandidate(source *wire.Member) error {
	member := &wire.Member{Name: source.GetName(), TrustDomain: source.GetTrustDomain(), Standing: wire.Standing_STANDING_CANDIDATE, ReplacedCompany: source.GetReplacedCompany()}
	if member.ReplacedCompany != "" && !e.list.IsVoter(e.list.FindMember(member.ReplacedCompany)) {
		return fmt.Errorf("the replaced company %q is not a voter", member.ReplacedCompany)
	}
	switch index := e.list.FindMember(member.Name); {
	case index < 0:
		e.members = append(e.members, member)
	case !e.list.IsRemoved(index):
		return fmt.Errorf("%s is already a member or a candidate", member.Name)
	case e.members[index].TrustDomain != member.TrustDomain:
		return fmt.Errorf("%s has trust domain %q, expected its earlier %q", member.Name, member.TrustDomain, e.members[index].TrustDomain)
	default:
		member.IsExpelled, e.members[index] = e.members[index].IsExpelled, member
	}
	return errors.Join(setAddresses(member, source), setRoot(member, source))
}

func (e *listEditor) promoteCandidate(index int) error {
	if !e.list.IsCandidate(index) {
		return fmt.Errorf("member=%d is not a candidate", index)
	}
	member := e.members[index]
	replaced := e.list.FindMember(member.ReplacedCompany)
	member.Standing, member.ReplacedCompany, member.IsExpelled = wire.Standing_STANDING_VOTER, "", false
	if e.list.IsVoter(replaced) {
		return e.removeMember(e.members[replaced])
	}
	return nil
}

func setAddresses(member, source *wire.Member) error {
	member.ClientAddress, member.PeerAddress = source.GetClientAddress(), source.GetPeerAddress()
	for _, address := range []string{member.ClientAddress, member.PeerAddress} {
		match := addressPattern.FindStringSubmatch(address)
		if match == nil {
			return fmt.Errorf("address is %.300q, expected HOST:PORT", address)
		}
		if _, err := strconv.ParseUint(match[1], 10, 16); err != nil {
			return fmt.Errorf("port of %s: %w", address, err)
		}
	}
	return nil
}

func setRoot(member, source *wire.Member) error {
	if member.RootCertificate = source.GetRootCertificate(); len(member.RootCertificate) > wire.MaxCertificateBytes {
		return fmt.Errorf("the root certificate has %d bytes, limit %d", len(member.RootCertificate), wire.MaxCertificateBytes)
	}
	return nil
}
