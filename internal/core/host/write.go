package host

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxSmallWriteBytes is the limit of wire.RequestClass_REQUEST_CLASS_WRITE.
const maxSmallWriteBytes = 64 << 10

// Write is one transaction or membership command, over all its attempts.
type Write struct {
	Operation
	writeframe.Write
}

// GetSigner returns the current certificate of the write's session.
func (w *Write) GetSigner() *writeframe.Signer { return &w.session.credential.Signer }

// StartWrite queues the write. A command is never refused.
func (h *Host) StartWrite(now time.Time, session *Session, write *Write) {
	h.now, write.write, write.isRefusable = now, write, !write.IsCommand
	h.statistics.WriteCount++
	h.writes.StartWrite(&write.Write, write)
	target := session.writeLane
	if write.IsCommand {
		target = h.lanes[commands]
	}
	h.queueOperation(&write.Operation, session, target)
}

func (h *Host) completeWrite(write *writeframe.Write, err error) {
	h.completeOperation(&write.GetHolder().(*Write).Operation, err)
}

func (h *Host) refuseWaitingWrites(write *writeframe.Write, signTime time.Time) {
	session := write.GetHolder().(*Write).session
	flow := session.getFlow(session.writeLane)
	for !flow.IsEmpty() {
		waiting, _ := flow.Peek()
		if waiting.startTime.After(signTime) {
			return
		}
		h.completeOperation(waiting, hostapi.ErrNotAdmitted)
	}
}

// fillWriteBatch takes the result of peekOperation, and signs an attempt. A write that was sent before gets a new one,
// because the original signatures may be out of reach (W4).
func (h *Host) fillWriteBatch(b *batch, source *operationFlow, first *Operation) {
	var frame writeframe.Builder
	for next := first; next != nil && frame.AddWrite(h.now, &next.write.Write); next = h.peekOperation(b.lane, source) {
		h.addOperation(b, next, len(next.write.Transaction))
		if frame.IsFull() {
			break
		}
	}
	attempt := h.writes.SignAttempt(h.now, frame.Writes)
	b.attempt = &attempt
}

// getWriteSession returns the session that a write's request proves. Members take writes only on a channel with one.
func (b *batch) getWriteSession() *Session { return b.attempt.Writes[0].GetHolder().(*Write).session }

func (h *Host) encodeWrite(e *encoder, b *batch, isRepeated bool) {
	signed := b.attempt.Request
	e.content.Write = signed.Encoded
	if len(signed.Encoded) > maxSmallWriteBytes {
		e.content.Class = wire.RequestClass_REQUEST_CLASS_BULK
	} else if signed.IsMembershipCommand() || signed.IsRevocation() {
		e.content.Class = wire.RequestClass_REQUEST_CLASS_REVOCATION
	}
	if isRepeated {
		h.statistics.ResendCount++
	}
}

// applyWriteRefusal takes a refusal that counts (R8).
func (h *Host) applyWriteRefusal(b *batch, member int, refusal *wire.Refusal) {
	if b.openCount > 0 && b.attempt.RecordRefusal(member, refusal) && h.writes.ApplyRefusals(b.attempt, h.members) {
		h.requeueBatch(b)
	}
}
