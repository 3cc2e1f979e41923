package node

import (
	"errors"

	"github.com/rivenmoor/heptad/internal/operation"
)

// errTentativeBlockLost stops the replica. Its restart is the rollback: it replays only decisions.
var errTentativeBlockLost = errors.New("a block that was executed before its decision was not committed")

// handleLock takes the uncommitted blocks up to a durable lock, and queues them for execution.
func (n *Node) handleLock(chain []*operation.Block) {
	for _, block := range chain {
		if !block.HasMembershipCommands() {
			n.queueForExecution(block)
		}
	}
}

func (n *Node) queueForExecution(block *operation.Block) {
	state := &n.execution
	if block.Sequence == state.head.Sequence+uint64(len(state.tentative)+len(state.queued))+1 {
		state.queued = append(state.queued, block)
	}
}

// confirmExecutions finishes the executed blocks whose decision is released.
func (n *Node) confirmExecutions() {
	state := &n.execution
	released := state.committed[:n.log.releasedSequence-state.head.Sequence]
	for _, block := range released {
		n.queueForExecution(block)
	}
	batch := state.tentative[:min(len(released), len(state.tentative))]
	for index, executed := range batch {
		if executed.block.Digest != released[index].Digest {
			n.fail(errTentativeBlockLost)
			return
		}
	}
	n.decidedSequence.Store(n.log.releasedSequence)
	if state.tentative = state.tentative[len(batch):]; len(batch) > 0 {
		n.finishBatch(batch)
	}
}
