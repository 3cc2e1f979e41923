package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/catchup"
	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrCorruptLog reports a WAL that contradicts itself or the state store.
var ErrCorruptLog = errors.New("the WAL is corrupt")

// Open restores a replica from its disk (C4), and enters recovery if that disk is empty, damaged or
// old (C5). If only the state is damaged, the node rebuilds it and then asks to be reopened (C7).
func Open(config Config, now time.Time) (*Node, error) {
	if config.IsForked && !config.IsDiskDamaged {
		return nil, fmt.Errorf("%w: %w", ErrCorruptLog, ErrForked)
	}
	if config.MustVerifyState {
		return openForRebuild(config, now, mvcc.ErrCorrupt)
	}
	n, err := openWithReplay(config, now)
	if errors.Is(err, mvcc.ErrCorrupt) {
		return openForRebuild(config, now, err)
	}
	return n, err
}

func openWithReplay(config Config, now time.Time) (*Node, error) {
	machine, err := state.Open(config.Store, config.Genesis)
	if err != nil {
		return nil, err
	}
	n := &Node{
		self:      config.Self,
		genesis:   config.Genesis,
		limits:    config.Limits,
		verifier:  config.Verifier,
		machine:   machine,
		database:  machine.GetDatabase(),
		scrub:     scrubState{pace: config.Scrub, dueTime: now},
		repair:    repairState{retryTimes: map[*mvcc.DamagedChunk]time.Time{}},
		startTime: now,
		clock:     consensus.Clock{Now: now},
		keys:      keyring{keys: slices.Clone(config.Keys)},
	}
	n.log = catchup.Log{Store: config.LogSpill, StartJob: n.startTransferJob, HandleStoreError: func(err error) {
		n.outbox.Notify(NoticeLogSpillFailed, n.self, "O7", err.Error())
	}}
	n.checkpoints.pacer.sleep = config.PauseCheckpoint
	if config.TrustedMembers != nil {
		n.confirmedListVersion = config.TrustedMembers.Version
	}
	if err := n.restore(config); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Node) restore(config Config) error {
	replay := walReplay{node: n, blocksByDigest: map[wire.Digest]*operation.Block{}}
	if err := checkStateReachesLog(config, n.database.GetSequence()); err != nil {
		return err
	}
	for _, record := range config.Records {
		if err := replay.applyRecord(record); err != nil {
			return fmt.Errorf("replay WAL record %d: %w", record.Index, err)
		}
	}
	n.checkpoints.loadStatements(replay.replicaState)
	snapshot := n.machine.GetDatabase().OpenDurableSnapshot()
	if snapshot != nil {
		n.checkpoints.addSnapshot(snapshot)
		n.checkpoints.earlier.endSequence = snapshot.Sequence
	}
	if err := n.resumeConsensus(&replay, config.TrustedMembers); err != nil {
		return err
	}
	n.reportLostCheckpoint()
	n.core.CoreCount, n.core.IsSaturated = config.CoreCount, config.IsSaturated
	n.core.PeerVotes = replay.peerVotes

	n.recovery.isRecovering = replay.replicaState.GetIsRecovering()
	n.recovery.keyGeneration = replay.replicaState.GetKeyGeneration()
	n.recovery.distrustedKeys = replay.replicaState.GetDistrustedKeys()
	n.recovery.memberAuthorities = replay.replicaState.GetMemberAuthorities()
	n.recovery.firstUnconfirmedIndex = replay.replicaState.GetFirstUnconfirmedIndex()
	firstNewIndex := cmp.Or(n.recovery.firstUnconfirmedIndex, replay.lastIndex+1)
	// The recovery is the first new record, because any other would bring an old disk closer to the
	// issuer's position without saying that it is old (C3).
	if config.IsDiskDamaged {
		n.startRecovery("C5", "the disk was corrupt")
	}
	n.checkPosition(firstNewIndex, config.IssuerPosition, config.IsIssuerPositionIncomplete)
	n.startSegment()
	n.publishStatements()
	n.adoptEpoch()
	return n.effects.Failure
}

func (n *Node) resumeConsensus(replay *walReplay, trustedMembers *membership.MemberList) error {
	head := n.machine.GetHead()
	n.execution.head, n.execution.skippedSequence, n.execution.progressTime = head, head.Sequence, n.clock.Now
	n.execution.releasedSequence = head.Sequence
	if n.log.GetLast() != getReference(head) {
		n.log.Reset(getReference(head))
	}
	if replay.voting.GetEpoch() > head.Epoch.Number {
		return fmt.Errorf("%w: it has started epoch %d, but the state is in epoch %d", ErrCorruptLog, replay.voting.GetEpoch(), head.Epoch.Number)
	}
	// The epoch of an executed block has started, even if this replica got there by a snapshot.
	epoch, err := n.machine.GetEpoch(max(replay.voting.GetEpoch(), head.BlockEpoch))
	if err != nil {
		return err
	}
	durable := consensus.DurableState{
		Epoch:    epoch,
		HasEnded: epoch.Number < head.Epoch.Number,
		Head:     consensus.Head{Reference: getReference(head), Time: head.Time, Commit: n.log.GetLastCommit()},
		Voting:   replay.voting,
		Lock:     replay.lock,
	}
	n.prepared.maxClockSkew = time.Duration(n.genesis.Message.Parameters.MaxClockSkewNs)
	for _, block := range replay.blocks {
		if block.Sequence > head.Sequence {
			durable.Blocks = append(durable.Blocks, block)
			n.prepared.AddBlock(block, head.Epoch.MemberList, time.Time{})
		}
	}
	n.outbox = consensus.NewOutbox(replay.lastIndex)
	n.core, err = consensus.NewCore(consensus.Config{
		Self:             n.self,
		TrustedMembers:   trustedMembers,
		MaxClockSkew:     n.prepared.maxClockSkew,
		FirstBlockRules:  rules.SelectRevision(n.genesis.Message.ProtocolVersion),
		Verifier:         n.verifier,
		Clock:            &n.clock,
		Outbox:           n.outbox,
		HandlePrepare:    n.recordPreparedBlock,
		HandleDecision:   n.handleDecision,
		ReleaseDecisions: n.releaseDecisions,
	}, durable)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptLog, err)
	}
	if head.Sequence > 0 { // Founders that run v0.4.0 ignore the genesis record's revision, so the log's may be lower.
		n.core.RaiseRules(head.Rules)
	}
	if memberCount := n.core.GetMembers().GetMemberCount(); n.self < 0 || n.self >= memberCount {
		return fmt.Errorf("member index %d is outside the member list of %d entries", n.self, memberCount)
	}
	n.fetcher = catchup.NewFetcher(catchup.Config{
		Core:                   n.core,
		Clock:                  &n.clock,
		Outbox:                 n.outbox,
		Database:               n.database,
		StartJob:               n.startTransferJob,
		GetMinSnapshotSequence: n.getMinTransferSequence,
		GetOwnCheckpoints:      func() []*wire.Checkpoint { return n.checkpoints.digests },
		GetOwnStatements: func() *wire.Status {
			return &wire.Status{Checkpoints: n.checkpoints.statements, IsDiskInDoubt: n.recovery.isRecovering}
		},
	})
	return nil
}

// walReplay accumulates the WAL's records, and executes the decisions above the checkpoint.
type walReplay struct {
	node      *Node
	lastIndex uint64
	// blocks and blocksByDigest hold the logged blocks above the last decision.
	blocks         []*operation.Block
	blocksByDigest map[wire.Digest]*operation.Block
	voting         *wire.VotingState
	lock           *wire.Certificate
	replicaState   *wire.ReplicaState
	peerVotes      consensus.PeerVotes
}

func (r *walReplay) applyRecord(record *wire.Record) error {
	if r.lastIndex != 0 && record.Index != r.lastIndex+1 {
		return fmt.Errorf("%w: expected index %d", ErrCorruptLog, r.lastIndex+1)
	}
	r.lastIndex = record.Index
	var sequence uint64
	switch body := record.Body.(type) {
	case *wire.Record_Block:
		// This replica verified the block before it logged it.
		block, err := operation.DecodeCommittedBlock(body.Block, r.node.genesis.ClusterID)
		if errors.Is(err, rules.ErrUnsupported) { // The log is intact, and a later build reads it.
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrCorruptLog, err)
		}
		r.blocks, r.blocksByDigest[block.Digest], sequence = append(r.blocks, block), block, block.Sequence
	case *wire.Record_Commit:
		if err := r.applyCommit(body.Commit); err != nil {
			return err
		}
		sequence = body.Commit.Ballot.Sequence
	case *wire.Record_VotingState:
		r.voting = body.VotingState
	case *wire.Record_Lock:
		r.lock = body.Lock
	case *wire.Record_ReplicaState:
		r.replicaState = body.ReplicaState
	default:
		return fmt.Errorf("%w: the record has no body", ErrCorruptLog)
	}
	addPeerVotes(&r.peerVotes, record)
	r.node.wal.trackRecord(consensus.Record{Record: record, Sequence: sequence})
	return nil
}

// addPeerVotes adds the votes in record, with which a peer can find that its disk is old (C3).
func addPeerVotes(votes *consensus.PeerVotes, record *wire.Record) {
	if certificate := cmp.Or(record.GetCommit(), record.GetLock()); certificate != nil {
		votes.AddCertificate(certificate)
	}
	for _, vote := range record.GetReplicaState().GetHighestPeerVotes() {
		votes.AddVote(vote)
	}
}

func (r *walReplay) applyCommit(commit *wire.Certificate) error {
	n := r.node
	last, err := consensus.DecodeReference(&wire.BlockReference{Sequence: commit.GetBallot().GetSequence(), Digest: commit.GetBallot().GetDigest()})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptLog, err)
	}
	chain := r.traceChain(last.Digest)
	r.blocks = slices.DeleteFunc(r.blocks, func(block *operation.Block) bool {
		isPassed := block.Sequence <= last.Sequence
		if isPassed {
			delete(r.blocksByDigest, block.Digest)
		}
		return isPassed
	})
	// Below the checkpoint, a chain may start in a segment that was deleted.
	if len(chain) > 0 {
		n.log.AppendDecision(consensus.Decision{Blocks: chain, Commit: commit})
	}
	for _, block := range chain {
		if err := r.executeBlock(block); err != nil {
			return err
		}
	}
	if head := n.machine.GetHead(); head.Sequence < last.Sequence {
		return fmt.Errorf("%w: block %d is committed, but blocks after %d are missing", ErrCorruptLog, last.Sequence, head.Sequence)
	}
	return nil
}

// traceChain returns the logged block with this digest and its undecided ancestors, oldest first.
func (r *walReplay) traceChain(last wire.Digest) (chain []*operation.Block) {
	for block := r.blocksByDigest[last]; block != nil; block = r.blocksByDigest[block.Parent] {
		chain = append(chain, block)
	}
	slices.Reverse(chain)
	return chain
}

func (r *walReplay) executeBlock(block *operation.Block) error {
	n := r.node
	head := n.machine.GetHead()
	if block.Sequence <= head.Sequence {
		return nil
	}
	if block.Parent != head.Digest {
		return fmt.Errorf("%w: block %d does not follow the executed block %d", ErrCorruptLog, block.Sequence, head.Sequence)
	}
	execution, err := n.machine.Execute(block)
	if err != nil {
		return err
	}
	// The audit log is synced only before checkpoints, so it may have lost these entries.
	n.effects.AuditBatches = append(n.effects.AuditBatches, execution.AuditBatches...)
	if execution.Checkpoint != nil {
		n.checkpoints.pending = append(n.checkpoints.pending, execution.Checkpoint)
	}
	return nil
}

func getReference(head state.Head) consensus.Reference {
	return consensus.Reference{Sequence: head.Sequence, Digest: head.Digest}
}
