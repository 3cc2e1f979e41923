package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

const (
	// executionBatchBytes bounds one execution job, so that a backlog does not delay the first replies.
	executionBatchBytes = 256 << 10
	// replayBatchBytes replaces it while nobody waits for the replies, because the lane is idle between two jobs.
	replayBatchBytes = 2 << 20
)

// executionState tracks the committed blocks on their way through the state machine.
type executionState struct {
	// head is the last block whose execution this goroutine has seen.
	head state.Head
	// skippedSequence is Changes.SkippedSequence.
	skippedSequence uint64
	// committed holds the blocks that are not executed yet. Those up to releasedSequence can be.
	committed []*operation.Block
	// releasedSequence is the last block that the core has released. No later one is exposed (O5).
	releasedSequence uint64
	// jobStartTime is zero while the execution lane is idle.
	jobStartTime time.Time
	// waitStartTime is zero unless maxPendingCheckpointCount checkpoints are pending.
	waitStartTime time.Time
	// progressTime is when the replica started, or last executed a block while it could vote for another.
	progressTime time.Time
}

type executedBlock struct {
	*state.Execution
	block   *operation.Block
	results *operation.BlockResults
}

func (n *Node) handleDecision(decision consensus.Decision) {
	n.log.AppendDecision(decision)
	n.execution.committed = append(n.execution.committed, decision.Blocks...)
	for _, block := range decision.Blocks {
		n.finishStage(block, StageVotes)
	}
}

func (n *Node) releaseDecisions(sequence uint64) {
	n.execution.releasedSequence = max(n.execution.releasedSequence, sequence)
}

// isFarBehind reports that a correct member has executed a block that this replica is too far behind to prepare (O1).
// No current vote or reply then waits for its disk or its cores, so the replay may use them freely.
func (n *Node) isFarBehind() bool {
	return n.fetcher.GetConfirmedSequence() > n.execution.head.Sequence+consensus.MaxUnexecutedBlockCount
}

func (n *Node) executeNextBatch() {
	ready := n.execution.committed[:n.execution.releasedSequence-n.execution.head.Sequence]
	if n.repair.isExecutionSuspended || n.isReplacingState() {
		return
	}
	if len(ready) == 0 || !n.execution.jobStartTime.IsZero() || !n.hasRoomForCheckpoint() {
		return
	}
	n.execution.jobStartTime = n.clock.Now
	machine, epochDigest := n.machine, n.getEpoch().Digest
	maxBatchBytes := executionBatchBytes
	if n.isFarBehind() {
		maxBatchBytes = replayBatchBytes
	}
	n.startJob(ExecutionLane, func() (func(), error) {
		var batch []executedBlock
		byteCount := 0
		for _, block := range ready {
			// Execute fails on a block after a barrier, so every block here is of the started epoch.
			execution, err := machine.Execute(block)
			if errors.Is(err, mvcc.ErrCorrupt) { // The block has had no effect, and runs again after the repair (C7).
				return func() {
					n.repair.isExecutionSuspended = true
					n.finishBatch(batch)
				}, nil
			} else if err != nil {
				return nil, fmt.Errorf("execute block %d: %w", block.Sequence, err)
			}
			executed := executedBlock{Execution: execution, block: block}
			if len(block.Requests) > 0 {
				executed.results = operation.NewBlockResults(epochDigest, block, execution.Results)
			}
			batch = append(batch, executed)
			if byteCount += len(block.Encoded); byteCount >= maxBatchBytes || execution.Checkpoint != nil {
				break
			}
		}
		return func() { n.finishBatch(batch) }, nil
	})
}

func (n *Node) finishBatch(batch []executedBlock) {
	n.reporter.observeDiskLatency(n.clock.Now.Sub(n.execution.jobStartTime))
	n.execution.jobStartTime = time.Time{}
	if len(batch) > 0 && !n.areCheckpointsStuck() && n.isHeardByQuorum() {
		n.execution.progressTime = n.clock.Now
	}
	clear(n.execution.committed[:len(batch)])
	n.execution.committed = n.execution.committed[len(batch):]
	n.effects.HasReadStateChanged = true
	n.core.SetNextTimerTime(n.machine.GetNextTimerTime())
	for _, executed := range batch {
		isBarrier := executed.Head.Epoch.Number != executed.Head.BlockEpoch
		n.execution.head = executed.Head
		changes := &n.effects.Changes
		changes.Keys, changes.AccessScopes = append(changes.Keys, executed.ChangedKeys...), append(changes.AccessScopes, executed.AccessScopes...)
		wasBehind := n.core.IsBehindRestoredLock()
		n.core.RaiseRules(executed.Head.Rules)
		n.core.HandleExecution(executed.block, isBarrier)
		if wasBehind {
			n.updateVoting()
		}
		n.signResults(executed.results)
		n.finishStage(executed.block, StageExecution)
		if executed.results != nil {
			n.reporter.activityTime = n.clock.Now
		}
		n.effects.AuditBatches = append(n.effects.AuditBatches, executed.AuditBatches...)
		n.effects.DeniedWrites = append(n.effects.DeniedWrites, executed.DeniedWrites...)
		if executed.Checkpoint != nil {
			// The last checkpoints of a replay would otherwise make execution wait again.
			executed.Checkpoint.IsUrgent = n.isFarBehind()
			n.checkpoints.pending = append(n.checkpoints.pending, executed.Checkpoint)
			n.backups.recordRequests(executed.CheckpointRequesters, executed.Head.Sequence)
			if len(executed.CheckpointRequesters) > 0 {
				n.checkpoints.pacer.requestedSequence = executed.Head.Sequence
			}
		}
		if isBarrier || executed.HasAdmissionChanged {
			n.recheckBindings()
		}
		if executed.block.HasMembershipCommands() || executed.HasAdmissionChanged {
			n.loadRotationRequest()
		}
		if isBarrier {
			n.reporter.isDue = true // The peers wait for this statement (M2).
		}
	}
}

// signResults signs one EXECUTED statement for all requests of a block (O6).
func (n *Node) signResults(results *operation.BlockResults) {
	key := n.serving.Load().ActiveKey
	if results == nil || key == nil {
		return
	}
	n.effects.SignedBlocks = append(n.effects.SignedBlocks, &SignedBlock{
		Epoch:     n.getEpoch(),
		Results:   results,
		Signature: key.GetMemberSigner().Sign(operation.BuildExecutedBytes(n.genesis.ClusterID, results.Executed)),
	})
}
