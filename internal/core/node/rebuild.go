package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// rebuildRetryInterval is how long a rebuild without a source lasts before the disk is read again, because a read
// error may have ended.
const rebuildRetryInterval = 15 * time.Second

var errRebuildEnded = errors.New("the rebuild of the state has ended")

// MustReopen reports whether the caller continues after Effects.Failure with another node on the same disk, and the
// value of Config.MustVerifyState for that one.
func MustReopen(failure error) (mustReopen, mustVerifyState bool) {
	mustVerifyState = errors.Is(failure, mvcc.ErrCorrupt)
	return mustVerifyState || errors.Is(failure, errRebuildEnded) || errors.Is(failure, ErrForked), mustVerifyState
}

// rebuildState belongs to a node whose state is too damaged to replay the WAL (C7). It has no key and writes no record,
// so its votes, lock and position outlast the damage. Its machine stays at genesis, and only its database is the disk's.
type rebuildState struct {
	// minSequence is the lowest checkpoint from which the WAL reaches all that the replica has executed.
	minSequence uint64
	// progressTime is when the node was opened, or last had a transfer.
	progressTime time.Time
	// memberAuthorities is from the WAL, and stands in for the state's revocations.
	memberAuthorities []*wire.MemberAuthority
}

// checkAuthorities returns state.ErrRevoked for a binding under a CA that the WAL shows as revoked, or that precedes
// the member's latest one and so may be revoked. Its thief would count toward the statements of a checkpoint (C2).
func (r *rebuildState) checkAuthorities(binding *membership.Binding) error {
	if binding.Member >= len(r.memberAuthorities) {
		return nil
	}
	latest := r.memberAuthorities[binding.Member]
	for _, authority := range []*wire.RootSigned{binding.Channel.RootSigned, binding.Signing.RootSigned} {
		isTrusted := authority.GetNotBeforeS() >= latest.NotBeforeS
		if bytes.Equal(authority.GetFingerprint(), latest.Fingerprint) {
			isTrusted = !latest.IsRevoked
		}
		if !isTrusted {
			return fmt.Errorf("%w: member=%d: the WAL shows its CA as revoked or replaced", state.ErrRevoked, binding.Member)
		}
	}
	return nil
}

// saveRevokedAuthorities logs a revoked certificate for checkAuthorities before the next epoch does.
func (n *Node) saveRevokedAuthorities() {
	previous := n.recovery.memberAuthorities
	authorities, err := n.machine.ListMemberAuthorities(previous)
	isEqual := func(first, second *wire.MemberAuthority) bool {
		return first.NotBeforeS == second.NotBeforeS && first.IsRevoked == second.IsRevoked
	}
	if err != nil || n.recovery.isRecovering { // Damage must not delay execution, and the next epoch updates the list.
		return
	}
	if n.recovery.memberAuthorities = authorities; !slices.EqualFunc(authorities, previous, isEqual) {
		n.saveReplicaState()
	}
}

// saveBoundAuthority logs the CA of a member's binding if its keys have named none, as after a restore. Otherwise any
// revocation by its company would make checkAuthorities refuse it.
func (n *Node) saveBoundAuthority(member int) {
	binding, authorities := n.peers[member].binding, slices.Clone(n.recovery.memberAuthorities)
	if binding == nil || n.rebuild != nil || member >= len(authorities) || authorities[member].Fingerprint != nil {
		return
	}
	authorities[member] = authorities[member].CloneVT() // A record that is not written yet may refer to it.
	authority, bound := authorities[member], binding.Channel.RootSigned
	// A restore admits a CA by its date.
	authority.Fingerprint, authority.NotBeforeS = bound.GetFingerprint(), max(authority.NotBeforeS, bound.GetNotBeforeS())
	n.recovery.memberAuthorities = authorities
	n.saveReplicaState()
}

// findMinStateSequence returns the lowest checkpoint that the WAL continues without a gap.
func findMinStateSequence(config Config) (minSequence uint64) {
	var lastSequence uint64
	isLogged := map[uint64]bool{}
	for _, record := range config.Records {
		if record.GetBlock() != nil {
			if header, err := operation.DecodeBlockHeader(record.GetBlock()); err == nil {
				isLogged[header.Sequence] = true
			}
		}
		committedSequence := record.GetCommit().GetBallot().GetSequence()
		for sequence := committedSequence; sequence > lastSequence; sequence-- {
			if !isLogged[sequence] {
				minSequence = sequence
				break
			}
		}
		lastSequence = max(lastSequence, committedSequence)
		// A checkpoint beyond the decisions was installed, or its blocks are truncated.
		for _, checkpoint := range record.GetReplicaState().GetCheckpoints() {
			if checkpoint.Sequence > lastSequence {
				minSequence, lastSequence = checkpoint.Sequence, checkpoint.Sequence
			}
		}
	}
	return minSequence
}

// checkStateReachesLog returns mvcc.ErrCorrupt for a state that is older than the WAL requires. A store that has lost
// its newest files looks like an intact one with an earlier checkpoint.
func checkStateReachesLog(config Config, stateSequence uint64) error {
	if minSequence := findMinStateSequence(config); stateSequence < minSequence {
		return fmt.Errorf("%w: the state is at block %d, and the WAL starts after block %d",
			mvcc.ErrCorrupt, stateSequence, minSequence)
	}
	return nil
}

// reportLostCheckpoint raises the alarm for a store that has lost its newest files, if the WAL has replaced them. A
// digest is logged only after its checkpoint is durable.
func (n *Node) reportLostCheckpoint() {
	digests, sequence := n.checkpoints.digests, n.checkpoints.getLatestSequence()
	if len(digests) > 0 && digests[len(digests)-1].Sequence > sequence {
		detail := fmt.Sprintf("checkpoint %d is lost, so the WAL was replayed from block %d",
			digests[len(digests)-1].Sequence, sequence+1)
		n.outbox.Notify(NoticeStateDamaged, n.self, "C7", detail)
		n.outbox.Notify(NoticeStateRepaired, n.self, "C7", detail)
	}
}

func openForRebuild(config Config, now time.Time, cause error) (*Node, error) {
	if err := checkLoggedRules(config); err != nil {
		return nil, err
	}
	database, err := mvcc.Open(config.Store)
	if errors.Is(err, mvcc.ErrCorrupt) {
		database, err = mvcc.OpenForReplacement(config.Store)
	}
	if err != nil {
		return nil, err
	}
	n, err := openWithReplay(Config{
		Genesis: config.Genesis, Self: config.Self, TrustedMembers: config.TrustedMembers,
		Store: mvcc.NewMemoryStore(), Verifier: config.Verifier, Limits: config.Limits,
		CoreCount: config.CoreCount, IsSaturated: config.IsSaturated,
		IsDiskDamaged: true, // The peers must not count on its votes or statements.
	}, now)
	if err != nil {
		database.Close()
		return nil, err
	}
	n.database, n.fetcher.Database = database, database
	n.rebuild = &rebuildState{progressTime: now, minSequence: max(1, findMinStateSequence(config))}
	for _, record := range config.Records {
		if saved := record.GetReplicaState(); saved != nil {
			n.checkpoints.loadStatements(saved)
			n.rebuild.memberAuthorities = saved.MemberAuthorities
		}
		addPeerVotes(&n.core.PeerVotes, record)
	}
	if snapshot := database.OpenDurableSnapshot(); snapshot != nil {
		n.checkpoints.addSnapshot(snapshot)
		n.publishStatements()
	}
	n.outbox.Notices = nil // No recovery has started.
	n.outbox.Notify(NoticeStateDamaged, n.self, "C7", fmt.Sprintf("the state is rebuilt before the start: %v", cause))
	return n, nil
}

func isRebuildMessage(message *wire.PeerMessage) bool {
	switch message.Body.(type) {
	case *wire.PeerMessage_Status, *wire.PeerMessage_NextMemberList,
		*wire.PeerMessage_SnapshotRequest, *wire.PeerMessage_SnapshotResponse,
		*wire.PeerMessage_RepairRequest, *wire.PeerMessage_RepairResponse:
		return true
	default:
		return false
	}
}

// advanceRebuild verifies the whole state without pauses, so that the replay meets no further damage.
func (n *Node) advanceRebuild() {
	n.expireBindings()
	snapshot := n.checkpoints.getLatest()
	isVerified := snapshot == nil || n.scrub.passCount > 0
	if !isVerified && !n.scrub.isRunning {
		n.scrubNextChunk(snapshot)
	}
	n.advanceRepair()
	if n.mustReplaceState() {
		n.fetcher.StartTransfer()
	}
	isIntact := !n.mustReplaceState() && len(n.database.ListDamagedChunks()) == 0
	hasNoSource := n.fetcher.GetTransfer() == nil && n.clock.IsDue(n.rebuild.progressTime.Add(rebuildRetryInterval))
	if isVerified && (isIntact || (snapshot == nil && hasNoSource)) {
		n.fail(errRebuildEnded)
	}
	if n.fetcher.GetTransfer() != nil && n.mustReplaceState() {
		n.rebuild.progressTime = n.clock.Now
		n.advanceTransfer()
	}
	n.core.Advance()
	n.sendStatuses()
	n.outbox.Records = nil
	n.wal.requestedIndex = n.outbox.GetRequiredIndex()
}

func (n *Node) installRebuiltState() {
	transfer := n.fetcher.GetTransfer()
	transfer.IsInstalling = true
	restore := transfer.Restore
	n.startJob(TransferLane, func() (func(), error) {
		snapshot, err := restore.Finish()
		if err != nil {
			return nil, fmt.Errorf("install checkpoint %d: %w", restore.Sequence, err)
		}
		snapshot.Release()
		return nil, errRebuildEnded
	})
}

// checkLoggedRules returns rules.ErrUnsupported if the WAL has a block that only a later build decodes. A rebuild would
// take that block for missing, and replace an intact state.
func checkLoggedRules(config Config) error {
	for _, record := range config.Records {
		if _, err := operation.DecodeCommittedBlock(record.GetBlock(), config.Genesis.ClusterID); errors.Is(err, rules.ErrUnsupported) {
			return err
		}
	}
	return nil
}
