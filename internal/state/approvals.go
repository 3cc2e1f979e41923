package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// addApproval applies the approval rule of M9. It replaces the signer's company's approval of the same
// decision, and returns the approvals of that decision whose signers are still admitted.
func (e *executor) addApproval(record *wire.MembershipRecord, approval *wire.PendingApproval, signed *wire.SignedApproval) (matching []*wire.ApprovalRecord) {
	approval.Approver = uint32(e.signer.Member)
	record.Approvals = slices.DeleteFunc(record.Approvals, func(other *wire.ApprovalRecord) bool {
		signer := e.members.DecodeIdentity(other.Signer, nil)
		return other.Approval.EqualVT(approval) || signer == nil || signer.CheckValidity(e.getTime()) != nil || e.findRevocation(signer) != 0
	})
	record.Approvals = append(record.Approvals, &wire.ApprovalRecord{Approval: approval, Signer: e.members.EncodeIdentity(e.signer), Signed: signed})
	for _, other := range record.Approvals {
		if isSameDecision(other.Approval, approval) {
			matching = append(matching, other)
		}
	}
	return matching
}

func isSameDecision(first, second *wire.PendingApproval) bool {
	return first.GetMember() == second.GetMember() && first.GetIsLift() == second.GetIsLift() && bytes.Equal(first.GetChange(), second.GetChange())
}

// recordDecision voids every pending approval, and every one that is still in transit.
func recordDecision(record *wire.MembershipRecord) {
	record.DecisionCounter++
	record.Approvals = nil
}

func (e *executor) executeWithdraw(record *wire.MembershipRecord, withdrawn *wire.PendingApproval) wire.Code {
	index := slices.IndexFunc(record.Approvals, func(other *wire.ApprovalRecord) bool {
		return int(other.Approval.GetApprover()) == e.signer.Member && isSameDecision(other.Approval, withdrawn)
	})
	if index < 0 {
		return wire.Code_CODE_NOT_FOUND
	}
	record.Approvals = slices.Delete(record.Approvals, index, index+1)
	return wire.Code_CODE_OK
}

func (e *executor) countOwnProposals(record *wire.MembershipRecord) (proposalCount int) {
	for _, other := range record.Approvals {
		if int(other.Approval.GetApprover()) == e.signer.Member && len(other.Approval.GetChange()) > 0 {
			proposalCount++
		}
	}
	return proposalCount
}

// executeApprove checks a change at every approval, so that an impossible one fails at its first.
func (e *executor) executeApprove(record *wire.MembershipRecord, approve *wire.Approve, result *wire.OperationResult) wire.Code {
	var change wire.ClusterChange
	encoded := e.rules.HideLaterFields(approve.GetChange(), &change)
	if len(encoded) > wire.MaxClusterChangeBytes || change.UnmarshalVTUnsafe(encoded) != nil || change.Kind == nil {
		return wire.Code_CODE_INVALID
	}
	// No other encoding of an expulsion has one meaning in every revision.
	if change.GetExpelMember() != "" && !bytes.Equal(wire.Encode(&change), approve.Change) {
		return wire.Code_CODE_INVALID
	}
	if approve.DecisionCounter != record.DecisionCounter {
		return wire.Code_CODE_CONFLICT
	}
	members := e.applyBlockRules(e.members)
	operator, err := members.VerifyApproval(e.epoch.ClusterID, approve.Change, approve.Approval)
	if err == nil && operator.NotBefore.IsZero() {
		// The original rules verified such a chain by the wall clock, for which log time is the closest substitute.
		_, err = members.VerifyChain(approve.Approval.Chain, e.getTime(), pki.RoleOperator)
	}
	if err != nil || operator.ID != e.signer.ID {
		return wire.Code_CODE_INVALID
	}
	step := &wire.MemberListStep{Sequence: e.head.Sequence, Change: approve.Change}
	applyChange, code := e.prepareChange(record, &change, step)
	if code != wire.Code_CODE_OK {
		return code
	}
	signed := &wire.SignedApproval{Chain: membership.CopyChain(approve.Approval.Chain), Signature: approve.Approval.Signature}
	approvals := e.addApproval(record, &wire.PendingApproval{Change: approve.Change}, signed)
	result.Version = uint64(len(approvals))
	if len(approvals) < e.members.GetQuorumSize() {
		if e.countOwnProposals(record) > wire.MaxProposalsPerCompany {
			return e.selectLimitCode(wire.Code_CODE_TOO_MANY_PROPOSALS)
		}
		return wire.Code_CODE_APPROVAL_PENDING
	}
	for _, approval := range approvals {
		step.Approvals = append(step.Approvals, approval.Signed)
	}
	recordDecision(record)
	applyChange()
	return wire.Code_CODE_OK
}

// prepareChange changes nothing. With CODE_OK it returns a function that applies the change and
// cannot fail.
func (e *executor) prepareChange(record *wire.MembershipRecord, change *wire.ClusterChange, step *wire.MemberListStep) (applyChange func(), code wire.Code) {
	switch kind := change.Kind.(type) {
	case *wire.ClusterChange_ProtocolVersion:
		if kind.ProtocolVersion <= getProtocolVersion(e.head) {
			return nil, wire.Code_CODE_INVALID
		}
		return func() { e.head.ProtocolVersion = kind.ProtocolVersion }, wire.Code_CODE_OK
	case *wire.ClusterChange_SetQuota:
		return func() { e.executeSetQuota(kind.SetQuota) }, e.checkSetQuota(kind.SetQuota)
	case *wire.ClusterChange_AddMember:
		return e.prepareStep(record, step, kind.AddMember)
	case *wire.ClusterChange_ReplaceRoot:
		return e.prepareStep(record, step, kind.ReplaceRoot)
	default:
		return e.prepareStep(record, step, nil)
	}
}

// describeProposal completes the audit entry of an approval or a withdrawal.
func (e *executor) describeProposal(entry *wire.AuditEntry, encoded []byte) {
	var change wire.ClusterChange
	if change.UnmarshalVTUnsafe(e.rules.HideLaterFields(encoded, &change)) == nil && change.Kind != nil {
		entry.Target = membership.GetChangedCompany(&change)
		entry.Detail += fmt.Sprintf(" change=%s proposal=%s", getKindName(&change), membership.ComputeProposalID(encoded))
	}
}
