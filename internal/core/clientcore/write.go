package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// writeOverheadBytes covers the fields of a framed write apart from its transaction and chain.
	writeOverheadBytes = 192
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

var errPastDeadline = errors.New("the request's deadline has passed")

// Write is one transaction or membership command, over all its attempts.
type Write struct {
	Operation
	// Exactly one of these is set.
	Transaction, MembershipCommand []byte
	// Deadline is the last log time at which the write may execute (W1). With a Lifetime it may be zero, and the
	// first attempt moves it to at most that far ahead.
	Deadline time.Time
	Lifetime time.Duration
	// OutcomeTimeout is how long after Deadline new attempts still ask for a recorded outcome (W4).
	OutcomeTimeout time.Duration
	// RewindSequence is wire.RequestBody.RewindSequence, which is the same in every attempt.
	RewindSequence uint64
	// IsCommand selects the lane that no load of other writes delays.
	IsCommand bool
	// OnFirstSend, if set, is called when WasSent becomes true. It must not call the Host.
	OnFirstSend func()

	// These are set at the completion, unless Err is. The result is recorded, and may be a rejection.
	Outcome *quorum.WriteOutcome
	// Index is that of the write in Outcome.Request.
	Index  int
	Result wire.Result

	// id is random, which is all that W2 needs of a session ID and a request number.
	id           [operation.SessionIDSize]byte
	attemptCount uint32
	// expiryIndex is in writeExpiry.writes.
	expiryIndex int
	// needsOwnFrame is set after a replica refused a frame because of this write.
	needsOwnFrame bool
}

// WasSent reports that the write may have executed, or may until its deadline (W5).
func (w *Write) WasSent() bool { return w.attemptCount > 0 }

// computeDeadline returns the deadline of an attempt at now.
func (w *Write) computeDeadline(now time.Time) time.Time {
	if limit := now.Add(w.Lifetime); w.Lifetime > 0 && !w.WasSent() && (w.Deadline.IsZero() || limit.Before(w.Deadline)) {
		return limit
	}
	return w.Deadline
}

// writeFrame holds writes that are signed and ordered together.
type writeFrame struct {
	lane     *lane
	writes   []*Write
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
	frame       *writeFrame
	sendTime    time.Time
	writes      []*Write
	credentials []*credential
	message     wire.ClientMessage_Write
	request     *operation.Request
	collector   *quorum.Write
	requests    []sentRequest
	// pending and replied have the request. failed refused it for now, and the others for good.
	pending, replied, failed, unknownSigner, refusing, notAdmitted quorum.MemberSet
	delays                                                         queueDelays
	// transitTime is sendTime or, if later, when too many members were last found to be still receiving the attempt.
	transitTime time.Time
	// executionDelay, unless it is zero, is the time from sendTime to the replies of more than f members.
	executionDelay time.Duration
	// blamed holds the indexes of the writes that refusals have named.
	blamed []int
}

// StartWrite queues the write. A command is never refused.
func (h *Host) StartWrite(now time.Time, session *Session, write *Write) {
	h.now, write.write, write.isRefusable = now, write, !write.IsCommand
	h.statistics.WriteCount++
	_, _ = h.source.Read(write.id[:]) // It cannot fail.
	target := session.writeLane
	if write.IsCommand {
		target = h.lanes[commands]
	}
	h.startOperation(&write.Operation, session, target)
}

// sendWriteFrame takes the result of peekOperation.
func (h *Host) sendWriteFrame(source *lane, first *Operation) {
	frame := &writeFrame{lane: source, startTime: h.now, sendTime: h.now, attemptInterval: minAttemptInterval}
	byteCount, operationCount, isFull := writeOverheadBytes, 0, false
	for next := first; next != nil && !isFull; next = h.peekOperation(source) {
		write, current := next.write, next.session.credential
		if byteCount += len(write.Transaction) + writeOverheadBytes; !current.isInLog {
			byteCount += current.Chain.SizeVT()
		}
		operationCount += operation.CountOperations(write.Transaction)
		delegation, deadline := operation.Delegation{NotAfterNs: current.notAfter.UnixNano()}, write.computeDeadline(h.now)
		isFull = write.IsCommand || write.needsOwnFrame || current.isRefused || !delegation.CanSign(deadline.UnixNano()) ||
			byteCount > wire.MaxWriteFrameBytes || operationCount > wire.MaxOperationCount || len(frame.writes) == source.maxFrameLength
		if isFull && len(frame.writes) > 0 {
			break
		}
		write.Deadline = deadline
		next.takeOperation(len(write.Transaction))
		if frame.writes = append(frame.writes, write); write.startTime.Before(frame.startTime) {
			frame.startTime = write.startTime
		}
	}
	h.writeFrames = append(h.writeFrames, frame)
	h.startAttempt(frame)
}

// startAttempt signs the frame's writes. A single one needs no delegation, so its session signs it.
func (h *Host) startAttempt(frame *writeFrame) {
	attempt := &writeAttempt{frame: frame, sendTime: h.now, transitTime: h.now, writes: frame.writes}
	attempt.credentials = make([]*credential, len(frame.writes))
	parts, bodies := make([]wire.RequestBody, len(frame.writes)), make([]*wire.RequestBody, len(frame.writes))
	for index, write := range frame.writes {
		current, body := write.session.credential, &parts[index]
		body.SessionId, body.DeadlineNs, body.Attempt = write.id[:], write.Deadline.UnixNano(), write.attemptCount
		body.Transaction, body.MembershipCommand, body.RewindSequence = write.Transaction, write.MembershipCommand, write.RewindSequence
		if !current.isInLog {
			body.SignerChain = current.Chain
		}
		if len(bodies) > 1 {
			if current.delegation.Signature == nil {
				current.delegation = operation.SignDelegation(h.config.ClusterID, current.Signer, h.config.HostKey.GetPublicKey(), current.notAfter)
			}
			current.delegation.ApplyTo(body)
		}
		if write.attemptCount++; write.attemptCount == 1 {
			h.writeExpiry.addWrite(write)
			if write.OnFirstSend != nil {
				write.OnFirstSend()
			}
		}
		bodies[index], attempt.credentials[index] = body, current
	}
	if len(bodies) > 1 {
		attempt.request = operation.SignFrame(h.config.ClusterID, h.config.HostKey, bodies)
	} else {
		attempt.request = operation.SignRequest(h.config.ClusterID, attempt.credentials[0].Signer, bodies[0])
	}
	attempt.message.Write, attempt.collector = attempt.request.Encoded, quorum.NewWrite(h.config.ClusterID, h.members, h.verifier, attempt.request)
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
		h.openSession(l, attempt.writes[0].session) // A replica takes writes only on a connection with a session.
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
		a.failed |= a.unknownSigner &^ (a.pending | a.replied)
	}
	if a.failed != 0 && frame.resendTime.IsZero() && (isExecuted || !h.hasQuorum(a.pending|a.replied)) {
		frame.resendTime = h.now.Add(h.selectors[smallReads].GetTimeout() + a.computeResendBackoff())
	}
	h.handleWriteRefusals(a)
}

func (a *writeAttempt) computeResendBackoff() time.Duration {
	return time.Duration(len(a.requests)*len(a.request.Encoded)) * resendTimePerByte
}

// recordFailure takes a nil refusal for a connection that has ended.
func (a *writeAttempt) recordFailure(member int, refusal *wire.Refusal) {
	switch refusal.GetReason() {
	case wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER:
		a.unknownSigner.Add(member)
	case wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED:
		if a.writes[0].session.handleLapse(member) != wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED {
			a.failed.Add(member)
			return
		}
		fallthrough
	case wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED:
		a.notAdmitted.Add(member)
		a.refusing.Add(member)
	case wire.RefusalReason_REFUSAL_REASON_INVALID, wire.RefusalReason_REFUSAL_REASON_PAST_DEADLINE, wire.RefusalReason_REFUSAL_REASON_DEADLINE_TOO_FAR:
		a.refusing.Add(member)
	default:
		a.failed.Add(member)
		return
	}
	a.blamed = append(a.blamed, min(int(refusal.WriteIndex), len(a.writes)-1))
}

func (a *writeAttempt) hasOldCredentials() bool {
	for index, write := range a.writes {
		if current := write.session.credential; current != a.credentials[index] || !current.isInLog && a.request.Writes[index].Body.SignerChain == nil {
			return true
		}
	}
	return false
}

// canCertificateHelp reports that the write at index lacked its chain, or that the session has a newer one.
func (a *writeAttempt) canCertificateHelp(index int) bool {
	return a.request.Writes[index].Body.SignerChain == nil || a.credentials[index] != a.writes[index].session.credential
}

// handleWriteRefusals acts only on refusals by more than f members, so liars can neither fail nor repeat a write (W5).
func (h *Host) handleWriteRefusals(a *writeAttempt) {
	isNotAdmitted := h.hasQuorum(a.notAdmitted)
	switch write, faultCount := a.writes[0], h.members.GetFaultCount(); {
	case len(a.writes) > 1 && (a.unknownSigner|a.refusing).GetCount() > faultCount,
		len(a.writes) == 1 && (isNotAdmitted || a.unknownSigner.GetCount() > faultCount) && a.canCertificateHelp(0):
		h.dissolveWriteFrame(a.frame)
	case isNotAdmitted:
		h.refuseSigner(write)
		h.dissolveWriteFrame(a.frame)
	case h.hasQuorum(a.refusing):
		h.completeOperation(&write.Operation, errors.New("a quorum of replicas refused the request"))
		h.dissolveWriteFrame(a.frame)
	}
}

// refuseSigner takes a write that was not admitted with its session's current certificate. It also fails the
// writes that wait behind it, which would each take a frame of the window for the same verdict.
func (h *Host) refuseSigner(write *Write) {
	h.completeOperation(&write.Operation, ErrNotAdmitted)
	write.session.credential.isRefused = true
	h.failWaitingOperations(&write.session.flows[companyWrites], ErrNotAdmitted)
}

// isolateBlamedWrites has each write that a refusal named travel alone and with its chain, so that it holds up no other.
func (a *writeAttempt) isolateBlamedWrites() {
	for _, index := range a.blamed {
		a.writes[index].needsOwnFrame, a.credentials[index].isInLog = true, false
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
		last.isolateBlamedWrites()
	}
	for _, write := range slices.Backward(frame.writes) {
		write.returnToQueue()
	}
}

func (h *Host) applyOutcome(a *writeAttempt, outcome *quorum.WriteOutcome) {
	for member := range a.collector.GetOutvotedMembers().All() {
		h.statistics.OutvotedWriteReplyCount++
		h.links[member].counters.OutvotedCount++
	}
	h.recordFrame(a.frame.lane, a.frame.sendTime, len(a.writes), a.delays)
	for index, write := range a.writes {
		if write.isDone {
			continue
		}
		write.Result.Reset()
		switch err := wire.DecodeBounded(outcome.Results[index], &write.Result); {
		case err != nil:
			h.completeOperation(&write.Operation, fmt.Errorf("decode the result that a quorum signed: %w", err))
		case write.Result.IsRecorded:
			write.Outcome, write.Index, a.credentials[index].isInLog, a.credentials[index].isRefused = outcome, index, true, false
			h.completeOperation(&write.Operation, nil)
		case write.Result.Code != wire.Code_CODE_NOT_ADMITTED:
			h.completeOperation(&write.Operation, fmt.Errorf("the replicas did not record the request: code=%s", write.Result.Code))
		case a.canCertificateHelp(index):
			write.needsOwnFrame, a.credentials[index].isInLog = true, false
		default:
			h.refuseSigner(write)
		}
	}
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
	endTime := a.transitTime.Add(maxAttemptInterval + time.Duration(len(a.request.Encoded))*queueTimePerByte)
	switch laggingEndTime := a.sendTime.Add(laggingMemberFactor * a.executionDelay); {
	case a.request.ComputeCost() <= expensiveFrameCost || !h.hasQuorum(a.pending|a.replied):
		return time.Time{}
	case a.executionDelay != 0 && laggingEndTime.Before(endTime):
		return laggingEndTime
	}
	return endTime
}

// repeatWriteFrame signs a new attempt, because the original signatures may be out of reach (W4).
func (h *Host) repeatWriteFrame(frame *writeFrame) {
	last := frame.getLastAttempt()
	frame.writes = slices.DeleteFunc(slices.Clone(frame.writes), func(write *Write) bool { return write.isDone })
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
	case len(last.blamed) > 0 || last.hasOldCredentials(): // With their chains, the writes may not fit one frame.
		h.dissolveWriteFrame(frame)
	default:
		h.statistics.ResendCount++
		if last.replied != 0 {
			h.countLateMembers(last.pending)
		}
		h.startAttempt(frame)
	}
}
