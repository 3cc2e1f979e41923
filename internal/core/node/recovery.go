package node

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// recoveryState decides whether the replica may vote and answer (C3, C4, C5).
type recoveryState struct {
	// These four are durable.
	isRecovering   bool
	keyGeneration  uint64
	distrustedKeys [][]byte
	// firstUnconfirmedIndex, if not 0, is the first record of a recovery that the issuers' answers can end.
	firstUnconfirmedIndex uint64

	// memberAuthorities is durable too, as of the start of the latest epoch.
	memberAuthorities []*wire.MemberAuthority

	// durableGeneration is keyGeneration once its record is durable and outside a recovery.
	durableGeneration uint64
	canReportPosition bool

	// isEndUnsynced reports that a restart would resume the recovery that has just ended.
	isEndUnsynced bool

	isSynchronized bool
	// freshKeys were created by this process during the current recovery. Keys on the disk do not
	// qualify: the disk may be a copy from before those keys voted.
	freshKeys []SigningKey
}

func (n *Node) buildReplicaState() *wire.Record_ReplicaState {
	return &wire.Record_ReplicaState{ReplicaState: &wire.ReplicaState{
		IsRecovering:          n.recovery.isRecovering,
		KeyGeneration:         n.recovery.keyGeneration,
		DistrustedKeys:        n.recovery.distrustedKeys,
		Checkpoints:           n.checkpoints.digests,
		EchoedCheckpoints:     n.checkpoints.echoes,
		FirstUnconfirmedIndex: n.recovery.firstUnconfirmedIndex,
		HighestPeerVotes:      n.core.PeerVotes.ListVotes(),
		MemberAuthorities:     n.recovery.memberAuthorities,
	}}
}

func (n *Node) saveReplicaState() {
	n.outbox.Append(&wire.Record{Body: n.buildReplicaState()}, 0)
}

// startRecovery stops votes and answers until keys that are generated from now on are in force (C5).
func (n *Node) startRecovery(rule, reason string) {
	if !n.recovery.isIrreversible() {
		n.enterRecovery(0, rule, reason)
	}
}

// checkPosition compares the records before firstNewIndex with the issuers' position. Until all have answered, the disk
// may be old. A recovery is safe in both cases, but needs q other members, so the missing answers end it too (C3).
func (n *Node) checkPosition(firstNewIndex uint64, issuerPosition Position, isIncomplete bool) {
	position := Position{KeyGeneration: n.recovery.keyGeneration, RecordIndex: firstNewIndex - 1}
	switch {
	case position.IsBefore(issuerPosition):
		n.startRecovery("C3", fmt.Sprintf("the disk is at %+v, but the issuer has seen %+v", position, issuerPosition))
	case isIncomplete && !n.recovery.isRecovering:
		n.enterRecovery(firstNewIndex, "C3", "an issuer that has not answered may know that the disk is old")
	case !isIncomplete && n.recovery.firstUnconfirmedIndex != 0:
		n.recovery.finish()
	}
}

func (e AllIssuersAnswered) applyTo(n *Node) {
	if index := n.recovery.firstUnconfirmedIndex; index != 0 {
		n.checkPosition(index, e.Position, false)
		n.adoptEpoch()
	}
}

// isIrreversible reports a recovery that only new keys can end.
func (r *recoveryState) isIrreversible() bool { return r.isRecovering && r.firstUnconfirmedIndex == 0 }

func (r *recoveryState) finish() {
	r.isRecovering, r.firstUnconfirmedIndex, r.isEndUnsynced, r.freshKeys = false, 0, true, nil
}

func (n *Node) enterRecovery(firstUnconfirmedIndex uint64, rule, reason string) {
	n.recovery.isRecovering, n.recovery.firstUnconfirmedIndex, n.recovery.canReportPosition = true, firstUnconfirmedIndex, false
	n.keys.pending = nil
	n.saveReplicaState()
	n.outbox.Notify(NoticeRecoveryStarted, n.self, rule, reason)
	n.updateVoting()
}

// adoptEpoch runs when the replica starts, when the issuers have confirmed its disk, and whenever the core has started an epoch.
func (n *Node) adoptEpoch() {
	n.adoptMembers()
	recovery, own := &n.recovery, n.getEpoch().GetMemberKeys(n.self)
	if recovery.isRecovering && findKey(recovery.freshKeys, own.ActiveKey) != nil {
		recovery.finish()
	}
	for _, publicKey := range [][]byte{own.ActiveKey, own.StandbyKey} {
		if len(publicKey) > 0 && findKey(n.keys.keys, publicKey) == nil {
			n.startRecovery("C3", "a signing key that is in force is not on the disk")
		}
	}
	if own.AwaitedKey != nil && !n.hasSeenGeneration(own.Generation) {
		n.startRecovery("C3", "the disk is older than the member's revoked keys")
	}
	// Every forgotten vote precedes the installation of keys that this process has generated.
	if pending := n.keys.pending; pending != nil && bytes.Equal(pending.Active.Signer.GetPublicKey(), own.ActiveKey) {
		recovery.distrustedKeys = nil
	}
	// Damage must not delay the epoch, so the next one then updates the list.
	if authorities, err := n.machine.ListMemberAuthorities(recovery.memberAuthorities); err == nil {
		recovery.memberAuthorities = authorities
	}
	if !recovery.isRecovering {
		recovery.keyGeneration = own.Generation
		n.saveReplicaState()
		n.outbox.RunAfterSync(func() {
			recovery.durableGeneration, recovery.canReportPosition = own.Generation, !recovery.isRecovering
			if recovery.isEndUnsynced && !recovery.isRecovering && recovery.keyGeneration == own.Generation {
				recovery.isEndUnsynced = false
				n.outbox.Notify(NoticeRecoveryFinished, n.self, "C5", fmt.Sprintf("epoch=%d", n.getEpoch().Number))
				n.updateVoting()
			}
		})
	}
	n.loadRotationRequest()
	n.updateVoting()
}

// hasSeenGeneration reports whether this disk has held the member's keys of generation.
func (n *Node) hasSeenGeneration(generation uint64) bool {
	hasKey := slices.ContainsFunc(n.keys.keys, func(key SigningKey) bool { return key.Generation >= generation })
	return hasKey || n.recovery.keyGeneration >= generation
}

// reportPosition leaves the issuer's position alone during a recovery, so that putting the right
// disk back still works (C5).
func (n *Node) reportPosition(syncedIndex uint64) {
	if n.recovery.canReportPosition && !n.lacksRestoredState() {
		n.effects.Position = &Position{KeyGeneration: n.recovery.durableGeneration, RecordIndex: syncedIndex}
	}
}

// lacksRestoredState reports a replica of a restored cluster that started on an empty disk, and has installed no
// snapshot. Nobody votes in that epoch.
func (n *Node) lacksRestoredState() bool { return n.genesis.Restore != nil && n.getEpoch().Number == 0 }

// checkSynchronized applies C4: among the first statuses of some q members, this replica included,
// fewer than c are ahead of it. It could not fetch their blocks (C1).
func (n *Node) checkSynchronized() {
	if n.recovery.isSynchronized {
		return
	}
	notAheadCount, aheadCount := 1, 0
	for member, other := range n.peers {
		switch {
		case !other.hasSentStatus || !n.core.IsCounted(member):
		case other.firstExecutedSequence <= n.execution.head.Sequence:
			notAheadCount++
		default:
			aheadCount++
		}
	}
	if notAheadCount+min(aheadCount, n.core.GetConfirmationSize()-1) >= n.members.GetQuorumSize() {
		n.recovery.isSynchronized = true
		n.outbox.Notify(NoticeSynchronized, n.self, "C4", fmt.Sprintf("sequence=%d", n.execution.head.Sequence))
		n.updateVoting()
	}
}

// isUpToDate reports that the replica has met C4 and reached the trusted member list.
func (n *Node) isUpToDate() bool {
	return n.recovery.isSynchronized && n.getEpoch().Version == n.core.GetMembers().Version
}

// updateVoting is the only place that lets the replica sign with its active key.
func (n *Node) updateVoting() {
	serving := &ServingState{Epoch: n.getEpoch(), Members: n.core.GetMembers(), MemberListSteps: n.getConfirmedSteps(), RequestedCheckpoints: &n.backups, PreparedWrites: &n.prepared}
	serving.IsMemberListConfirmed, serving.LogFreshness = n.confirmedListVersion >= serving.Members.Version, &n.freshness
	var signer signature.Signer
	if key := n.findVotingKey(); key != nil && n.isUpToDate() && !n.isAwaitingReplacement() {
		if signer = key.GetMemberSigner(); !n.core.IsBehindRestoredLock() && !n.isStateRegressed() {
			serving.ActiveKey = cmp.Or(findKey(n.keys.recertified, key.Signer.GetPublicKey()), key)
		}
	}
	n.core.SetSigner(signer)
	n.serving.Store(serving)
	n.effects.HasReadStateChanged, n.reporter.isDue = true, true
}

// checkForgottenVote stops using a key under which a peer shows a vote that the disk does not
// remember (C3). It does not start a recovery: the key may be a retired one that a Byzantine member
// has stolen, and a lagging replica must then vote again as soon as it has caught up.
func (n *Node) checkForgottenVote(member int, vote *wire.Vote) {
	if vote.GetBallot() == nil || n.recovery.isIrreversible() || !n.core.IsAboveOwnVotes(vote.Ballot) || !n.core.ChargeSignatureChecks(member, 1+len(n.keys.keys)) {
		return
	}
	keyID := n.identifyOwnKey(vote)
	if keyID == nil || n.isDistrusted(keyID) {
		return
	}
	n.recovery.distrustedKeys = append(slices.Clip(n.recovery.distrustedKeys), keyID)
	n.saveReplicaState()
	n.outbox.Notify(NoticeKeyDistrusted, n.self, "C3", fmt.Sprintf(
		"a peer holds a vote of this replica for epoch=%d view=%d sequence=%d that the disk lacks",
		vote.Ballot.Epoch, vote.Ballot.View, vote.Ballot.Sequence))
	n.updateVoting()
}

// identifyOwnKey returns the public key with which this member signed vote, or nil. For an interim key it returns
// the barrier's digest, which stands for all interim keys that name it.
func (n *Node) identifyOwnKey(vote *wire.Vote) []byte {
	message := membership.BuildBallotBytes(n.genesis.ClusterID, vote.Ballot)
	for _, key := range n.keys.keys {
		if publicKey := key.Signer.GetPublicKey(); n.verifier.Verify(publicKey, message, vote.Signature) {
			return publicKey
		}
	}
	identity, err := n.members.IdentifySigner(message, vote.Signature, nil)
	if err != nil || identity.Member != n.self || identity.Interim == nil {
		return nil
	}
	return identity.Interim.BarrierDigest[:]
}

func (n *Node) isDistrusted(publicKey []byte) bool {
	return containsKey(n.recovery.distrustedKeys, publicKey)
}

// isAwaitingReplacement reports that the replica cannot vote until the others have ordered new keys for it,
// and it has synced that.
func (n *Node) isAwaitingReplacement() bool {
	own := n.getEpoch().GetMemberKeys(n.self)
	isDistrusted := n.isDistrusted(own.ActiveKey) || n.isDistrusted(own.AwaitedKey.GetBarrierDigest())
	return n.recovery.isRecovering || n.recovery.isEndUnsynced || isDistrusted
}
