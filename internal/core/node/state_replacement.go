package node

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// replacementPhase is immutable. Another one is published when a checkpoint starts to replace the machine's state, and
// when the machine has again executed every block. In between, the machine lacks writes and revocations that this
// replica has confirmed, so nothing that is read from it may have an effect (C7).
type replacementPhase struct {
	// confirmedHead is what the replica had executed before the replacement.
	confirmedHead state.Head
	isRegressed   bool
}

func (n *Node) isStateRegressed() bool { return n.hasStateRegressedSince(n.replacement.Load()) }

// hasStateRegressedSince reports whether a result from the machine must be discarded. The caller has loaded phase
// before it used the machine, because a whole replacement can fall between two steps of another goroutine.
func (n *Node) hasStateRegressedSince(phase *replacementPhase) bool {
	return n.replacement.Load() != phase || (phase != nil && phase.isRegressed)
}

// mustReplaceState reports damage that the peers' values have not repaired, as when they have overwritten them. One of
// their checkpoints then replaces the state, even if it is not ahead of the committed log (C7).
func (n *Node) mustReplaceState() bool {
	isLost := n.rebuild != nil && n.checkpoints.getLatestSequence() < n.rebuild.minSequence
	return isLost || len(n.repair.retryTimes) > 0 || n.isReplacingState()
}

func (n *Node) isReplacingState() bool {
	transfer := n.fetcher.GetTransfer()
	return transfer != nil && transfer.IsReplacement
}

// getMinTransferSequence returns the lowest checkpoint that is worth installing. The log holds all later blocks.
func (n *Node) getMinTransferSequence() uint64 {
	switch {
	case n.rebuild != nil:
		return max(n.rebuild.minSequence, n.checkpoints.getLatestSequence())
	case n.mustReplaceState():
		return max(1, n.checkpoints.getLatestSequence())
	default:
		return n.core.GetHead().Sequence + 1
	}
}

// replaceDamagedState installs the complete transfer without waiting for the execution and the checkpoints that the
// damage suspends.
func (n *Node) replaceDamagedState() {
	transfer := n.fetcher.GetTransfer()
	transfer.IsReplacement = true
	if n.rebuild != nil {
		n.installRebuiltState()
		return
	}
	committedSequence := n.core.GetHead().Sequence
	if transfer.Sequence > committedSequence {
		n.core.PauseCommits()
	}
	isIdle := n.execution.jobStartTime.IsZero() && !n.checkpoints.isPersisting
	if isIdle && n.execution.releasedSequence >= min(committedSequence, transfer.Sequence) {
		n.replacement.Store(&replacementPhase{confirmedHead: n.execution.head, isRegressed: true})
		n.updateVoting()
		n.startInstallation()
	}
}

func (n *Node) listExecutedBlocksAfter(sequence uint64) (blocks [][]byte) {
	for next := sequence + 1; next <= n.execution.head.Sequence; next++ {
		blocks = append(blocks, n.log.GetBlock(next))
	}
	return blocks
}

// repeatExecution executes blocks whose results the replica has already exposed, and returns their checkpoints.
func repeatExecution(machine *state.Machine, clusterID wire.Digest, blocks [][]byte) ([]*mvcc.PendingCheckpoint, error) {
	var pending []*mvcc.PendingCheckpoint
	for _, encoded := range blocks {
		block, err := operation.DecodeCommittedBlock(encoded, clusterID)
		if err != nil {
			return nil, err
		}
		execution, err := machine.Execute(block)
		if err != nil {
			return nil, fmt.Errorf("repeat block %d: %w", block.Sequence, err)
		}
		if execution.Checkpoint != nil {
			pending = append(pending, execution.Checkpoint)
		}
	}
	return pending, nil
}

// skipExecution takes the committed blocks up to an installed checkpoint as executed.
func (n *Node) skipExecution(sequence uint64, isBarrier bool) {
	for len(n.execution.committed) > 0 && n.execution.committed[0].Sequence <= sequence {
		block := n.execution.committed[0]
		n.execution.committed[0] = nil
		n.execution.committed = n.execution.committed[1:]
		n.core.HandleExecution(block, isBarrier && block.Sequence == sequence)
	}
}
