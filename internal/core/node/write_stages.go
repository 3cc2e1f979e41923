package node

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// WriteStage is a part of the time that a write spends in the node. Its value is a metric's label.
type WriteStage string

const (
	// StageProposal lasts from the arrival of a block's oldest request until the replica prepares the block.
	StageProposal WriteStage = "proposal"
	// StageVotes lasts from then until the block is committed.
	StageVotes WriteStage = "votes"
	// StageExecution lasts from then until the block is executed.
	StageExecution WriteStage = "execution"
)

// StageDuration is the time that one block with requests has spent in a stage.
type StageDuration struct {
	Stage    WriteStage
	Duration time.Duration
}

// finishStage reports the stage that a block has finished, and starts its next. It ignores the blocks that this process
// has not prepared, such as those of a catch-up.
func (n *Node) finishStage(block *operation.Block, stage WriteStage) {
	prepared := n.prepared.findBlock(block.Digest)
	if prepared == nil || prepared.prepareTime.IsZero() || len(block.Requests) == 0 {
		return
	}
	if stage == StageProposal {
		prepared.stageStartTime = n.core.FindEarliestArrival(block)
	}
	duration := StageDuration{Stage: stage, Duration: n.clock.Now.Sub(prepared.stageStartTime)}
	n.effects.StageDurations, prepared.stageStartTime = append(n.effects.StageDurations, duration), n.clock.Now
}
