// Package node is one replica's logic. It ties consensus to execution, key rotation, catch-up and
// recovery, as a deterministic function from events to effects that performs no I/O of its own.
// Rule numbers refer to docs/internals/protocol.md.
package node

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Config is what a replica knows when it starts.
type Config struct {
	Genesis *membership.Genesis
	// Self is an index into the later of the genesis member list and TrustedMembers.
	Self int
	// TrustedMembers, if not nil, is a member list of this cluster that is known to have been in force.
	// A replica whose state is older asks its members instead of those of its own epoch (R7).
	TrustedMembers *membership.MemberList
	Store          mvcc.Store
	Verifier       *signature.Verifier
	// LogSpill holds the blocks that a lagging member needs beyond Limits.RetainedLogBytes. It may be nil.
	LogSpill catchup.SpillStore
	// Keys are the signing keys on the replica's disk.
	Keys []SigningKey
	// Records is the whole WAL, oldest first. All of it is durable.
	Records []*wire.Record
	// IssuerPosition is the highest position that the replica ever reported (C3).
	IssuerPosition Position
	// IsIssuerPositionIncomplete reports that an issuer which has not answered may hold a higher one.
	IsIssuerPositionIncomplete bool
	// IsDiskDamaged reports that the caller replaced a corrupt disk with an empty one.
	IsDiskDamaged bool
	// MustVerifyState reports that the previous node failed with mvcc.ErrCorrupt.
	MustVerifyState bool
	// IsForked reports that the previous node failed with ErrForked.
	IsForked bool
	// Scrub paces the search for damage. With the zero value, only reads find it.
	Scrub ScrubPace
	// PauseCheckpoint is called on the CheckpointLane between two steps of a checkpoint. It may be nil.
	PauseCheckpoint func(duration time.Duration)
	// CoreCount and IsSaturated are those of consensus.Config.
	CoreCount   int
	IsSaturated func() bool
	Limits      Limits
}

// Limits are the settings in which replicas may differ.
type Limits struct {
	// RetainedLogBytes is how much of the committed log stays in memory for lagging peers (O7).
	RetainedLogBytes int
	// SegmentBytes is the size at which a new WAL segment starts.
	SegmentBytes int
}

// DefaultLimits returns the limits of a production replica.
func DefaultLimits() Limits {
	return Limits{RetainedLogBytes: 96 << 20, SegmentBytes: 32 << 20}
}

// Node is one replica. HandleEvent, TakeEffects, GetStatus and Close belong to one goroutine.
type Node struct {
	self     int
	genesis  *membership.Genesis
	limits   Limits
	verifier *signature.Verifier
	machine  *state.Machine
	// database is that of machine, except during a rebuild.
	database  *mvcc.Database
	startTime time.Time

	clock   consensus.Clock
	outbox  *consensus.Outbox
	core    *consensus.Core
	effects Effects

	wal         walTracker
	log         catchup.Log
	execution   executionState
	checkpoints checkpointState
	backups     RequestedCheckpoints
	prepared    PreparedWrites
	freshness   LogFreshness
	keys        keyring
	interim     interimKeyring
	recovery    recoveryState
	peers       []*peer
	reporter    statusReporter
	fetcher     *catchup.Fetcher
	scrub       scrubState
	repair      repairState
	// rebuild is nil unless damage keeps the replica from replaying its WAL.
	rebuild *rebuildState

	// members is the list that peers is laid out for.
	members *membership.MemberList
	// memberListSteps leads to the member list of the started epoch.
	memberListSteps []*wire.MemberListStep
	// confirmedListVersion is that of the latest member list that is known to have committed a block.
	confirmedListVersion uint64
	forkQueryTime        time.Time

	serving               atomic.Pointer[ServingState]
	authenticatedRequests operation.RequestCache
	isPrimary             atomic.Bool
	// replacement is nil until the replica first replaces a damaged state (C7).
	replacement atomic.Pointer[replacementPhase]
}

// HandleEvent takes one input. The caller calls TakeEffects after one or more events.
func (n *Node) HandleEvent(now time.Time, event Event) {
	n.clock.Now = now
	if n.effects.Failure == nil {
		event.applyTo(n)
	}
}

// TakeEffects takes every step that is possible at now, and returns what the caller must do.
func (n *Node) TakeEffects(now time.Time) Effects {
	n.clock.Now = now
	if n.effects.Failure == nil {
		n.advance()
	}
	if failure := n.effects.Failure; failure != nil {
		return Effects{Failure: failure}
	}
	n.isPrimary.Store(n.core.IsPrimary())
	effects := n.effects
	n.effects = Effects{}
	effects.Records, effects.MustSync = n.takeRecords(), n.requestSync()
	effects.Messages, n.outbox.Messages = n.outbox.Messages, nil
	effects.Notices, n.outbox.Notices = n.outbox.Notices, nil
	effects.Deadline = n.clock.TakeDeadline()
	effects.Changes.Sequence, effects.Changes.SkippedSequence = n.execution.head.Sequence, n.execution.skippedSequence
	return effects
}

func (n *Node) advance() {
	if err := n.core.CheckRulesSupport(); err != nil {
		n.fail(err)
		return
	}
	if n.rebuild != nil {
		n.advanceRebuild()
		return
	}
	n.expireBindings()
	if !n.isStateRegressed() && n.core.CanStartNextEpoch(n.execution.head.Epoch.MemberList, n.recovery.isRecovering) {
		n.core.StartEpoch(n.execution.head.Epoch)
		n.adoptEpoch()
	}
	n.confirmMemberList()
	n.checkSynchronized()
	n.requestInterimKey()
	n.rotateKeys()
	n.fetcher.AdvanceLog()
	n.advanceScrub()
	n.advanceRepair()
	n.advanceTransfer()
	n.core.SetLogFetchSequence(n.fetcher.GetLogFetchSequence())
	n.applyCheckpointLag()
	n.core.Advance()
	n.freshness.observeExecution(n.execution.head.Sequence, n.prepared.getPrepareTime(n.execution.head.Digest), n.clock.GetWallTime(), n.core.GetBaseTimeout())
	n.prepared.removeDecided(n.getEpoch().Number, getReference(n.execution.head), n.clock.GetWallTime())
	n.executeNextBatch()
	n.persistNextCheckpoint()
	n.sendStatuses()
	n.completeProofs()
}

// Close releases the node's snapshots. No job may be running.
func (n *Node) Close() {
	releaseSnapshots(n.checkpoints.pinned)
	releaseSnapshots(n.checkpoints.unpinned)
	n.backups.releaseSnapshot()
	n.database.Close()
}

func (n *Node) fail(err error) {
	if n.effects.Failure == nil {
		n.effects.Failure = err
	}
}

// startJob runs work on a lane, then the step that work returns on the node's goroutine. An error
// stops the replica.
func (n *Node) startJob(lane Lane, work func() (next func(), err error)) {
	n.effects.Jobs = append(n.effects.Jobs, Job{Lane: lane, Run: func() Event {
		next, err := work()
		if err != nil {
			return jobResult(func() { n.fail(err) })
		}
		return jobResult(next)
	}})
}

func (n *Node) startTransferJob(work func() (next func(), err error)) { n.startJob(TransferLane, work) }

func (n *Node) getEpoch() *membership.Epoch { return n.core.GetEpoch() }
