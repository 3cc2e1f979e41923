package clientcore

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A frame without a receipt is signed again after minAttemptInterval, which doubles up to maxAttemptInterval.
	// Once a member has executed it, the others have only minAttemptInterval.
	minAttemptInterval = time.Second
	maxAttemptInterval = 8 * time.Second
	// A frame above expensiveFrameCost gets maxAttemptInterval at once while a quorum holds it. It most likely
	// waits in their queues, which a copy would lengthen.
	expensiveFrameCost = 64 << 10
	// Once more than f members have executed it, the others may take laggingMemberFactor times as long.
	laggingMemberFactor = 2
	// queueTimePerByte adds what a primary needs to send such a frame and a few others on a slow link (O9).
	queueTimePerByte = 40 * time.Second >> 20
	// A refused attempt waits resendTimePerByte for each byte of all its copies so far. Refusals are free, and large copies
	// would otherwise fill the links that the accepted writes need.
	resendTimePerByte = 250 * time.Millisecond >> 20
	// retainedAttemptCount bounds the attempts of a frame whose receipts still count, besides an oldest one that awaits late replies.
	retainedAttemptCount = 3
)

// Write is one transaction or membership command, over all its attempts.
type Write struct {
	Operation
	writeframe.Write
}

// GetSigner returns the current certificate of the write's session.
func (w *Write) GetSigner() *writeframe.Signer { return &w.session.credential.Signer }

func getOperation(write *writeframe.Write) *Operation { return &write.GetHolder().(*Write).Operation }

// writeFrame holds writes that are signed and ordered together.
type writeFrame struct {
	lane     *lane
	writes   []*writeframe.Write
	attempts []*writeAttempt // Oldest first.
	// startTime is that of the oldest write.
	startTime, sendTime time.Time
	// attemptTime is when the next attempt is due. resendTime is zero unless the last one must be sent again.
	attemptTime, resendTime time.Time
	attemptInterval         time.Duration
	isOver                  bool
}

// writeAttempt is one signed request.
type writeAttempt struct {
	writeframe.Attempt
	frame     *writeFrame
	sendTime  time.Time
	message   wire.ClientMessage_Write
	collector *quorum.Write
	requests  []sentRequest
	// pending and replied have the request. failed refused it for now.
	pending, replied, failed quorum.MemberSet
	delays                   queueDelays
	// transitTime is sendTime or, if later, when too many members were last found to be still receiving the attempt.
	transitTime time.Time
	// executionDelay, unless it is zero, is the time from sendTime to the replies of more than f members.
	executionDelay time.Duration
}

// StartWrite queues the write. A command is never refused.
func (h *Host) StartWrite(now time.Time, session *Session, write *Write) {
	h.now, write.write, write.isRefusable = now, write, !write.IsCommand
	h.statistics.WriteCount++
	h.writes.StartWrite(&write.Write, write)
	target := session.writeLane
	if write.IsCommand {
		target = h.lanes[commands]
	}
	h.startOperation(&write.Operation, session, target)
}

func (h *Host) refuseWaitingWrites(write *writeframe.Write, signTime time.Time) {
	flow := &getOperation(write).session.flows[companyWrites]
	for !flow.IsEmpty() {
		waiting, _ := flow.Peek()
		if waiting.startTime.After(signTime) {
			return
		}
		h.completeOperation(waiting, ErrNotAdmitted)
	}
}

// sendWriteFrame takes the result of peekOperation.
func (h *Host) sendWriteFrame(source *lane, first *Operation) {
	frame := &writeFrame{lane: source, startTime: h.now, sendTime: h.now, attemptInterval: minAttemptInterval}
	var builder writeframe.Builder
	for next := first; next != nil && builder.AddWrite(h.now, &next.write.Write); next = h.peekOperation(source) {
		next.takeOperation(len(next.write.Transaction))
		if next.startTime.Before(frame.startTime) {
			frame.startTime = next.startTime
		}
		if builder.IsFull() || len(builder.Writes) == source.maxFrameLength {
			break
		}
	}
	frame.writes = builder.Writes
	h.writeFrames = append(h.writeFrames, frame)
	h.startAttempt(frame)
}

func (h *Host) startAttempt(frame *writeFrame) {
	attempt := &writeAttempt{frame: frame, sendTime: h.now, transitTime: h.now}
	attempt.Attempt = h.writes.SignAttempt(h.now, frame.writes)
	attempt.message.Write = attempt.Request.Encoded
	attempt.collector = quorum.NewWrite(h.config.ClusterID, h.members, h.verifier, attempt.Request)
	recipients := h.getUsableMembers() &^ h.findMembersInTransit(frame.attempts)
	frame.attempts = append(frame.attempts, attempt)
	extraCount := 0
	if oldest := frame.attempts[0]; oldest.replied.GetCount() > h.members.GetFaultCount() && h.hasQuorum(oldest.replied|oldest.pending) {
		extraCount = 1 // It lacks only late replies, which could be too late for every other attempt as well.
	}
	for len(frame.attempts) > retainedAttemptCount+extraCount {
		index := min(1, extraCount+h.findMembersInTransit(frame.attempts[:1]).GetCount()) // The oldest also stays while it is being received.
		h.forgetRequests(frame.attempts[index].requests)
		frame.attempts = slices.Delete(frame.attempts, index, index+1)
	}
	frame.attemptInterval = min(2*frame.attemptInterval, maxAttemptInterval)
	frame.attemptTime, frame.resendTime = h.now.Add(frame.attemptInterval), time.Time{}
	h.sendAttempt(attempt, recipients)
}

func (h *Host) sendAttempt(attempt *writeAttempt, recipients quorum.MemberSet) {
	attempt.pending, attempt.failed = attempt.pending|recipients, attempt.failed&^recipients
	id := h.newRequestID(0, recipients.GetCount())
	for member := range recipients.All() {
		l := h.links[member]
		// A replica takes writes only on a connection with a session.
		h.openSession(l, getOperation(attempt.Writes[0]).session)
		attempt.requests = append(attempt.requests, h.sendRequest(l, &wire.ClientMessage{Body: &attempt.message}, id, attempt))
	}
}

func (f *writeFrame) getLastAttempt() *writeAttempt { return f.attempts[len(f.attempts)-1] }

// extendWriteFrames sends the frames in flight on a new connection. Nothing is sent twice on a live one.
func (h *Host) extendWriteFrames(l *link) {
	for _, frame := range h.writeFrames {
		if attempt := frame.getLastAttempt(); !frame.isOver && !attempt.replied.Has(l.member) {
			h.sendAttempt(attempt, 1<<l.member)
		}
	}
}

func (a *writeAttempt) handleReply(h *Host, l *link, message *wire.ReplicaMessage, err error) {
	frame := a.frame
	if a.pending.Remove(l.member); frame.isOver {
		return
	}
	reply := message.GetWriteReply()
	if err == nil && !l.conn.boundKeys.hasAnyKey(h.now) { // K3 applies at every message.
		err, l.lastErr = errUnbound, errUnbound
	}
	if err == nil {
		err = h.checkReplySize(l, 0)
	}
	if err != nil {
		a.recordFailure(l.member, getRefusal(err))
	} else {
		l.lastErr = nil
		rejected, err := a.collector.HandleReply(l.member, l.conn.findEpoch(reply.GetProof().GetExecuted().GetEpochDigest()), reply)
		h.recordRejection(h.links[rejected], err)
		a.replied.Add(l.member)
		a.delays.recordReply(l.member, message)
	}
	if outcome := a.collector.GetOutcome(); outcome != nil {
		h.applyOutcome(a, outcome)
		return
	}
	if a != frame.getLastAttempt() {
		return
	}
	// More than f members have executed it, so the others have too or have lost the reply (W4).
	isExecuted := a.replied.GetCount() > h.members.GetFaultCount()
	if deadline := h.now.Add(minAttemptInterval); isExecuted && deadline.Before(frame.attemptTime) {
		frame.attemptTime = deadline
	}
	if isExecuted && a.executionDelay == 0 {
		a.executionDelay = h.now.Sub(a.sendTime)
	}
	if isExecuted { // A member that did not know a signer was lagging.
		a.failed |= a.UnknownSigner &^ (a.pending | a.replied)
	}
	if a.failed != 0 && frame.resendTime.IsZero() && (isExecuted || !h.hasQuorum(a.pending|a.replied)) {
		frame.resendTime = h.now.Add(h.selectors[smallReads].GetTimeout() + a.computeResendBackoff())
	}
	if h.writes.ApplyRefusals(&a.Attempt, h.members) {
		h.dissolveWriteFrame(frame)
	}
}

func (a *writeAttempt) computeResendBackoff() time.Duration {
	return time.Duration(len(a.requests)*len(a.Request.Encoded)) * resendTimePerByte
}

// recordFailure takes a nil refusal for a connection that has ended.
func (a *writeAttempt) recordFailure(member int, refusal *wire.Refusal) {
	const notAdmitted = wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED
	isLapse := refusal.GetReason() == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
	if isLapse && getOperation(a.Writes[0]).session.handleLapse(member) == notAdmitted {
		refusal = &wire.Refusal{Reason: notAdmitted, WriteIndex: refusal.WriteIndex}
	}
	if !a.RecordRefusal(member, refusal) {
		a.failed.Add(member)
	}
}

// dissolveWriteFrame frees the frame's part of the window, and queues its unfinished writes for other frames.
func (h *Host) dissolveWriteFrame(frame *writeFrame) {
	if frame.isOver {
		return
	}
	frame.isOver = true
	frame.lane.frameCount--
	for _, attempt := range frame.attempts {
		h.forgetRequests(attempt.requests)
	}
	if last := frame.getLastAttempt(); last.collector.GetOutcome() == nil {
		last.IsolateBlamedWrites()
	}
	for _, write := range slices.Backward(frame.writes) {
		getOperation(write).returnToQueue()
	}
}

func (h *Host) applyOutcome(a *writeAttempt, outcome *quorum.WriteOutcome) {
	for member := range a.collector.GetOutvotedMembers().All() {
		h.statistics.OutvotedWriteReplyCount++
		h.links[member].counters.OutvotedCount++
	}
	h.recordFrame(a.frame.lane, a.frame.sendTime, len(a.Writes), a.delays)
	h.writes.ApplyOutcome(&a.Attempt, outcome)
	h.dissolveWriteFrame(a.frame)
}

// advanceWriteFrames applies the timeouts, and removes the frames that are over.
func (h *Host) advanceWriteFrames() {
	for _, frame := range h.writeFrames {
		switch attempt := frame.getLastAttempt(); {
		case frame.isOver:
		case !h.now.Before(frame.attemptTime):
			h.repeatWriteFrame(frame)
		case frame.resendTime.IsZero() || h.now.Before(frame.resendTime):
		case attempt.failed&h.connected == 0:
			frame.resendTime = time.Time{}
		case h.takeRetry(false):
			h.statistics.ResendCount++
			frame.resendTime = time.Time{}
			h.sendAttempt(attempt, attempt.failed&h.connected)
		}
	}
	h.writeFrames = slices.DeleteFunc(h.writeFrames, func(frame *writeFrame) bool { return frame.isOver })
}

// computeQueueEndTime returns until when an expensive attempt may wait in the members' queues. A copy would
// lengthen those.
func (h *Host) computeQueueEndTime(a *writeAttempt) time.Time {
	endTime := a.transitTime.Add(maxAttemptInterval + time.Duration(len(a.Request.Encoded))*queueTimePerByte)
	switch laggingEndTime := a.sendTime.Add(laggingMemberFactor * a.executionDelay); {
	case a.Request.ComputeCost() <= expensiveFrameCost || !h.hasQuorum(a.pending|a.replied):
		return time.Time{}
	case a.executionDelay != 0 && laggingEndTime.Before(endTime):
		return laggingEndTime
	}
	return endTime
}

// repeatWriteFrame signs a new attempt, because the original signatures may be out of reach (W4).
func (h *Host) repeatWriteFrame(frame *writeFrame) {
	last := frame.getLastAttempt()
	isDone := func(write *writeframe.Write) bool { return write.GetHolder().IsDone() }
	frame.writes = slices.DeleteFunc(slices.Clone(frame.writes), isDone)
	queueEndTime := h.computeQueueEndTime(last)
	switch inTransit := h.findMembersInTransit(frame.attempts); {
	case len(frame.writes) == 0:
		h.dissolveWriteFrame(frame)
	case inTransit != 0 && !h.hasQuorum(h.getUsableMembers()&^inTransit): // A copy would only queue behind it.
		last.transitTime, frame.attemptTime = h.now, h.now.Add(minAttemptInterval)
	case h.now.Before(queueEndTime):
		frame.attemptTime = queueEndTime
	case !h.IsQuorumConnected() || !h.takeRetry(true):
		frame.attemptTime = h.now.Add(retryInterval)
	case last.NeedsNewFrames():
		h.dissolveWriteFrame(frame)
	default:
		h.statistics.ResendCount++
		if last.replied != 0 {
			h.countLateMembers(last.pending)
		}
		h.startAttempt(frame)
	}
}
