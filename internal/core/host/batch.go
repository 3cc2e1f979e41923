package host

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/writeframe"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// The timeout of gets is twice their shortest duration, within these bounds (F1). The upper one keeps a gateway that
	// is slow from the start from setting its own timeout.
	minTimeout = 50 * time.Millisecond
	maxTimeout = 120 * time.Millisecond
	// writeAllowance is added for a write, and workAllowance for proofs, calls and bulk requests.
	writeAllowance = 200 * time.Millisecond
	workAllowance  = 400 * time.Millisecond
	// A gateway is probed once a write of up to maxProbedWriteBytes has had no answer for writeProbeDelay. That exceeds
	// a write's duration on four sites, and its time at the minimum rate.
	writeProbeDelay     = 150 * time.Millisecond
	maxProbedWriteBytes = 16 << 10
	// timePerByte is the minimum rate, 128 KiB per second.
	timePerByte = time.Second >> 17
	// Once a write's copy has failed too, all gateways may share a slow link, which further copies would only fill. The
	// lane's writes of up to exchange.MaxSmallContentBytes then get slowLinkFactor times that time.
	slowLinkFactor = 16
	// A batch is given up after minBatchLifetime, or twice that for writes, plus twice the lane's last duration up to
	// maxExtraLifetime. That keeps answers from adding up over a long time (K6).
	minBatchLifetime = time.Second
	maxExtraLifetime = 4 * time.Second
	// maxTransferDuration is about that of four of the longest results at the minimum rate.
	maxTransferDuration = 2 * time.Minute
	// A batch stays open while its bytes move at 4 KiB per second, with gaps of up to maxTransferGap. Its repetition
	// would cross the same link. The timeout is unaffected, so a copy bypasses a gateway that imitates a slow link.
	slowLinkTimePerByte = time.Second >> 12
	maxTransferGap      = 5 * time.Second
)

type batchState int

const (
	// batchUnsent waits for a connection or a channel, and has no timer.
	batchUnsent batchState = iota
	// batchSent is within its timeout.
	batchSent
	// batchOverdue may get a copy.
	batchOverdue
	// batchSettled has no open operation, and stays until its copy is judged.
	batchSettled
	batchOver
)

// batch holds operations that are sent together. No operation joins it later (Q1).
type batch struct {
	lane  *lane
	state batchState
	// operations is indexed by slot. An entry is nil once it is done or has left.
	operations []*Operation
	openCount  int
	// attempt is set for writes, probe for a check of the members, and control for calls.
	attempt *writeframe.Attempt
	probe   *probeTally
	control *wire.RequestControl

	// original goes through the current gateway, and spare is the copy through the standby.
	original, spare request
	race            race
	// startTime is when the original was first sent through the current gateway.
	startTime, deadline, expiryTime time.Time
	timeout                         time.Duration
	// transferBytes is how much of arriving messages has extended the deadlines.
	transferBytes int
	// unsentBytes is what the connection had yet to send when a large write last reached its expiryTime.
	unsentBytes int
	resendCount int
	// These are for calls. subscriptionVersion is that of the host at their start.
	handshakeCount      int
	subscriptionVersion uint64

	isInWindow, isRepetition, isBacklog, isDelayed bool
	// lacksCopyBudget is set while only the budget keeps it from a copy.
	lacksCopyBudget bool
	// hasProgress is set once a quorum has decided one of the operations.
	hasProgress bool
}

func (h *Host) newBatch(current *lane) *batch {
	b := h.spareBatch
	if h.spareBatch = nil; b == nil {
		b = &batch{}
	}
	b.lane, b.state, b.isInWindow = current, batchUnsent, true
	current.batchCount++
	h.batches = append(h.batches, b)
	return b
}

// getBaseTimeout returns the timeout of gets.
func (h *Host) getBaseTimeout() time.Duration {
	if shortest := h.lanes[gets].minDuration; shortest != 0 {
		return min(max(2*shortest, minTimeout), maxTimeout)
	}
	return maxTimeout
}

// sendOriginal sends the batch through the current gateway, and starts its timers.
func (h *Host) sendOriginal(b *batch) {
	h.sendRequest(b, &b.original, h.gateways.current)
	h.startTimers(b)
}

func (h *Host) startTimers(b *batch) {
	lifetime := minBatchLifetime + min(2*b.lane.duration, maxExtraLifetime)
	b.timeout = h.getBaseTimeout()
	if b.attempt != nil {
		b.timeout, lifetime = b.timeout+writeAllowance, lifetime+minBatchLifetime
	}
	isExpensive := b.original.class == wire.RequestClass_REQUEST_CLASS_BULK || b.original.hasProofs || b.control != nil
	if isExpensive {
		b.timeout += workAllowance
	}
	// What the connection has yet to send counts too, because the request waits behind it.
	byteCount := b.original.byteCount
	if byteCount > exchange.MaxSmallItemBytes {
		byteCount = max(byteCount, b.original.connection.outbox.Sink.GetQueuedBytes())
	}
	transferTime := time.Duration(byteCount) * timePerByte
	if b.lane.hasSlowLink && byteCount <= exchange.MaxSmallContentBytes {
		transferTime *= slowLinkFactor
	}
	b.timeout += transferTime
	b.state, b.startTime = batchSent, h.now
	b.deadline, b.expiryTime = h.now.Add(b.timeout), h.now.Add(lifetime+2*transferTime)
	h.scheduleDeadline(b.deadline)
	if b.attempt != nil {
		h.scheduleDeadline(h.now.Add(writeProbeDelay))
	}
}

// HandleProgress reports that byteCount further bytes of a long message have arrived on connection. They extend the
// deadlines of the requests that may have such an answer. It has no effects.
func (h *Host) HandleProgress(now time.Time, connection *Connection, byteCount int) {
	previousTime := connection.progressTime
	h.now, connection.progressTime, connection.receiveTime = now, now, now
	extend := func(deadline time.Time, allowancePerByte, limit time.Duration) time.Time {
		return deadline.Add(max(0, min(time.Duration(byteCount)*allowancePerByte, now.Add(limit).Sub(deadline))))
	}
	for _, b := range h.batches {
		isOnConnection := b.original.connection == connection || b.spare.connection == connection
		// The answers of all bulk requests share the connection.
		if !isOnConnection || b.attempt != nil || b.transferBytes > laneLimits[bulkReads].maxCount*wire.MaxQueryResultBytes {
			continue
		}
		b.transferBytes += byteCount
		if now.Sub(b.startTime) < maxTransferDuration {
			gap := now.Sub(getLaterTime(previousTime, b.startTime))
			b.expiryTime = extend(b.expiryTime, slowLinkTimePerByte, min(minBatchLifetime+2*gap, maxTransferGap))
		}
		if b.original.connection == connection && b.original.class == wire.RequestClass_REQUEST_CLASS_BULK {
			b.deadline = extend(b.deadline, timePerByte, b.timeout)
		}
	}
}

// HasTransfer reports that a part of a long message has recently arrived for a request that is still open. The caller
// has had no answer since waitStartTime. Bytes that a gateway trickles hide no outage beyond maxTransferDuration.
func (h *Host) HasTransfer(now, waitStartTime time.Time) bool {
	isRecent := min(now.Sub(waitStartTime), now.Sub(h.decisionTime)) < maxTransferDuration
	return isRecent && slices.ContainsFunc(h.batches, func(b *batch) bool {
		isReceiving := func(c *Connection) bool { return c != nil && now.Sub(c.progressTime) < minBatchLifetime }
		return b.openCount > 0 && (isReceiving(b.original.connection) || isReceiving(b.spare.connection))
	})
}

// advanceBatches visits the newest first, so the budget goes to the operations that can still be on time.
func (h *Host) advanceBatches() {
	h.gateways.isStandbyNeeded, h.gateways.isCallOverdue, h.channels.isQuorumLate = false, false, false
	for _, b := range slices.Backward(h.batches) {
		if b.state != batchOver && b.race.isUndecided {
			h.judgeRace(b)
		}
	}
	for _, b := range slices.Backward(h.batches) {
		h.advanceBatch(b)
	}
	h.batches = slices.DeleteFunc(h.batches, func(b *batch) bool {
		if b.state != batchOver {
			return false
		}
		*b = batch{operations: b.operations[:0], original: request{slots: b.original.slots[:0]}}
		h.spareBatch = b
		return true
	})
}

func (h *Host) advanceBatch(b *batch) {
	if b.state < batchSettled && b.openCount == 0 {
		h.settleBatch(b)
	}
	switch b.state {
	case batchUnsent:
		if h.canSendBatch(b) {
			h.sendOriginal(b)
		}
	case batchSent, batchOverdue:
		h.advanceSentBatch(b)
	case batchSettled:
		if !b.race.isUndecided {
			h.endBatch(b)
		}
	case batchOver:
	}
}

func (h *Host) canSendBatch(b *batch) bool {
	if b.control != nil {
		return h.prepareCalls(b)
	}
	return h.gateways.current.isConnected() && h.hasQuorum(h.channels.open)
}

func (h *Host) advanceSentBatch(b *batch) {
	switch {
	case b.probe != nil && h.advanceProbe(b), b.control != nil && h.advanceCalls(b):
		return
	case b.original.isPrelude && h.hasQuorum(h.channels.authenticated&b.original.members):
		h.sendOriginal(b)
		return
	case b.control == nil && h.isDue(b.expiryTime) && !b.race.isUndecided && !h.awaitsCopy(b):
		if !h.extendUpload(b) {
			h.expireBatch(b)
			return
		}
	}
	if b.state == batchSent && h.isGatewayHung(b) {
		b.deadline = h.now
	}
	if b.state == batchSent && h.isDue(b.deadline) {
		b.state = batchOverdue
		h.countLateOperations(b)
	}
	h.channels.isQuorumLate = h.channels.isQuorumLate || b.state == batchOverdue || b.original.needsResend
	h.resendIfUseful(b)
	if b.state == batchOverdue {
		b.lacksCopyBudget = h.sendCopyIfDue(b)
		if b.original.isEnded && !b.spare.isPending() && b.control == nil && !h.awaitsCopy(b) {
			h.failBatch(b)
		}
	}
}

// isGatewayHung probes a gateway that has sent nothing since a small write, and reports whether it has missed the
// minimum timeout. The write's longer timeout is for the members, which a probe does not reach.
func (h *Host) isGatewayHung(b *batch) bool {
	connection := b.original.connection
	if b.attempt == nil || b.original.byteCount > maxProbedWriteBytes || connection.receiveTime.After(b.startTime) {
		return false
	}
	return h.isProbeOverdue(connection, b.startTime.Add(writeProbeDelay), minTimeout)
}

// extendUpload postpones the expiry of a large write whose connection is still sending, and reports whether it has.
func (h *Host) extendUpload(b *batch) bool {
	isLargeWrite := b.attempt != nil && b.original.byteCount > exchange.MaxSmallItemBytes
	if !isLargeWrite || !b.original.isPending() || h.now.Sub(b.startTime) >= maxTransferDuration {
		return false
	}
	unsentBytes := b.original.connection.outbox.Sink.GetQueuedBytes()
	if unsentBytes == b.unsentBytes {
		return false
	}
	b.unsentBytes, b.expiryTime = unsentBytes, h.now.Add(maxTransferGap)
	h.scheduleDeadline(b.expiryTime)
	return true
}

// awaitsCopy reports a repetition that stays open for the budget's next grants. A gateway that ends every request could
// otherwise have them all spent on further repetitions through itself (F1).
func (h *Host) awaitsCopy(b *batch) bool {
	return b.isRepetition && b.lacksCopyBudget && !h.isDue(b.deadline.Add(3*floorInterval))
}

// resendIfUseful replaces an original that has failed for a cause that the host may have removed. The timers continue,
// because the gateway may have feigned that cause.
func (h *Host) resendIfUseful(b *batch) {
	original := &b.original
	if b.state != batchOverdue && !original.needsResend && !h.hasWaitedForSpareMember(b) {
		return
	}
	trusted := h.channels.getTrusted()
	hasNewChannel := h.selectMembers(b)&trusted&^original.members != 0
	if b.control == nil && !h.hasQuorum(trusted) {
		return
	}
	// Each resend can avoid one more member. The budget has paid for the handshake of a new channel.
	canRepeat := original.needsResend && b.resendCount <= h.members.GetVoterCount()-h.members.GetQuorumSize()
	// A host avoids f members at most, so a resend with more is free, and does not compete with the copies.
	avoidsMore := canRepeat && original.connection.gateway.getAvoidedMembers(h.now).GetCount() > original.avoidedCount
	// The newest batch gets the budget first, so periodic probes would leave none for the copies of older ones.
	canRepeat = canRepeat && b.probe == nil
	if hasNewChannel || avoidsMore || (canRepeat && h.takeRepetition(b.lane.getPurpose(), repairPriority)) {
		b.resendCount++
		h.sendRequest(b, original, h.gateways.current)
	}
}

// hasWaitedForSpareMember reports a request that is late but for the allowance for its proofs, although a member that
// it has not asked has accepted a later proof. A new host asks only its first q channels, of which one may be
// Byzantine.
func (h *Host) hasWaitedForSpareMember(b *batch) bool {
	hasSpareMember := h.channels.authenticated&h.voters&^b.original.members != 0
	isFirstRequest := b.original.hasProofs && b.original.class == wire.RequestClass_REQUEST_CLASS_SESSION
	return hasSpareMember && isFirstRequest && b.control == nil && h.isDue(b.deadline.Add(-workAllowance))
}

func (h *Host) countLateOperations(b *batch) {
	if b.attempt == nil && b.control == nil {
		h.statistics.WidenedReadCount += uint64(b.openCount)
	}
}

func (h *Host) expireBatch(b *batch) {
	if !b.original.isEnded { // The cluster may be slower than the lifetime, which therefore grows.
		b.lane.duration = h.now.Sub(b.startTime)
	}
	h.failBatch(b)
}

// failBatch has the open operations wait for the budget.
func (h *Host) failBatch(b *batch) {
	b.lane.isDraining = false
	if !b.isRepetition && (b.original.isRefused() || b.original.wasShed) {
		b.lane.load.throttleEndTime = h.now.Add(throttleDuration)
	}
	if b.attempt == nil {
		h.applyReadRefusals(b, &b.original, true)
	}
	h.releaseOperations(b, func(o *Operation) {
		h.renumberDisputedSession(o.session)
		o.moveToFront(&b.lane.failed)
	})
}

// requeueBatch has the open operations sent again at no cost, ahead of their sessions' younger ones.
func (h *Host) requeueBatch(b *batch) {
	h.releaseOperations(b, func(o *Operation) { o.moveToFront(o.getSessionFlow()) })
}

func (h *Host) releaseOperations(b *batch, release func(*Operation)) {
	if b.attempt != nil {
		b.attempt.IsolateBlamedWrites()
	}
	for _, o := range slices.Backward(b.operations) {
		if o != nil {
			release(o)
		}
	}
	h.endBatch(b)
}

// settleBatch takes a batch without open operations.
func (h *Host) settleBatch(b *batch) {
	h.leaveWindow(b)
	b.state = batchSettled
	if b.lane.repetition == b {
		if b.lane.repetition = nil; b.hasProgress {
			h.drainLanes()
		}
	}
}

// drainLanes makes the next repetition of each lane free, because the cause of their failures may be over.
func (h *Host) drainLanes() {
	for _, current := range h.lanes {
		current.isDraining = !current.failed.IsEmpty()
	}
}

func (h *Host) leaveWindow(b *batch) {
	if b.isInWindow {
		b.isInWindow = false
		b.lane.batchCount--
		if b.hasProgress {
			b.lane.load.recordDecisions(h.now, h.now.Sub(b.startTime), len(b.operations))
		}
	}
}

func (h *Host) endBatch(b *batch) {
	h.leaveWindow(b)
	b.state = batchOver
	for _, reference := range []**batch{&b.lane.repetition, &b.lane.copied} {
		if *reference == b {
			*reference = nil
		}
	}
}
