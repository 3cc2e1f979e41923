package clientcore

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/base/fairqueue"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/wire"
)

// laneKind separates requests that must not wait for each other.
type laneKind int

const (
	smallReads laneKind = iota
	// bulkReads are all but gets and key checks, and the gets of a session whose last value was large.
	bulkReads
	// keyChecks confirm and fetch data keys (S3, S4), and admit logins. A request would otherwise wait in two queues in turn.
	keyChecks
	// commands are the writes that change access or membership. They are never refused.
	commands
	// companyWrites has one lane per company, because a frame is ordered as one company's.
	companyWrites
	laneKindCount
)

const (
	// A window holds one frame per frameSpacing of the round trip, up to maxWindow.
	frameSpacing = 2 * time.Millisecond
	maxWindow    = 32
	// On a wide-area network, frames of small reads are queueSpacingFactor times the members' queueing delay apart.
	queueSpacingFactor = 2
	// That applies once minSpacedFrameCount are outstanding.
	minSpacedFrameCount = 3
	// A frame that takes congestionDelay longer than the network needs has waited in a queue.
	congestionDelay = 20 * time.Millisecond
)

// spareFrames widens a window while its frames are fast, so that a light load never waits.
var spareFrames = [laneKindCount]int{smallReads: 1, bulkReads: 3, keyChecks: 1, commands: 7, companyWrites: 3}

// getSizeClass returns the lane of reads whose selector and frame numbers a lane of reads uses.
func (k laneKind) getSizeClass() laneKind {
	if k == bulkReads {
		return bulkReads
	}
	return smallReads
}

// sessionShare is in bytes, and each operation costs operationOverheadBytes more than its own.
var sessionShare = fairqueue.Share{Quantum: 4 << 10, MaxDebt: 64 << 10}

const operationOverheadBytes = 1 << 10

// Operation is the part that reads, writes and calls share.
type Operation struct {
	Owner hostapi.Owner
	// CallerDeadline, if not zero, is when the owner will cancel the operation.
	CallerDeadline time.Time
	// Err is set at the completion of an operation that has no result.
	Err error

	session   *Session
	lane      *lane // Nil for a call.
	read      *Read
	write     *Write
	startTime time.Time
	// position is nil unless the operation waits in its session's flow.
	position *fairqueue.Entry[*Operation]
	// isRefusable is set for a read that is not exempt, and for a write that is not a command.
	isRefusable, wasDeferred, isDone bool
	// isUrgent selects lane.urgent.
	isUrgent bool
	// deferredBytes is its part of lane.deferredBytes.
	deferredBytes int32
}

// GetOwner returns Owner.
func (o *Operation) GetOwner() hostapi.Owner { return o.Owner }

// IsDone reports that the operation has completed or was canceled.
func (o *Operation) IsDone() bool { return o.isDone }

func (o *Operation) getFlow() *operationFlow {
	if o.isUrgent {
		return &o.session.urgentFlow
	}
	return &o.session.flows[o.lane.kind]
}

type operationFlow = fairqueue.Flow[*Operation]

// lane holds the requests of one kind that wait for a frame, fairly by session.
type lane struct {
	kind  laneKind
	queue operationFlow
	// urgent holds the reads of running watches, which serve the whole host and precede those of queue.
	urgent operationFlow
	// outstandingCount covers the operations that wait and those in frames.
	outstandingCount, queuedCount, frameCount int
	isCongested                               bool
	load                                      laneLoad
	// hasQueueDelay reports that the last frame has waited for the workers of a correct replica.
	hasQueueDelay bool
	// maxFrameLength follows the replicas' queueing delay.
	maxFrameLength int
	// deferred holds the requests that wait for the end of an overload, oldest first.
	deferred      []*Operation
	deferredBytes int
	// isRefusing reports a refusal since deferred was last empty. None of them is resumed before resumeTime.
	isRefusing bool
	resumeTime time.Time
	// sendTime is that of the last frame.
	sendTime time.Time
	// frameDuration is that of the last frame that was answered, or that expired while it lacked an answer.
	frameDuration time.Duration
	answerTime    answerTime
	expired       expiredFrame

	// retries wait for the budget. While isBlocked, so does the whole lane.
	retries   []*Operation
	isBlocked bool
	// isProbing limits a frame to one read, after one that was late or that the cluster could not answer at all.
	isProbing bool
}

func newLane(kind laneKind) *lane { return &lane{kind: kind, maxFrameLength: wire.MaxFrameLength} }

func (h *Host) startOperation(o *Operation, session *Session, target *lane) {
	o.session, o.lane, o.startTime = session, target, h.now
	h.recordUse(session)
	target.load.balance += arrivalWeight
	target.load.addToSession(session, arrivalWeight)
	target.outstandingCount++
	target.queuedCount++
	o.position = o.getFlow().PushBack(o)
}

func (o *Operation) leaveQueue() {
	if o.position != nil {
		o.getFlow().Remove(o.position)
		o.position = nil
		o.lane.queuedCount--
	}
}

// returnToQueue puts the operation ahead of its session's others, which are younger.
func (o *Operation) returnToQueue() {
	if !o.isDone && o.position == nil {
		o.position = o.getFlow().PushFront(o)
		o.lane.queuedCount++
	}
}

// Cancel ends an operation without a completion. A frame that holds it stays in flight.
func (h *Host) Cancel(o *Operation) {
	switch {
	case o.isDone:
	case o.lane == nil:
		h.callCount--
	default:
		o.leaveQueue()
		o.lane.outstandingCount--
		if o.write != nil {
			h.writes.EndWrite(&o.write.Write)
		}
	}
	o.isDone = true
}

func (h *Host) completeOperation(o *Operation, err error) {
	if !o.isDone {
		h.Cancel(o)
		o.Err, h.completionTime, h.effects.Completed = err, h.now, append(h.effects.Completed, o)
	}
}

func (h *Host) failWaitingOperations(flow *operationFlow, err error) {
	for !flow.IsEmpty() {
		waiting, _ := flow.Peek()
		h.completeOperation(waiting, err)
	}
}

func (l *lane) getNextQueue() *operationFlow {
	if l.urgent.IsEmpty() {
		return &l.queue
	}
	return &l.urgent
}

// peekOperation returns the operation to send next, or nil.
func (h *Host) peekOperation(source *lane) *Operation {
	for !source.getNextQueue().IsEmpty() {
		switch next, _ := source.getNextQueue().Peek(); {
		case next.session.isClosed:
			h.completeOperation(next, ErrClosed)
		case next.Owner.IsAbandoned():
			next.leaveQueue()
		case h.cannotMeetDeadline(next):
			h.completeOperation(next, ErrOverloaded)
		case h.shouldDefer(next):
			next.deferOperation()
		default:
			return next
		}
	}
	return nil
}

// takeOperation moves the result of peekOperation into a frame.
func (o *Operation) takeOperation(byteCount int) {
	o.getFlow().Charge(int64(byteCount + operationOverheadBytes))
	o.lane.load.addToSession(o.session, departureWeight)
	o.leaveQueue()
}

func (h *Host) getWindow(current *lane) int {
	window := 1 + int(h.roundTrip/frameSpacing)
	if !current.isCongested || current.kind == commands { // Commands share no frame, so a smaller window saves no work.
		window += spareFrames[current.kind]
	}
	if current.kind == bulkReads { // Their replies must fit the replica's send queue.
		return min(window, 1+spareFrames[bulkReads])
	}
	return min(window, maxWindow)
}

// isFrameDue spaces the frames of small reads on a wide-area network, where the window is too long to make
// them fill. The spacing grows with the members' queues, so load makes frames larger there too (L1).
func (h *Host) isFrameDue(current *lane) bool {
	if current.kind != smallReads || h.roundTrip <= wideAreaRoundTrip || current.queuedCount >= wire.MaxFrameLength {
		return true
	}
	if current.frameCount < minSpacedFrameCount { // No further read is likely to join this frame.
		return true
	}
	return h.isDue(current.sendTime.Add(max(frameSpacing, queueSpacingFactor*h.estimateQueueDelay())))
}

// estimateQueueDelay returns the median member's recent latency for small reads beyond the quorum's round trip.
func (h *Host) estimateQueueDelay() time.Duration {
	queueDelay := h.selectors[smallReads].GetMedianLatency() - h.roundTrip
	if queueDelay > 0 { // A stall that has ended is no queue.
		queueDelay = min(queueDelay, h.selectors[smallReads].ComputeMedianSample()-h.roundTrip)
	}
	return max(0, queueDelay)
}

// canSendFrame also requires that a frame of key checks or writes holds its share of the lane's operations. Frames tend
// to complete together, and the next few operations would otherwise each take a frame and leave all later ones to wait.
func (h *Host) canSendFrame(current *lane) bool {
	if current.frameCount > 0 && h.waitsForBacklog(current) {
		return false
	}
	window := h.getWindow(current)
	hasShare := current.kind < keyChecks || current.queuedCount*window >= current.outstandingCount || current.queuedCount >= wire.MaxFrameLength
	return current.frameCount == 0 || current.frameCount < window && hasShare
}

// waitsForBacklog takes a lane with a frame in flight. Commands never wait, and reads only for a frame with a caller.
func (h *Host) waitsForBacklog(current *lane) bool {
	if current.kind == commands || !h.isQuorumBacklogged(h.getUsableMembers()) {
		return false
	}
	return current.kind == companyWrites || slices.ContainsFunc(h.reads.frames, func(frame *readFrame) bool {
		return frame.lane == current && frame.isInWindow && frame.findOpenRead() != nil
	})
}

// dispatchLane sends nothing without a quorum of connections, so the backlog later leaves in full frames.
func (h *Host) dispatchLane(current *lane) {
	if current.load.isOverloaded() && !h.isServing(current) {
		current.load = laneLoad{}
	}
	if !h.IsQuorumConnected() {
		return
	}
	// A retry that does not block its lane leaves half of the budget to those that do.
	if (current.isBlocked || len(current.retries) > 0) && h.takeRetry(current.isBlocked) {
		for index := range current.retries {
			current.retries[len(current.retries)-1-index].returnToQueue()
		}
		current.retries, current.isBlocked = nil, false
	}
	for !current.isBlocked && h.canSendFrame(current) {
		// A second peek could find the operation abandoned, and leave the frame empty.
		first := h.peekOperation(current)
		if first == nil && current.frameCount == 0 && h.isResumptionDue(current) {
			current.resumeDeferred(1)
			first = h.peekOperation(current)
		}
		if first == nil || !h.isFrameDue(current) {
			return
		}
		if current.kind >= commands {
			h.sendWriteFrame(current, first)
		} else {
			h.sendReadFrame(current, first)
		}
		current.frameCount, current.sendTime = current.frameCount+1, h.now
	}
}
