package simulator

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// interimKeyOwner names the interim keys that one member has obtained after one barrier (M7).
type interimKeyOwner struct {
	member  int
	barrier string
}

func (p *process) scheduleInterimKeyCreation(request node.InterimKeyRequest) {
	s, owner, barrier := p.simulation, p.company, request.BarrierDigest
	p.scheduleAfter(s.random.drawLatency(s.options.NetworkLatency), func() {
		if owner.isIssuerDown {
			p.scheduleAfter(issuerRetryInterval, func() { p.scheduleInterimKeyCreation(request) })
			return
		}
		key := owner.IssueInterimKey(barrier, request.EpochClaim, s.readCompanyClock(owner).Add(owner.issuerClockLead))
		name := interimKeyOwner{owner.Index, string(barrier[:])}
		s.interimKeys[name] = append(s.interimKeys[name], membership.InterimSigner(key.Credential))
		s.tracef("%s created an interim key for barrier=%s", p.name, barrier)
		p.handleEvent(node.InterimKeyCreated{Credential: key.Credential})
	})
}

// listInterimKeys returns the keys that a member's issuer has certified for the barrier that epoch names.
func (s *Simulation) listInterimKeys(epoch *membership.Epoch, member int) []membership.InterimSigner {
	return s.interimKeys[interimKeyOwner{member, string(epoch.GetAwaitedKey(member).GetBarrierDigest())}]
}

// isInterimKeyRetired is isRetired for a member's interim keys of epoch.
func (s *Simulation) isInterimKeyRetired(epoch *membership.Epoch, member int) bool {
	current := s.ledger.epochs[s.startedEpoch].GetAwaitedKey(member).GetBarrierDigest()
	return epoch.Number < s.startedEpoch && !bytes.Equal(epoch.GetAwaitedKey(member).GetBarrierDigest(), current)
}

// isStolen reports whether the adversary has a member's key. For interim keys, keyID is their barrier's digest.
func (s *Simulation) isStolen(member int, keyID []byte) bool {
	return s.isRetired(member, keyID) || slices.ContainsFunc(s.ledger.epochs, func(epoch *membership.Epoch) bool {
		isOfEpoch := bytes.Equal(epoch.GetAwaitedKey(member).GetBarrierDigest(), keyID)
		return isOfEpoch && len(s.listInterimKeys(epoch, member)) > 0 && s.isInterimKeyRetired(epoch, member)
	})
}

// checkDistrustedKeys requires that each key that a correct replica starts to distrust in effects was stolen (C3).
func (s *Simulation) checkDistrustedKeys(p *process, effects *node.Effects) {
	isDistrust := func(notice node.Notice) bool { return notice.Kind == node.NoticeKeyDistrusted }
	noticeIndex := slices.IndexFunc(effects.Notices, isDistrust)
	if noticeIndex < 0 || p.isByzantine || s.isFaulty(p.company) {
		return
	}
	var previousIDs [][]byte
	for _, record := range p.disk.records {
		if state := record.GetReplicaState(); state != nil {
			previousIDs = state.DistrustedKeys
		}
	}
	for _, record := range effects.Records {
		for _, keyID := range record.GetReplicaState().GetDistrustedKeys() {
			isSameID := func(other []byte) bool { return bytes.Equal(other, keyID) }
			if !slices.ContainsFunc(previousIDs, isSameID) && !s.isStolen(p.member, keyID) {
				s.failf(RuleReplicaFailure, "%s distrusts a key that was neither stolen nor rolled back: %s",
					p.name, effects.Notices[noticeIndex].Detail)
			}
		}
	}
}

// isSignedByVotingKey consults the issuers' own records, so that it shares no defect with the product's verifier.
func (s *Simulation) isSignedByVotingKey(ballot *wire.Ballot, member uint32, signed []byte) bool {
	epoch := s.ledger.findEpoch(ballot.Epoch)
	if epoch == nil || int(member) >= len(epoch.Keys) {
		return false
	}
	message := membership.BuildBallotBytes(s.genesis.ClusterID, ballot)
	for _, key := range s.listInterimKeys(epoch, int(member)) {
		if s.ledger.verifier.Verify(key.GetPublicKey(), message, signed[:min(len(signed), ed25519.SignatureSize)]) {
			return true
		}
	}
	return s.ledger.verifier.Verify(epoch.Keys[member].ActiveKey, message, signed)
}
