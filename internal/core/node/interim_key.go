package node

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// InterimKeyRequest asks the caller to generate a signing key, have the issuer certify it for this barrier, and
// deliver InterimKeyCreated (M7). The caller retries until it succeeds; at most one request is outstanding.
type InterimKeyRequest struct {
	BarrierDigest wire.Digest
	EpochClaim    *wire.EpochClaim
}

// InterimKeyCreated answers Effects.InterimKeyRequest. The key stays in memory: the WAL, and not the key,
// remembers the replica's votes, so a restarted replica obtains another.
type InterimKeyCreated struct {
	Credential membership.Credential
}

// interimKeyring holds the replica's latest interim key and the state of its request.
type interimKeyring struct {
	key      *SigningKey
	identity *membership.Identity

	isRequested      bool
	requestedBarrier wire.Digest
	requestTime      time.Time
}

// GetMemberSigner returns the signer of votes and statements, which Epoch.VerifySignature checks.
func (k *SigningKey) GetMemberSigner() signature.Signer {
	if k.IsInterim {
		return membership.InterimSigner{Signer: k.Signer, Chain: k.Chain}
	}
	return k.Signer
}

// findVotingKey returns the replica's key in the started epoch, or nil.
func (n *Node) findVotingKey() *SigningKey {
	if n.interim.key != nil && n.getEpoch().IsVotingKey(n.self, n.interim.identity) {
		return n.interim.key
	}
	return findKey(n.keys.keys, n.getEpoch().GetActiveKey(n.self))
}

// requestInterimKey asks for a key while the started epoch awaits one. It replaces a key whose certificate is about
// to expire or is not yet valid, because clients would refuse its bindings.
func (n *Node) requestInterimKey() {
	interim, awaited := &n.interim, n.getEpoch().GetAwaitedKey(n.self)
	if awaited == nil {
		interim.key, interim.identity = nil, nil
		return
	}
	if interim.isRequested || !n.isUpToDate() || n.isAwaitingReplacement() {
		return
	}
	now, margin := n.clock.GetWallTime(), time.Duration(n.genesis.Message.Parameters.RotationIntervalNs)/2
	if key := n.findVotingKey(); key != nil && key.NotAfter.Sub(now) > margin && !now.Before(interim.identity.NotBefore) {
		return
	}
	isRepeated := bytes.Equal(interim.requestedBarrier[:], awaited.BarrierDigest)
	if isRepeated && !n.clock.IsDue(interim.requestTime.Add(unusableKeyInterval)) {
		return
	}
	interim.isRequested, interim.requestTime = true, n.clock.Now
	interim.requestedBarrier = wire.Digest(awaited.BarrierDigest)
	n.effects.InterimKeyRequest = &InterimKeyRequest{
		BarrierDigest: interim.requestedBarrier, EpochClaim: n.getEpoch().BuildClaim(),
	}
}

func (e InterimKeyCreated) applyTo(n *Node) {
	n.interim.isRequested = false
	epoch := n.getEpoch()
	if !bytes.Equal(n.interim.requestedBarrier[:], epoch.GetAwaitedKey(n.self).GetBarrierDigest()) {
		return
	}
	identity, err := epoch.VerifySigningChainAtIssuance(e.Credential.Chain)
	if err != nil || !epoch.IsVotingKey(n.self, identity) {
		detail := fmt.Sprintf("its CA or enrollment key is revoked, expired or untrusted in epoch=%d", epoch.Number)
		n.outbox.Notify(NoticeInterimKeyRefused, n.self, "M7", detail)
		return
	}
	n.interim.identity = identity
	n.interim.key = &SigningKey{
		Signer: e.Credential.Signer, Chain: e.Credential.Chain, NotAfter: identity.NotAfter, IsInterim: true,
	}
	n.updateVoting()
}
