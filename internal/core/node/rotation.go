package node

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// unusableKeyInterval bounds the requests for keys while the issuer's clock is wrong.
	unusableKeyInterval   = 2 * time.Second
	minKeyRequestInterval = 50 * time.Millisecond
	minInstallInterval    = 250 * time.Millisecond
	installDeadline       = time.Minute
	// maxRotationLag is how many blocks a replica may lag and still install keys. Further behind, it
	// may not know its key generation, and should not vote yet.
	maxRotationLag = 256
)

// keyring holds the replica's private signing keys and the state of their replacement (K2, M5).
type keyring struct {
	keys                []SigningKey
	isRotationRequested bool
	memberStates        []*wire.MemberState
	// installed is the member's entry in the latest epoch.
	installed *wire.MemberKeys

	// recertified holds the key of the latest KeyRecertified, if any.
	recertified []SigningKey

	isAwaitingKeys bool
	requestTime    time.Time
	// pending is the pair that the replica is trying to install.
	pending *KeysCreated
	// unsubmitted holds the latest pair until an INSTALL-KEYS names it.
	unsubmitted []SigningKey
	// submitTime and submitSequence are from the last INSTALL-KEYS for pending.
	submitTime     time.Time
	submitSequence uint64
}

func findKey(keys []SigningKey, publicKey []byte) *SigningKey {
	for _, key := range keys {
		if bytes.Equal(key.Signer.GetPublicKey(), publicKey) {
			return &key
		}
	}
	return nil
}

func containsKey(publicKeys [][]byte, publicKey []byte) bool {
	return slices.ContainsFunc(publicKeys, func(other []byte) bool { return bytes.Equal(other, publicKey) })
}

func (e KeysCreated) applyTo(n *Node) {
	n.keys.keys = append(n.keys.keys, e.Active, e.Standby)
	n.keys.isAwaitingKeys = false
	n.discardUnsubmittedKeys()
	if pending := n.keys.pending; pending == nil || e.Active.NotAfter.Before(pending.Active.NotAfter) {
		n.keys.pending, n.keys.submitTime = &e, time.Time{}
	}
	n.keys.unsubmitted = []SigningKey{e.Active, e.Standby}
	if n.recovery.isRecovering {
		n.recovery.freshKeys = append(n.recovery.freshKeys, e.Active, e.Standby)
	}
}

func (e KeyRecertified) applyTo(n *Node) {
	if findKey(n.keys.keys, e.Key.Signer.GetPublicKey()) != nil {
		n.keys.recertified = []SigningKey{e.Key}
		n.updateVoting()
	}
}

// discardFutureCertificate drops a certificate from before the clock was set back, which every client would refuse.
func (n *Node) discardFutureCertificate() {
	if keys := n.keys.recertified; len(keys) > 0 && !n.hasBegun(&keys[0], n.clock.GetWallTime().UnixNano()) {
		n.keys.recertified = nil
		n.updateVoting()
	}
}

func (n *Node) loadRotationRequest() {
	isRequested, err := n.machine.IsRotationRequested(n.self)
	if err != nil {
		n.fail(err)
	}
	// Only INSTALL-KEYS changes the entry and leaves a standby key. A revocation does not change the generation, so
	// an earlier command, or the thief's own, can still install an exposed pair. isRequested then holds.
	latest := n.execution.head.Epoch
	installed := latest.GetMemberKeys(n.self)
	if latest.Number > 0 && len(installed.StandbyKey) == 0 && !installed.EqualVT(n.keys.installed) {
		n.keys.pending = nil
	}
	if isRequested && !n.keys.isRotationRequested { // The request may come from the revocation of the pair's CA.
		n.keys.pending = nil
	}
	n.keys.isRotationRequested, n.keys.installed = isRequested, installed
	if n.keys.memberStates, err = n.machine.GetMemberStates(); err != nil {
		n.fail(err)
	}
	n.saveRevokedAuthorities()
}

// isKeyOld uses log time, so a replica that is cut off generates no keys that it cannot install.
func (n *Node) isKeyOld(key *SigningKey) bool {
	installTime := time.Unix(0, n.keys.memberStates[n.self].GetKeysInstalledAtNs())
	renewalTime := ComputeRenewalTime(installTime, key.NotAfter, time.Duration(n.genesis.Message.Parameters.RotationIntervalNs))
	return n.execution.head.Time >= renewalTime.UnixNano()
}

// ComputeRenewalTime returns when to replace a key: one rotation interval before it expires. The CA's own expiry
// shortens each successor too, so a key is first used for a quarter of its time.
func ComputeRenewalTime(firstUseTime, notAfter time.Time, rotationInterval time.Duration) time.Time {
	return notAfter.Add(-min(rotationInterval, max(0, notAfter.Sub(firstUseTime))/4*3))
}

// isInstallable reports whether a key's certificate is valid now or soon. One from an issuer
// whose clock was ahead is not, and waiting for it would outlast the current keys.
func (n *Node) isInstallable(key *SigningKey) bool {
	return n.execution.head.Time < key.NotAfter.UnixNano() && n.hasBegun(key, n.getLatestTime()+n.genesis.Message.Parameters.MaxClockSkewNs)
}

func (n *Node) getLatestTime() int64 {
	return max(n.execution.head.Time, n.clock.GetWallTime().UnixNano())
}

// hasBegun reports whether the validity of a key's certificate has begun by timeNs. It derives that start from the end.
func (n *Node) hasBegun(key *SigningKey, timeNs int64) bool {
	parameters := n.genesis.Message.Parameters
	return key.NotAfter.UnixNano() <= timeNs+2*parameters.RotationIntervalNs+parameters.MaxClockSkewNs+int64(time.Second)
}

// needsNewKeys also returns the active key if it needs a replacement only because clients refuse it as not yet valid.
func (n *Node) needsNewKeys() (isNeeded bool, futureKey *SigningKey) {
	epoch := n.getEpoch()
	// Epoch 0 of a restored cluster lists no key, so epoch 1 contradicts the claim of a key requested in it (W3).
	if n.lacksRestoredState() {
		return false, nil
	}
	own := epoch.GetMemberKeys(n.self)
	isCurrent := n.isUpToDate() && epoch.Number == n.execution.head.Epoch.Number
	if !isCurrent || own.IsSuspended || epoch.IsRemoved(n.self) || n.recovery.isEndUnsynced && !n.recovery.isRecovering {
		return false, nil
	}
	activeKey := findKey(n.keys.keys, own.ActiveKey)
	lacksUsableKey := activeKey == nil || n.isAwaitingReplacement()
	isRevoked := len(own.StandbyKey) == 0
	isDue := lacksUsableKey || isRevoked || n.keys.isRotationRequested || n.isKeyOld(activeKey)
	if !isDue && !n.hasBegun(activeKey, n.clock.GetWallTime().UnixNano()) {
		isDue, futureKey = true, activeKey
	}
	return isDue && n.fetcher.GetConfirmedSequence() <= n.execution.head.Sequence+maxRotationLag, futureKey
}

// rotateKeys replaces both signing keys when they are old, revoked or not to be trusted.
func (n *Node) rotateKeys() {
	keys := &n.keys
	isNeeded, futureKey := n.needsNewKeys()
	if !isNeeded {
		if n.serving.Load().ActiveKey != nil && n.getEpoch().Number == n.execution.head.Epoch.Number {
			n.discardUnsubmittedKeys()
		}
		return
	}
	generation := n.getEpoch().GetMemberKeys(n.self).Generation
	isInstallable := keys.pending != nil && keys.pending.Active.Generation == generation+1 && n.isInstallable(&keys.pending.Active) &&
		(futureKey == nil || keys.pending.Active.NotAfter.Before(futureKey.NotAfter)) // Else a slow own clock would rotate without end.
	if isInstallable {
		if (n.recovery.isRecovering && n.countReadyVoters() < n.members.GetQuorumSize()) || n.isPromotionPremature() {
			return
		}
		// A repeat is useful only if the cluster has ordered something since the last one.
		if keys.submitTime.IsZero() || keys.submitSequence != n.execution.head.Sequence && n.clock.IsDue(keys.submitTime.Add(max(minInstallInterval, n.core.GetTimeout()))) {
			n.submitInstallKeys(generation)
		}
		// Otherwise the issuer's clock may have been corrected, so that its next pair is valid sooner.
		if n.hasBegun(&keys.pending.Active, n.getLatestTime()) {
			return
		}
	}
	interval := minKeyRequestInterval
	if keys.pending != nil && keys.pending.Active.Generation == generation+1 {
		interval = unusableKeyInterval
	}
	if !keys.isAwaitingKeys && n.clock.IsDue(keys.requestTime.Add(interval)) {
		if keys.isAwaitingKeys, keys.requestTime = true, n.clock.Now; !isInstallable {
			keys.pending = nil
		}
		n.effects.KeyRequest = &KeyRequest{Generation: generation + 1, EpochClaim: n.getEpoch().BuildClaim()}
	}
}

// isPromotionPremature reports that this replica is a candidate whose promotion would replace a voter or raise f under
// rules whose execution does not check that (M11), or would halt the cluster: the hand-over to a larger f needs q+1
// voters (M2). No safety depends on the voters' reports.
func (n *Node) isPromotionPremature() bool {
	if !n.members.IsCandidate(n.self) {
		return false
	}
	raisesFaultCount := membership.ComputeFaultCount(n.members.GetSize()+1) > n.members.GetFaultCount()
	if n.execution.head.Rules.Has(rules.ProtocolVersion3) {
		return raisesFaultCount && n.countReadyVoters() <= n.members.GetQuorumSize()
	}
	return raisesFaultCount || n.members.Members[n.self].ReplacedCompany != ""
}

// discardUnsubmittedKeys erases a pair whose need has ended, because a thief of the disk could install it.
func (n *Node) discardUnsubmittedKeys() {
	keys := &n.keys
	if keys.unsubmitted == nil {
		return
	}
	isUnsubmitted := func(key SigningKey) bool { return findKey(keys.unsubmitted, key.Signer.GetPublicKey()) != nil }
	if keys.pending != nil && isUnsubmitted(keys.pending.Active) {
		keys.pending = nil
	}
	n.eraseKeys(isUnsubmitted)
	keys.unsubmitted = nil
}

// countReadyVoters counts the others that can order a recovering replica's keys without it. With fewer than q, its
// command could wait until the right disk is back, which lacks those keys. So at most f such commands wait (C5).
func (n *Node) countReadyVoters() (voterCount int) {
	for member, status := range n.core.GetCountedStatuses() {
		// An empty directory of a restored cluster reports no recovery in epoch 0, which lists no key.
		isReady := status.GetIsSynchronized() && !status.IsRecovering && status.Epoch >= n.getEpoch().Number
		if isReady && membership.CanVote(n.getEpoch().GetMemberKeys(member)) {
			voterCount++
		}
	}
	return voterCount
}

func (n *Node) submitInstallKeys(generation uint64) {
	active, standby := n.keys.pending.Active, n.keys.pending.Standby
	publicKey := active.Signer.GetPublicKey()
	command := &wire.MembershipCommand{Kind: &wire.MembershipCommand_InstallKeys{InstallKeys: &wire.InstallKeys{
		Generation:        generation,
		MemberListVersion: n.getEpoch().Version,
		StandbyChain:      standby.Chain,
		StandbyProof:      standby.Signer.Sign(operation.BuildStandbyProofBytes(n.genesis.ClusterID, publicKey)),
	}}}
	request := operation.SignRequest(n.genesis.ClusterID, active.Signer, &wire.RequestBody{
		SignerChain:       active.Chain,
		SessionId:         publicKey[:operation.SessionIDSize],
		RequestNumber:     n.execution.head.Sequence + 1,
		DeadlineNs:        n.clock.GetWallTime().Add(installDeadline).UnixNano(),
		MembershipCommand: wire.Encode(command),
	})
	n.keys.submitTime, n.keys.submitSequence, n.keys.unsubmitted = n.clock.Now, n.execution.head.Sequence, nil
	n.core.EnqueueReplicaCommand(n.self, request)
	n.outbox.Broadcast(&wire.PeerMessage{Body: &wire.PeerMessage_OwnRequest{OwnRequest: request.Encoded}})
}

// eraseUnusableKeys erases the keys that are retired or can no longer be installed (M2). An expiry does not
// suffice, because log time can go backward (O8), and any member may hold the command.
func (n *Node) eraseUnusableKeys() {
	own := n.execution.head.Epoch.GetMemberKeys(n.self)
	generation := own.Generation
	// One block can install and revoke a pair, which must still show that this disk has generated it (C3).
	if own.AwaitedKey != nil && n.recovery.keyGeneration < generation {
		generation--
	}
	n.eraseKeys(func(key SigningKey) bool { return key.Generation <= generation })
}

// eraseKeys spares the keys that are in force.
func (n *Node) eraseKeys(shouldErase func(SigningKey) bool) {
	started, latest := n.getEpoch().GetMemberKeys(n.self), n.execution.head.Epoch.GetMemberKeys(n.self)
	keysInForce := [][]byte{started.ActiveKey, started.StandbyKey, latest.ActiveKey, latest.StandbyKey}
	var erased [][]byte
	for _, key := range n.keys.keys {
		if shouldErase(key) && !containsKey(keysInForce, key.Signer.GetPublicKey()) {
			erased = append(erased, key.Signer.GetPublicKey())
		}
	}
	if len(erased) == 0 {
		return
	}
	isErased := func(key SigningKey) bool { return containsKey(erased, key.Signer.GetPublicKey()) }
	n.keys.keys = slices.DeleteFunc(n.keys.keys, isErased)
	n.recovery.freshKeys, n.keys.recertified = slices.DeleteFunc(n.recovery.freshKeys, isErased), slices.DeleteFunc(n.keys.recertified, isErased)
	// A restart before the sync would resume the epoch of these keys.
	n.outbox.RunAfterSync(func() { n.effects.ErasedKeys = append(n.effects.ErasedKeys, erased...) })
}
