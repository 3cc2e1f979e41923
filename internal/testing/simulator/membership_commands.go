package simulator

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// SendCommand sends a membership command from an operator of company.
func (s *Simulation) SendCommand(company int, command *wire.MembershipCommand) *Write {
	return s.startWrite(s.companies[company].operator, nil, command, longDeadline)
}

// RequestRotation asks a member to install fresh keys.
func (s *Simulation) RequestRotation(member int) *Write {
	return s.SendCommand(member, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestRotation{RequestRotation: &wire.RequestRotation{}}})
}

// RevokeKey has company revoke one of member's signing keys.
func (s *Simulation) RevokeKey(company, member int, publicKey []byte) *Write {
	return s.SendCommand(company, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: &wire.RevokeKey{Member: uint32(member), PublicKey: publicKey}}})
}

// RevokeInterimKeys has company revoke the interim keys with which member votes in the latest epoch.
func (s *Simulation) RevokeInterimKeys(company, member int) *Write {
	barrier := s.ledger.getLatestEpoch().GetAwaitedKey(member).GetBarrierDigest()
	revoke := &wire.RevokeKey{Member: uint32(member), BarrierDigest: barrier}
	return s.SendCommand(company, &wire.MembershipCommand{Kind: &wire.MembershipCommand_RevokeKey{RevokeKey: revoke}})
}

// injectRotation rotates the keys of one member or of all.
func (s *Simulation) injectRotation(target *machine) func() {
	isForAll := s.faultRandom.drawBool(0.4)
	for member := range s.companies {
		if isForAll || member == target.member {
			s.RequestRotation(member)
		}
	}
	return nil
}

// injectRevocation revokes a member's active key, its standby key or both, or else its interim keys.
func (s *Simulation) injectRevocation(target *machine) func() {
	keys := s.ledger.getLatestEpoch().GetMemberKeys(target.member)
	if keys.AwaitedKey != nil {
		s.RevokeInterimKeys(s.faultRandom.IntN(len(s.companies)), target.member)
		return nil
	}
	for _, key := range drawElement(s.faultRandom,
		[][]byte{keys.ActiveKey}, [][]byte{keys.StandbyKey}, [][]byte{keys.ActiveKey, keys.StandbyKey}) {
		s.RevokeKey(s.faultRandom.IntN(len(s.companies)), target.member, key)
	}
	return nil
}

// injectChannelRevocation revokes the certificate with which a replica is bound to its peers (M10).
// Member 0 is exempt: its revocations would mark the data key stale, which the model lacks.
func (s *Simulation) injectChannelRevocation(target *machine) func() {
	if target.process != nil && target.member != 0 {
		s.revokeCertificate(target.company, target.process.binding.Channel)
	}
	return nil
}

func (s *Simulation) revokeCertificate(owner *company, identity *membership.Identity) *Write {
	revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: identity.Fingerprints[0][:]}}
	return s.startWrite(owner.operator, &wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Revoke{Revoke: revoke}}}}, nil, longDeadline)
}

// injectSuspension suspends a member, by its owner or by f+1 other companies. The lift waits for
// the outcome of every command, so none can take effect after it.
func (s *Simulation) injectSuspension(target *machine) func() {
	owner := target.company
	// A command that wrong clocks have refused may still take effect, so it has no known outcome.
	if slices.Contains(s.options.Faults, "clock_step") {
		return nil
	}
	if owner.isSuspensionPending || s.IsChangingMembers() || !s.ledger.getLatestEpoch().IsVoter(owner.Index) || !s.canBecomeFaulty(owner) {
		return nil
	}
	owner.isSuspensionPending = true
	writes := s.sendSuspend(owner.Index, s.faultRandom.drawBool(0.5), false)
	return func() { s.liftSuspension(owner, writes) }
}

func (s *Simulation) sendSuspend(member int, isByOwner, isLift bool) []*Write {
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{
		Member: uint32(member), IsLift: isLift, DecisionCounter: s.readMembership().GetDecisionCounter(),
	}}}
	if isByOwner {
		return []*Write{s.SendCommand(member, command)}
	}
	var writes []*Write
	members := s.ledger.getLatestEpoch()
	voters := members.GetVoters()
	for offset := range members.GetFaultCount() + 1 {
		writes = append(writes, s.SendCommand(voters[(slices.Index(voters, member)+1+offset)%len(voters)], command))
	}
	return writes
}

// liftSuspension sends lifts until the ledger shows that the member is not suspended.
func (s *Simulation) liftSuspension(owner *company, writes []*Write) {
	if !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) {
		member := s.readMembership().Members[owner.Index]
		if !member.IsSuspendedByOwner && !member.IsSuspendedByApproval {
			owner.isSuspensionPending = false
			return
		}
		writes = s.sendSuspend(owner.Index, member.IsSuspendedByOwner, true)
	}
	s.scheduleAfter(200*time.Millisecond, func() { s.liftSuspension(owner, writes) })
}

func (s *Simulation) readMembership() *wire.MembershipState {
	query := &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}}
	return s.readLedger(s.companies[0].Operator.Identity, query).Membership
}
