package frontend

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// updatePlan lists the prepared blocks that write keys of a frame's gets. Other members may have executed them
// already, so the member answers those gets again after each, which saves the host a second round (R5).
type updatePlan struct {
	blocks []plannedUpdate // In ascending order of sequence.
	// lastSequence is the last block that the plan covers.
	lastSequence uint64
}

type plannedUpdate struct {
	sequence  uint64
	selection []byte
}

// addGet takes the last query of queries, which was answered as of answeredSequence. Calls must be in ascending order
// of readIndex.
func (p *updatePlan) addGet(queries *evaluation.Evaluator, answeredSequence uint64, readIndex int) {
	sequences, lastSequence := queries.AppendPendingWrites(nil, answeredSequence)
	p.lastSequence = max(p.lastSequence, lastSequence)
	for _, sequence := range sequences {
		index, isPresent := slices.BinarySearchFunc(p.blocks, sequence, func(block plannedUpdate, target uint64) int { return cmp.Compare(block.sequence, target) })
		if !isPresent {
			p.blocks = slices.Insert(p.blocks, index, plannedUpdate{sequence: sequence})
		}
		if block := &p.blocks[index]; !slices.Contains(block.selection, byte(readIndex)) {
			block.selection = append(block.selection, byte(readIndex))
		}
	}
}

// sendAndAwaitUpdate sends the first answer or an update, and holds the job until the plan's next block is executed.
// answer is nil if an update has failed. The host then falls back to a second round.
func (j *frameJob) sendAndAwaitUpdate(answer *wire.FrameAnswer, effects *Effects) {
	c, plan := j.connection, &j.updates
	if len(plan.blocks) > wire.MaxFrameUpdateCount {
		plan.lastSequence, plan.blocks = plan.blocks[wire.MaxFrameUpdateCount].sequence-1, plan.blocks[:wire.MaxFrameUpdateCount]
	}
	hasNext := answer != nil && len(plan.blocks) > 0
	if hasNext {
		answer.UpdateSequence = plan.lastSequence
	}
	switch {
	case !j.isUpdate:
		heldBytes := j.byteCount // The job still retains the frame.
		j.byteCount = 0
		j.replyToClient(answer, nil, effects)
		j.byteCount = heldBytes
	case answer != nil:
		if len(answer.Results) > wire.MaxUpdateResultBytes {
			answer.Results, j.frame.IncludesResults = nil, false
		}
		update := &wire.ReplicaMessage_ReadUpdate{ReadUpdate: &wire.ReadUpdate{FrameNumber: j.frame.Number, Answer: answer}}
		hasNext = c.queueBoundReply(j.epoch, &wire.ReplicaMessage{Body: update}, effects) == nil && hasNext
	}
	if !hasNext {
		c.account.PendingBytes.Release(j.byteCount)
		return
	}
	j.frame.MinSequence, j.frame.Selection, plan.blocks = plan.blocks[0].sequence, plan.blocks[0].selection, plan.blocks[1:]
	j.isUpdate, j.expiryTime = true, effects.Now.Add(heldFrameTimeout)
	s := c.server
	if generation := s.held.generation.Load(); j.frame.MinSequence > s.node.GetExecutedSequence() {
		s.holdFrame(j, generation, effects.Now)
	} else {
		s.submitJob(j, j.getAdmittedFlow(), nil)
	}
}
