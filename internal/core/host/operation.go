package host

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

type operationFlow = fairqueue.Flow[*Operation]

// Operation is the part that reads, writes and calls share. The host keeps no reference to a Read that is done, so its
// caller may overwrite it and start it again.
type Operation struct {
	Owner hostapi.Owner
	// CallerDeadline, if not zero, is when the owner will cancel the operation.
	CallerDeadline time.Time
	// Err is set at the completion of an operation that has no result.
	Err error

	session *Session // Nil for a call that needs none.
	lane    *lane
	// One of these is set.
	read  *Read
	write *Write
	call  *Call

	startTime time.Time
	// The operation waits in flow, or is at slot of batch, or neither once it is abandoned or done.
	flow  *operationFlow
	entry fairqueue.Entry[*Operation]
	batch *batch
	slot  int
	// isRefusable lasts until a read that is not exempt, or a write that is not a command, is first sent.
	isRefusable, wasDeferred, isDone bool
}

// GetOwner returns Owner.
func (o *Operation) GetOwner() hostapi.Owner { return o.Owner }

// IsDone reports that the operation has completed or was canceled.
func (o *Operation) IsDone() bool { return o.isDone }

func (o *Operation) getSessionFlow() *operationFlow { return o.session.getFlow(o.lane) }

func (h *Host) startOperation(o *Operation, session *Session, target *lane) {
	o.session, o.lane, o.startTime, o.entry.Value = session, target, h.now, o
	h.operationCount++
}

// queueOperation starts an operation that shares a request with those that wait beside it.
func (h *Host) queueOperation(o *Operation, session *Session, target *lane) {
	h.startOperation(o, session, target)
	target.load.arrivalCount++
	o.moveToBack(o.getSessionFlow())
}

func (o *Operation) moveToBack(flow *operationFlow) {
	o.enterFlow(flow)
	flow.PushEntry(&o.entry)
}

func (o *Operation) moveToFront(flow *operationFlow) {
	o.enterFlow(flow)
	flow.PushEntryFront(&o.entry)
}

func (o *Operation) enterFlow(flow *operationFlow) {
	o.detach()
	o.flow = flow
	o.lane.countWaiting(o, 1)
}

// detach takes the operation out of its flow or batch.
func (o *Operation) detach() {
	if o.flow != nil {
		o.flow.Remove(&o.entry)
		o.lane.countWaiting(o, -1)
	} else if o.batch != nil {
		o.batch.operations[o.slot] = nil
		o.batch.openCount--
	}
	o.flow, o.batch = nil, nil
}

// Cancel ends an operation without a completion. A request that holds it stays in flight.
func (h *Host) Cancel(o *Operation) {
	if o.isDone {
		return
	}
	o.detach()
	o.isDone = true
	h.operationCount--
	if o.read != nil && o.read.Subscription != nil {
		h.endFirstRead(o.read)
	}
	if o.write != nil {
		h.writes.EndWrite(&o.write.Write)
	}
}

func (h *Host) completeOperation(o *Operation, err error) {
	if !o.isDone {
		h.Cancel(o)
		o.Err, h.effects.Completed = err, append(h.effects.Completed, o)
	}
}

func (h *Host) failFlow(flow *operationFlow, err error) {
	for !flow.IsEmpty() {
		waiting, _ := flow.Peek()
		h.completeOperation(waiting, err)
	}
}

// failOperations completes the selected operations with hostapi.ErrClosed, except those in their sessions' flows.
func (h *Host) failOperations(isSelected func(*Operation) bool) {
	var selected []*Operation
	for _, current := range h.lanes {
		selected = current.deferred.AppendItems(current.failed.AppendItems(selected))
	}
	for _, b := range h.batches {
		selected = append(selected, b.operations...)
	}
	for _, o := range selected {
		if o != nil && isSelected(o) {
			h.completeOperation(o, hostapi.ErrClosed)
		}
	}
}
