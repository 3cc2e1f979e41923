package host

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// laneKind separates operations that must not wait for each other.
type laneKind int

const (
	// commands are the writes that change access or membership. They are never refused.
	commands laneKind = iota
	gets
	// keyChecks precede puts (S4).
	keyChecks
	// keyFetches are for data keys (S3) and logins. Other operations wait for them, so no overload of writes may shed
	// them.
	keyFetches
	// watchReads are those of running watches. Members may hold them for a block, so they share no request with gets.
	watchReads
	// firstReads start new watches (H3).
	firstReads
	// bulkReads are all other reads, and the gets of a session whose last value was large.
	bulkReads
	// calls has no queue, because a call shares no request with another caller's.
	calls
	// companyWrites has one lane per company, because a frame is ordered as one company's.
	companyWrites
	laneKindCount
)

// laneLimits bounds the batches that a lane has in flight. The first promptCount leave at once, so a light host never
// waits. Further ones are spaced, so load makes requests larger.
var laneLimits = [laneKindCount]struct {
	class                 wire.RequestClass
	promptCount, maxCount int
}{
	commands:      {wire.RequestClass_REQUEST_CLASS_WRITE, 8, 8},
	gets:          {wire.RequestClass_REQUEST_CLASS_READ, 2, 16},
	keyChecks:     {wire.RequestClass_REQUEST_CLASS_WRITE, 2, 16},
	keyFetches:    {wire.RequestClass_REQUEST_CLASS_WRITE, 2, 16},
	watchReads:    {wire.RequestClass_REQUEST_CLASS_READ, 4, 4},
	firstReads:    {wire.RequestClass_REQUEST_CLASS_BULK, 2, 2},
	bulkReads:     {wire.RequestClass_REQUEST_CLASS_BULK, 4, 4},
	calls:         {class: wire.RequestClass_REQUEST_CLASS_SESSION},
	companyWrites: {wire.RequestClass_REQUEST_CLASS_WRITE, 4, 16},
}

const (
	minBatchSpacing = 2 * time.Millisecond
	// maxBatchCount leaves room on a connection for commands and control.
	maxBatchCount = exchange.MaxOpenRequestCount * 3 / 4
	// Each operation costs its session operationOverheadBytes more than its own.
	operationOverheadBytes = 1 << 10
)

// sessionShare is in bytes.
var sessionShare = fairqueue.Share{Quantum: 4 << 10, MaxDebt: 64 << 10}

// lane holds the operations of one kind that wait for a batch.
type lane struct {
	kind laneKind
	// trustDomain is set for companyWrites.
	trustDomain string
	// queue serves the sessions in turn.
	queue operationFlow
	// failed holds the operations of batches that got no quorum, newest first. They wait for the budget.
	failed operationFlow
	// deferred holds the operations that wait for the end of the lane's overload, oldest first.
	deferred                                  operationFlow
	queuedCount, deferredCount, deferredBytes int
	load                                      laneLoad
	wait                                      laneWait

	// batchCount covers the batches in the window. repetition is the one that was filled from failed, or nil.
	batchCount int
	repetition *batch
	// isDraining lasts from any lane's successful repetition until this one's next, which is then free, or its failure.
	isDraining bool
	// copied is the batch whose copy is being judged, or nil. One copy decides for all.
	copied *batch
	// refusedCopyCount covers the time since decisionTime.
	refusedCopyCount int
	// hasSlowLink lasts from the failure of a write's copy until a write is decided within its usual timeout.
	hasSlowLink bool

	// sendTime is that of the last batch, and decisionTime that of the last verified quorum.
	sendTime, decisionTime time.Time
	// duration is that of the last batch, and minDuration the shortest through the current gateway.
	duration, minDuration time.Duration
}

func (l *lane) hasWrites() bool { return l.kind == commands || l.kind == companyWrites }

func (l *lane) getPurpose() purpose {
	if l.kind == commands {
		return forCommands
	}
	return forRequests
}

// awaitsRepetition reports a lane with failed operations to send. Key checks wait for the end of their throttle,
// because their late puts would take the capacity of the timely ones.
func (h *Host) awaitsRepetition(current *lane) bool {
	if current.failed.IsEmpty() || current.repetition != nil {
		return false
	}
	return current.kind != keyChecks || !h.isShed(current)
}

// countWaiting takes an operation that has entered or left its flow.
func (l *lane) countWaiting(o *Operation, change int) {
	switch o.flow {
	case &l.failed:
	case &l.deferred:
		l.deferredCount += change
		if o.write != nil {
			l.deferredBytes += change * len(o.write.Transaction)
		}
	default:
		l.queuedCount += change
	}
}

func (l *lane) recordDuration(duration time.Duration) {
	if l.duration = max(1, duration); l.minDuration == 0 || l.duration < l.minDuration {
		l.minDuration = l.duration
	}
}

// dispatchLanes sends nothing without a gateway and a quorum of channels, so a backlog later leaves in full requests.
func (h *Host) dispatchLanes() {
	canSend := h.gateways.current.isConnected() && h.hasQuorum(h.channels.open)
	var repeated *lane
	for _, current := range h.lanes {
		if !current.deferred.IsEmpty() {
			h.advanceDeferred(current)
		}
		if !current.failed.IsEmpty() {
			h.refuseFailedReads(current)
		}
		for canSend && !current.queue.IsEmpty() && h.hasRoom(current) && h.peekOperation(current, &current.queue) != nil {
			h.startBatch(current, &current.queue)
		}
		if !canSend || !h.awaitsRepetition(current) {
			continue
		}
		if current.kind == commands {
			h.repeatFailed(current)
		} else if repeated == nil || current.load.repetitionTime.Before(repeated.load.repetitionTime) {
			repeated = current
		}
	}
	if repeated != nil {
		h.repeatFailed(repeated)
	}
}

// hasRoom reports whether the lane may start a batch now.
func (h *Host) hasRoom(current *lane) bool {
	limits := &laneLimits[current.kind]
	switch {
	case current.batchCount == 0:
		return true
	case current.batchCount >= limits.maxCount, len(h.batches) >= maxBatchCount && current.kind != commands:
		return false
	case current.batchCount < limits.promptCount, current.queuedCount >= wire.MaxFrameLength:
		return true
	}
	queueDelay := current.duration - current.minDuration
	spacing := max(minBatchSpacing, current.minDuration/time.Duration(limits.maxCount)) + queueDelay/2
	if h.isThrottled(current) { // Its credit bounds the load, and a longer wait would make all that it sends late.
		spacing = min(spacing, throttledLateAge/2)
	}
	return h.isDue(current.sendTime.Add(spacing))
}

// repeatFailed sends one batch of the lane's failed operations if the budget allows. Lanes take turns.
func (h *Host) repeatFailed(current *lane) {
	use, level := current.getPurpose(), repairPriority
	if h.budget.hasPaidCopy[use] {
		level = failoverPriority
	}
	if current.isDraining || h.takeRepetition(use, level) {
		current.isDraining, current.load.repetitionTime = false, h.now
		h.startBatch(current, &current.failed)
		h.scheduleDeadline(h.now) // Another lane may wait too.
	}
}

// startBatch sends the next operations of source, which is the lane's queue or its failed ones.
func (h *Host) startBatch(current *lane, source *operationFlow) {
	first := h.peekOperation(current, source)
	if first == nil {
		return
	}
	b := h.newBatch(current)
	if source == &current.failed {
		current.repetition, b.isRepetition = b, true
		b.isBacklog = h.now.Sub(first.startTime) > backlogAge && current.kind != commands
	} else {
		h.budget.recordFirstCopy()
	}
	b.isDelayed = h.now.Sub(first.startTime) > delayedReadAge
	if current.hasWrites() {
		h.fillWriteBatch(b, source, first)
	} else {
		h.fillReadBatch(b, source, first)
	}
	current.sendTime = h.now
	h.sendOriginal(b)
	h.sendSampleIfDue(b)
}

// peekOperation returns the operation of source to send next, or nil.
func (h *Host) peekOperation(current *lane, source *operationFlow) *Operation {
	for !source.IsEmpty() {
		switch next, _ := source.Peek(); {
		case next.Owner.IsAbandoned():
			next.detach()
		case h.cannotMeetDeadline(next):
			h.completeOperation(next, hostapi.ErrOverloaded)
		case h.shouldDefer(next):
			next.wasDeferred = true
			next.moveToBack(&current.deferred)
			h.scheduleDeadline(h.now)
		case h.lacksCredit(next):
			return nil
		default:
			return next
		}
	}
	return nil
}

// addOperation moves an operation into a batch, and charges its session.
func (h *Host) addOperation(b *batch, o *Operation, byteCount int) {
	h.spendCredit(o)
	if o.flow != nil {
		o.flow.Charge(int64(byteCount + operationOverheadBytes))
	}
	o.detach()
	o.batch, o.slot, o.isRefusable = b, len(b.operations), false
	b.operations = append(b.operations, o)
	b.openCount++
}
