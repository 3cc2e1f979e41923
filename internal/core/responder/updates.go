package responder

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// updatePlan lists the prepared blocks that write keys of a request's gets. Other members may have executed them
// already, so the member answers those gets again after each, which saves the gateway a later round (R5).
type updatePlan struct {
	// pending is sorted once the first answer is complete.
	pending []pendingWrite
	// lastSequence is the last block that the plan covers.
	lastSequence uint64
	// isStarted reports that the first answer was sent. selection is that of the update in progress.
	isStarted bool
	selection []byte
}

// pendingWrite says that the block at sequence writes the key of the read at index.
type pendingWrite struct {
	sequence uint64
	index    uint8
}

// restartPlan forgets what an abandoned first evaluation has found.
func (p *updatePlan) restartPlan() {
	if !p.isStarted {
		p.pending, p.lastSequence = p.pending[:0], 0
	}
}

// addRead takes the read of r that e has just answered.
func (p *updatePlan) addRead(r *request, e *evaluator) {
	if !r.row.AcceptsUpdates || !r.isFirstAnswer() || r.isBulk() {
		return
	}
	var lastSequence uint64
	e.sequences, lastSequence = e.queries.AppendPendingWrites(e.sequences[:0], r.sequence)
	p.lastSequence = max(p.lastSequence, lastSequence)
	for _, sequence := range e.sequences {
		p.pending = append(p.pending, pendingWrite{sequence: sequence, index: uint8(r.reads.index)})
	}
}

// planUpdate returns wire.AnswerRow.UpdateSequence for the answer that r has.
func (r *request) planUpdate() (updateSequence uint64) {
	p := &r.updates
	if len(p.pending) == 0 || len(r.statements) == 0 || !r.holdMemory(r.account) {
		return 0
	}
	if !p.isStarted {
		slices.SortFunc(p.pending, func(first, second pendingWrite) int {
			return cmp.Or(cmp.Compare(first.sequence, second.sequence), cmp.Compare(first.index, second.index))
		})
		p.pending = slices.Compact(p.pending)
		p.limitUpdateCount()
	}
	return p.lastSequence
}

func (p *updatePlan) limitUpdateCount() {
	updateCount := 1
	for index := 1; index < len(p.pending); index++ {
		if p.pending[index].sequence != p.pending[index-1].sequence {
			updateCount++
		}
		if updateCount > wire.MaxFrameUpdateCount {
			p.lastSequence, p.pending = p.pending[index].sequence-1, p.pending[:index]
		}
	}
}

// startUpdate makes r the update of the plan's next block.
func (l *Loop) startUpdate(r *request) {
	p := &r.updates
	sequence := p.pending[0].sequence
	p.isStarted, p.selection = true, p.selection[:0]
	for len(p.selection) < len(p.pending) && p.pending[len(p.selection)].sequence == sequence {
		p.selection = append(p.selection, p.pending[len(p.selection)].index)
	}
	p.pending = slices.Delete(p.pending, 0, len(p.selection))
	r.dropStatements()
	r.row.MinSequence, r.row.Selection, r.message, r.queueDelay = sequence, p.selection, nil, 0
	r.reads.sequence, r.reads.holdDeadline, r.reads.paidCount = sequence, l.uptime+HoldTimeout, r.readCount
	if sequence <= l.server.node.GetExecutedSequence() { // No further change of the state need follow.
		l.checkHeldRequestsSoon()
	}
	l.holdRequest(r)
}
