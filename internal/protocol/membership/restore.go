package membership

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	restorePlanDomain     wire.Domain = "restore-plan"
	restoreApprovalDomain wire.Domain = "restore-approval"

	// MaxApprovalBytes holds 50,000 revocations of the longest IDs.
	MaxApprovalBytes = 32 << 20
	// MaxGenesisBytes bounds a genesis record, which in a restored cluster holds the approvals.
	MaxGenesisBytes = 256 << 20
	// maxKnownWrappingKeyCount bounds the chains that one approval makes a restore verify.
	maxKnownWrappingKeyCount = 1024
)

// ErrInvalidRestore reports a restore plan or approval that must not be applied.
var ErrInvalidRestore = errors.New("invalid restore")

// RestorePlan is a validated wire.RestorePlan.
type RestorePlan struct {
	*wire.RestorePlan
	Encoded              []byte
	Digest               wire.Digest
	PreviousID, OriginID wire.Digest
	// Members is the member list of the previous cluster whose quorum must approve.
	Members *MemberList
}

// Restore is a plan that q companies have approved (C5).
type Restore struct {
	Plan *RestorePlan
	// Approvals and Keys are in member list order, and nil for a company that has not approved.
	Approvals []*wire.RestoreApprovalBody
	Keys      []*wire.MemberKeys
}

// GetNumberFloor returns the number above which the cluster's version and sequence numbers continue,
// which is 0 without a restore. It is at least the plan's time in microseconds: no key has had, and no
// cluster has ordered, one write per microsecond since the previous floor.
func (r *Restore) GetNumberFloor() uint64 {
	if r == nil {
		return 0
	}
	return r.Plan.GetNumberFloor()
}

// GetNumberFloor is Restore.GetNumberFloor.
func (p *RestorePlan) GetNumberFloor() uint64 {
	return max(p.NumberFloor, uint64(p.TimeNs/int64(time.Microsecond)))
}

// KeepsWithdrawals reports whether the restore applies more of the approvals' withdrawals of trust than revocations.
func (p *RestorePlan) KeepsWithdrawals() bool { return p.GetRules().Has(rules.RestoredWithdrawals) }

// HasStatements reports whether each approval has a wire.TrustStatement.
func (p *RestorePlan) HasStatements() bool { return p.GetRules().Has(rules.ConfirmedRestore) }

// ResetsAccess reports whether the restore ends all access (C5). Only earlier releases write other plans.
func (p *RestorePlan) ResetsAccess() bool { return p.GetRules().Has(rules.ProtocolVersion3) }

// GetRules returns the revision of the build that wrote the plan. Every build derives the same first state under it.
func (p *RestorePlan) GetRules() rules.Revision { return rules.Revision(p.RulesRevision) }

// ListEarlierClusterIDs returns the ID of each cluster from which the restored one descends.
func (p *RestorePlan) ListEarlierClusterIDs() []wire.Digest {
	ids := []wire.Digest{p.OriginID}
	for _, id := range p.EarlierClusterIds {
		ids = append(ids, wire.Digest(id))
	}
	return slices.Compact(append(ids, p.PreviousID))
}

// GetOriginID returns the cluster ID before any restore.
func (g *Genesis) GetOriginID() wire.Digest {
	if g.Restore == nil {
		return g.ClusterID
	}
	return g.Restore.Plan.OriginID
}

// DecodeRestorePlan decodes a plan, which then aliases encoded.
func DecodeRestorePlan(encoded []byte) (*RestorePlan, error) {
	plan := &RestorePlan{RestorePlan: &wire.RestorePlan{}, Encoded: encoded, Digest: wire.ComputeDigest(restorePlanDomain, encoded)}
	if err := wire.DecodeVersioned(encoded, plan.RestorePlan); err != nil {
		return nil, fmt.Errorf("%w: plan: %w", ErrInvalidRestore, err)
	}
	var previousErr, originErr, membersErr error
	plan.PreviousID, previousErr = wire.ParseDigest(plan.PreviousClusterId)
	plan.OriginID, originErr = wire.ParseDigest(plan.OriginClusterId)
	plan.Members, membersErr = DecodeMemberList(plan.MemberList)
	if err := errors.Join(previousErr, originErr, membersErr); err != nil {
		return nil, fmt.Errorf("%w: plan: %w", ErrInvalidRestore, err)
	}
	if rules.Revision(plan.RulesRevision) > rules.Current {
		return nil, fmt.Errorf("%w: plan: rules_revision=%d, highest supported %d", ErrInvalidRestore, plan.RulesRevision, rules.Current)
	}
	if slices.ContainsFunc(plan.EarlierClusterIds, func(id []byte) bool { return len(id) != len(wire.Digest{}) }) {
		return nil, fmt.Errorf("%w: plan: an entry of earlier_cluster_ids is no digest", ErrInvalidRestore)
	}
	if plan.TimeNs <= 0 || plan.GetNumberFloor() <= plan.Sequence {
		return nil, fmt.Errorf("%w: plan: time_ns=%d gives no floor above sequence=%d", ErrInvalidRestore, plan.TimeNs, plan.Sequence)
	}
	return plan, nil
}

func (p *RestorePlan) buildApprovalBytes(body []byte) []byte {
	return wire.BuildSignedBytes(restoreApprovalDomain, p.PreviousID, p.Digest[:], body)
}

// SignApproval returns an encoded wire.RestoreApproval.
func (p *RestorePlan) SignApproval(body *wire.RestoreApprovalBody, root signature.Signer) []byte {
	encoded := wire.Encode(body)
	return wire.Encode(&wire.RestoreApproval{FormatVersion: wire.FormatVersion, Body: encoded, Signature: root.Sign(p.buildApprovalBytes(encoded))})
}

// VerifyApproval returns the voter whose root signed an encoded wire.RestoreApproval of this plan.
func (p *RestorePlan) VerifyApproval(encoded []byte) (member int, body *wire.RestoreApprovalBody, err error) {
	if len(encoded) > MaxApprovalBytes {
		return 0, nil, fmt.Errorf("%w: the approval has %d bytes, limit %d: restore from a later source", ErrInvalidRestore, len(encoded), MaxApprovalBytes)
	}
	approval, body := &wire.RestoreApproval{}, &wire.RestoreApprovalBody{}
	if err := errors.Join(wire.DecodeVersioned(encoded, approval), wire.DecodeBounded(approval.Body, body)); err != nil {
		return 0, nil, fmt.Errorf("%w: approval: %w", ErrInvalidRestore, err)
	}
	if member = p.Members.FindMember(body.Company); !p.Members.IsVoter(member) {
		return 0, nil, fmt.Errorf("%w: approver %.100q is not a voting member", ErrInvalidRestore, body.Company)
	}
	if !p.Members.IsSignedByRoot(member, p.buildApprovalBytes(approval.Body), approval.Signature) {
		return 0, nil, fmt.Errorf("%w: the root of %s has not signed this approval for plan %s", ErrInvalidRestore, body.Company, p.Digest)
	}
	if p.HasStatements() {
		if err := p.Members.CheckStatement(body.Statement); err != nil {
			return 0, nil, fmt.Errorf("approver %s: %w", body.Company, err)
		}
		if p.ResetsAccess() && slices.ContainsFunc(body.Statement.Changes, isOtherThanLift) {
			return 0, nil, fmt.Errorf("%w: approver %s states more than lifted suspensions", ErrInvalidRestore, body.Company)
		}
		return member, body, nil
	}
	// The remaining checks are those of rules revisions 0 to 2.
	if index := slices.IndexFunc(body.Revocations, func(revocation *wire.KnownRevocation) bool { return !p.isRevocable(revocation) }); index >= 0 {
		return 0, nil, fmt.Errorf("%w: revocation %d of approver %s names no workload, operator or certificate of its company, or a root in force", ErrInvalidRestore, index, body.Company)
	}
	if len(body.WrappingKeys) > maxKnownWrappingKeyCount {
		return 0, nil, fmt.Errorf("%w: approver %s lists %d wrapping keys, limit %d", ErrInvalidRestore, body.Company, len(body.WrappingKeys), maxKnownWrappingKeyCount)
	}
	return member, body, nil
}

func isOtherThanLift(change *wire.TrustChange) bool {
	return change.Kind != wire.TrustKind_TRUST_KIND_SUSPENSION || change.Basis != wire.TrustBasis_TRUST_BASIS_CLEARED
}

func (p *RestorePlan) isRevocable(revocation *wire.KnownRevocation) bool {
	member := p.Members.FindMember(revocation.GetCompany())
	switch {
	case member < 0:
		return false
	case revocation.Id != "":
		path, isInDomain := strings.CutPrefix(revocation.Id, "spiffe://"+p.Members.Members[member].TrustDomain+"/")
		// No cluster revokes a server's ID, which no new certificate or root could replace.
		role, _ := pki.ParseRole("/" + path)
		return len(revocation.Id) <= wire.MaxPrincipalBytes && isInDomain && (role == pki.RoleWorkload || role == pki.RoleOperator || !p.KeepsWithdrawals())
	default:
		fingerprint, err := wire.ParseDigest(revocation.Fingerprint)
		return err == nil && fingerprint != p.Members.GetRootFingerprint(member)
	}
}

// BuildRestoredGenesis returns the genesis record of the cluster that approvals, in any order, create.
func BuildRestoredGenesis(plan *RestorePlan, approvals [][]byte) (*Genesis, error) {
	encoded, _, err := plan.assembleGenesis(approvals)
	if err != nil {
		return nil, err
	}
	if len(encoded) > MaxGenesisBytes {
		return nil, fmt.Errorf("%w: the approvals make a genesis record of %d bytes, limit %d: restore from a later source", ErrInvalidRestore, len(encoded), MaxGenesisBytes)
	}
	return DecodeGenesis(encoded)
}

func (p *RestorePlan) assembleGenesis(approvals [][]byte) ([]byte, *Restore, error) {
	memberCount := p.Members.GetMemberCount()
	restore := &Restore{Plan: p, Approvals: make([]*wire.RestoreApprovalBody, memberCount), Keys: make([]*wire.MemberKeys, memberCount)}
	ordered, seenKeys := make([][]byte, memberCount), map[string]bool{}
	for _, encoded := range approvals {
		member, body, err := p.VerifyApproval(encoded)
		if err != nil {
			return nil, nil, err
		}
		if ordered[member] != nil {
			return nil, nil, fmt.Errorf("%w: %w: company=%s", ErrInvalidRestore, ErrDuplicateMember, body.Company)
		}
		if restore.Keys[member], err = p.Members.verifySigningKeys(member, body.Keys, p.Digest, p.TimeNs, seenKeys); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", ErrInvalidRestore, err)
		}
		ordered[member], restore.Approvals[member] = encoded, body
	}
	if len(approvals) < p.Members.GetQuorumSize() {
		return nil, nil, fmt.Errorf("%w: %w: approval_count=%d quorum=%d", ErrInvalidRestore, ErrTooFewSignatures, len(approvals), p.Members.GetQuorumSize())
	}
	// The steps to the plan's list are signed under the previous cluster ID, so versions start again.
	members, err := NewMemberList(p.Members.Members)
	if err != nil {
		return nil, nil, err
	}
	return wire.Encode(&wire.Genesis{
		FormatVersion: wire.FormatVersion, MemberList: members.Encoded, Parameters: p.Parameters, TimeNs: p.TimeNs,
		RestorePlan: p.Encoded, RestoreApprovals: slices.DeleteFunc(ordered, func(approval []byte) bool { return approval == nil }),
	}), restore, nil
}

func (g *Genesis) decodeRestore(members *MemberList) error {
	plan, err := DecodeRestorePlan(g.Message.RestorePlan)
	if err != nil {
		return err
	}
	expected, restore, err := plan.assembleGenesis(g.Message.RestoreApprovals)
	if err != nil {
		return err
	}
	if !bytes.Equal(expected, g.Encoded) {
		return fmt.Errorf("%w: the record does not follow from its plan and approvals", ErrInvalidRestore)
	}
	keys := make([]*wire.MemberKeys, members.GetMemberCount())
	for member := range keys {
		keys[member] = &wire.MemberKeys{}
	}
	g.Restore = restore
	g.Epoch, err = buildEpoch(g.ClusterID, members, &wire.Epoch{PreviousEpochDigest: g.ClusterID[:], ParentDigest: g.ClusterID[:], Keys: keys})
	return err
}
