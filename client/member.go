package client

import (
	"context"
	"fmt"

	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Approval is one company's vote on a decision.
type Approval struct {
	WriteResult
	// IsDecided is false while more companies must approve. Version counts the approvals.
	IsDecided bool
}

// RotateMember asks the replica of the session's company to install fresh signing keys. It returns
// when the request is saved, which is before the rotation. With thousands of clients, the replica first
// announces the new key for up to 20 s, so use RevokeMemberKey for a leaked one. All member commands need an operator.
func (s *Session) RotateMember(ctx context.Context) (WriteResult, error) {
	approval, err := s.sendCommand(ctx, s.company, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestRotation{RequestRotation: &wire.RequestRotation{}}})
	return approval.WriteResult, err
}

// RevokeMemberKey revokes the signing key with which any company's replica votes at the call, also its last one or an
// interim key. If a pair that the replica had already prepared is installed meanwhile, it revokes that pair's
// active key too, and returns that second write. It returns ErrNotFound for a member without a key.
func (s *Session) RevokeMemberKey(ctx context.Context, company string) (WriteResult, error) {
	answer, err := s.readMembership(ctx)
	if err != nil {
		return WriteResult{}, err
	}
	member, err := s.client.trust.findMember(company)
	if err != nil {
		return WriteResult{}, err
	}
	keys := answer.Epoch.GetMemberKeys(member)
	if !membership.CanVote(keys) {
		return WriteResult{}, fmt.Errorf("%s: active signing key %w in epoch %d", company, ErrNotFound, answer.Epoch.Number)
	}
	result, err := s.sendRevokeKey(ctx, company, &wire.RevokeKey{
		Member: uint32(member), PublicKey: keys.ActiveKey, BarrierDigest: keys.AwaitedKey.GetBarrierDigest(),
	})
	if err != nil || len(keys.StandbyKey) == 0 { // The revocation of a last key can end the quorum for a read.
		return result, err
	}
	last, err := s.revokeOvertakingKey(ctx, company, member, keys.Generation, result)
	if err != nil {
		return result, fmt.Errorf("%w: the key of %s is revoked, but a pair from before that may be in force; "+
			"repeat the revocation: %v", ErrOutcomeUnknown, company, err)
	}
	return last, nil
}

// revokeOvertakingKey revokes the active key of the pair after generation, if that pair was installed by the end of the
// block of revocation. Any later pair was requested after the read of generation. It returns the last revocation.
func (s *Session) revokeOvertakingKey(
	ctx context.Context, company string, member int, generation uint64, revocation WriteResult,
) (WriteResult, error) {
	record, err := s.readEpoch(ctx, &wire.EpochQuery{})
	if err != nil {
		return revocation, err
	}
	keys := record.GetMemberKeys(member)
	if keys.Generation != generation+1 || len(keys.StandbyKey) == 0 {
		return revocation, nil
	}
	if record.ParentSequence > revocation.Sequence {
		number := revocation.Receipt.GetInfo().Epoch + 1
		if record, err = s.readEpoch(ctx, &wire.EpochQuery{Number: &number}); err != nil {
			return revocation, err
		}
	}
	if record.GetMemberKeys(member).Generation == generation {
		return revocation, nil // The pair answers the revocation.
	}
	return s.sendRevokeKey(ctx, company, &wire.RevokeKey{Member: uint32(member), PublicKey: keys.ActiveKey})
}

func (s *Session) sendRevokeKey(ctx context.Context, company string, revoke *wire.RevokeKey) (WriteResult, error) {
	approval, err := s.sendCommand(ctx, company, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: revoke}})
	return approval.WriteResult, err
}

// SuspendMember removes a member's signing keys: at once for the session's own company, and
// otherwise when f+1 companies have approved. At most f members can be suspended.
func (s *Session) SuspendMember(ctx context.Context, company string) (Approval, error) {
	return s.sendSuspend(ctx, company, false)
}

// LiftSuspension undoes SuspendMember, under the same rule. Before that is decided, it withdraws the company's approval.
func (s *Session) LiftSuspension(ctx context.Context, company string) (Approval, error) {
	return s.sendSuspend(ctx, company, true)
}

func (s *Session) sendSuspend(ctx context.Context, company string, isLift bool) (Approval, error) {
	answer, err := s.readMembership(ctx)
	if err != nil {
		return Approval{}, err
	}
	member, err := s.client.trust.findMember(company)
	if err != nil {
		return Approval{}, err
	}
	suspend := &wire.Suspend{Member: uint32(member), IsLift: isLift, DecisionCounter: answer.Result.GetMembership().GetDecisionCounter()}
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: suspend}}
	return s.sendCommand(ctx, company, command)
}

func (s *Session) sendCommand(ctx context.Context, company string, command *wire.MembershipCommand) (Approval, error) {
	result, recorded, err := s.submitRequest(ctx, connpool.Payload{MembershipCommand: wire.Encode(command)})
	if err != nil {
		return Approval{}, fmt.Errorf("%s: %w", company, err)
	}
	result.IsUnchanged = len(recorded.Operations) == 1 && recorded.Operations[0].IsUnchanged
	return Approval{WriteResult: result, IsDecided: recorded.Code == wire.Code_CODE_OK}, convertCode(recorded.Code, company)
}

type epochRecord struct {
	*membership.Epoch
	certificates []*wire.MemberCertificates
}

func (s *Session) readEpoch(ctx context.Context, query *wire.EpochQuery) (epochRecord, error) {
	answer, err := s.read(ctx, "epoch record", &wire.Query{Kind: &wire.Query_Epoch{Epoch: query}})
	if err != nil {
		return epochRecord{}, err
	}
	record := answer.Result.GetEpoch()
	members, err := answer.Epoch.DecodeIncludedList(record.GetMemberList())
	if err != nil {
		return epochRecord{}, err
	}
	epoch, err := membership.DecodeEpoch(record.GetEpoch(), s.client.trust.clusterID, members)
	return epochRecord{Epoch: epoch, certificates: record.GetCertificates()}, err
}
