package clientcore

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A frame is forgotten after minFrameLifetime plus a few timeouts. That replaces requests that a liar
	// ignores, and keeps answers from adding up over a long time (K6).
	minFrameLifetime      = time.Second
	lifetimeTimeoutFactor = 4
	// The timeout follows the median member, and only its answers in time. So the lifetime also grows by twice the
	// duration of the lane's last frame, up to maxExtraLifetime.
	maxExtraLifetime = 8 * time.Second
	// maxRetainedFramingBytes bounds the rest of a reply that a result may keep alive.
	maxRetainedFramingBytes = 4 << 10
)

var notAdmittedDigest = operation.ComputeResultDigest(wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED}))

// readFrame is one attempt at a group of reads.
type readFrame struct {
	lane     *lane
	selector *quorum.Selector
	reads    []*Read
	message  wire.ReadFrame
	round    quorum.ReadRound
	// secondNumber is zero until a request is renewed.
	secondNumber uint64
	// firstSource is the member that the frame first asks for the results.
	firstSource int
	// probe is set for a frame that holds nothing else, and is outside its lane's window.
	probe  *Probe
	delays queueDelays
	// overdue owed an answer when the frame was last late although q members had answered.
	overdue  quorum.MemberSet
	requests []sentRequest
	epochs   []*membership.Epoch // Of the answers that count.
	// refusals holds, by member, the reason for which it refused the whole frame.
	refusals          []wire.RefusalReason
	credentialVersion uint64
	// replyBytes is the size of the longest reply.
	replyBytes int

	sendTime, deadline, expiryTime time.Time
	timeout                        time.Duration
	wasLate                        bool
	// wideningTime is zero unless the frame has yet to ask some members.
	wideningTime time.Time
	// firstMembers is zero if the frame asked all at once.
	firstMembers quorum.MemberSet
	// isInWindow lasts until the frame has failed, is late or has settled its reads. isOver frames are removed.
	isInWindow, isOver bool
}

func (h *Host) newReadFrame(source *lane) *readFrame {
	state, frame := &h.reads, &readFrame{}
	if last := len(state.spareFrames) - 1; last >= 0 {
		frame, state.spareFrames = state.spareFrames[last], state.spareFrames[:last]
	}
	sizeClass := source.kind.getSizeClass()
	timeout := h.selectors[sizeClass].GetTimeout()
	reads := frame.message.Reads[:0]
	*frame = readFrame{
		lane: source, selector: &h.selectors[sizeClass], reads: frame.reads[:0], round: frame.round, requests: frame.requests[:0], epochs: frame.epochs[:0],
		credentialVersion: h.credentialVersion, sendTime: h.now, timeout: timeout, deadline: h.now.Add(timeout),
		expiryTime: h.now.Add(minFrameLifetime + lifetimeTimeoutFactor*timeout + min(2*source.frameDuration, maxExtraLifetime)), isInWindow: true,
	}
	frame.message.Number, frame.message.Reads = state.takeFrameNumber(sizeClass), reads
	frame.message.IsKeyCheck = source.kind == keyChecks
	frame.message.AcceptsUpdates = source.kind == smallReads && h.roundTrip > minUpdateRoundTrip
	state.frames = append(state.frames, frame)
	return frame
}

func (s *readState) takeFrameNumber(sizeClass laneKind) uint64 {
	s.lastNumbers[sizeClass]++
	return 2*s.lastNumbers[sizeClass] + uint64(sizeClass)
}

// renewFrame returns the frame's second number. The first call leaves the slowest member time to answer again.
func (h *Host) renewFrame(frame *readFrame) uint64 {
	if frame.secondNumber == 0 {
		frame.secondNumber = h.reads.takeFrameNumber(frame.lane.kind.getSizeClass())
		expiryTime := h.now.Add(minFrameLifetime + min(h.now.Sub(frame.sendTime), maxExtraLifetime))
		if expiryTime.After(frame.expiryTime) {
			frame.expiryTime = expiryTime
		}
	}
	return frame.secondNumber
}

func (h *Host) newFrameRequestID(frame *readFrame, recipientCount int) uint64 {
	return h.newRequestID(readFlag|uint64(frame.lane.kind.getSizeClass())*bulkFlag, recipientCount)
}

func (h *Host) sendFrameRequest(frame *readFrame, l *link, id uint64) {
	frame.requests = append(frame.requests, h.sendRequest(l, &wire.ClientMessage{Body: &wire.ClientMessage_Read{Read: &frame.message}}, id, frame))
}

// sendRoundRequests returns false if a member was not connected, so the round must advance again.
func (h *Host) sendRoundRequests(frame *readFrame) (hasSentAll bool) {
	var unreachable quorum.MemberSet
	number, minSequence := frame.message.Number, frame.message.MinSequence
	requests, id := frame.round.TakeRequests(), uint64(0)
	isRepeated := func(request quorum.ReadRequest) bool { return request.IsRepeated }
	if len(frame.requests) > 0 && !slices.ContainsFunc(requests, isRepeated) {
		id = frame.requests[0].id // The gateway counts a further member's reply toward the same quorum.
	} else if len(requests) > 0 {
		id = h.newFrameRequestID(frame, len(requests))
	}
	for _, request := range requests {
		if l := h.links[request.Member]; l.conn == nil {
			unreachable.Add(request.Member)
		} else {
			frame.message.MinSequence, frame.message.Selection, frame.message.IncludesResults = request.MinSequence, request.Selection, request.IncludesResults
			if frame.message.Number = number; request.IsRenewed {
				frame.message.Number = h.renewFrame(frame)
			}
			h.sendFrameRequest(frame, l, id)
		}
	}
	frame.message.Number, frame.message.MinSequence = number, minSequence
	for member := range unreachable.All() {
		frame.round.HandleFailure(member)
	}
	return unreachable == 0
}

// extendReadFrames offers a new connection to the frames that still need answers.
func (h *Host) extendReadFrames(l *link) {
	for _, frame := range h.reads.frames {
		if frame.isInWindow {
			for _, read := range frame.reads {
				h.openSession(l, read.session)
			}
			frame.round.AddCandidate(l.member)
		}
	}
}

func (f *readFrame) handleReply(h *Host, l *link, message *wire.ReplicaMessage, err error) {
	if f.isOver {
		return
	}
	answers := message.GetReadReply().GetAnswers()
	f.replyBytes = max(f.replyBytes, h.messageBytes)
	f.delays.recordReply(l.member, message)
	if err == nil && (len(answers) != 1 || int(answers[0].GetMember()) != l.member) {
		err = fmt.Errorf("%w: %d answers, expected one of member=%d", quorum.ErrMalformedReply, len(answers), l.member)
		h.recordRejection(l, err)
	}
	if err == nil {
		resultBytes := 0
		if f.round.IsAskedForResults(l.member) {
			resultBytes = len(answers[0].GetResults())
		}
		err = h.checkReplySize(l, resultBytes)
	}
	if reason := GetRefusalReason(err); reason != 0 {
		f.refusals = append(f.refusals, make([]wire.RefusalReason, len(h.links)-len(f.refusals))...)
		f.refusals[l.member] = reason
	}
	// A replica serves key checks first, so their latency says nothing about that of reads.
	if err == nil && f.lane.kind != keyChecks && !f.round.GetAnsweredMembers().Has(l.member) {
		h.recordRoundTrip(l, h.now.Sub(f.sendTime))
		f.selector.RecordLatency(h.now, l.member, h.now.Sub(f.sendTime))
	}
	if err == nil {
		if err = h.checkAnswer(f, l, answers[0]); err == nil {
			err = f.round.HandleAnswer(answers[0])
		} else {
			f.round.HandleFailure(l.member)
		}
		h.recordRejection(l, err)
	} else {
		f.round.HandleFailure(l.member)
	}
	h.advanceReadFrame(f, false)
}

// checkAnswer applies R3 with the current binding of the member's channel, as K3 requires at every message.
func (h *Host) checkAnswer(frame *readFrame, l *link, answer *wire.FrameAnswer) error {
	if latest := l.conn.epochs[0]; len(answer.EpochDigest) == 0 && latest != nil {
		answer.EpochDigest = latest.Digest[:]
	}
	keys, epoch := &l.conn.boundKeys, l.conn.findEpoch(answer.EpochDigest)
	if !keys.hasAnyKey(h.now) {
		return errUnbound
	}
	err := quorum.CheckAnswer(h.members, epoch, answer, func() bool { return keys.hasKey(epoch, int(answer.Member), h.now) })
	if err == nil && !slices.Contains(frame.epochs, epoch) {
		frame.epochs = append(frame.epochs, epoch)
	}
	return err
}

// advanceReadFrame keeps a settled frame until every member has answered, in order to judge them all.
func (h *Host) advanceReadFrame(frame *readFrame, isLate bool) {
	hasQuorum := h.hasQuorum(frame.round.GetAnsweredMembers())
	if isLate && hasQuorum {
		frame.overdue = frame.round.GetPendingMembers()
	}
	requestCount := len(frame.requests)
	isOver := frame.round.Advance(isLate)
	for !h.sendRoundRequests(frame) {
		isOver = frame.round.Advance(isLate)
	}
	if frame.probe == nil { // A read that is being retried takes a late answer too.
		h.completeDecidedReads(frame)
	}
	if !isLate && frame.isInWindow && !isOver && frame.awaitsOnlySilentMembers() {
		h.advanceReadFrame(frame, true)
		return
	}
	h.limitWaitForSource(frame)
	// After a barrier, or a refusal of a repeated request, correct members may match only in a new frame.
	isExhausted := isLate && hasQuorum && len(frame.requests) == requestCount && h.findSenders(frame) == 0
	// A member that failed may serve again by now, and those that are awaited may all be liars.
	shouldRetry := isLate && (isExhausted || frame.round.GetFailedMembers() != 0) && h.now.Sub(frame.sendTime) >= minFrameLifetime &&
		frame.round.GetPendingMembers().GetCount() <= h.members.GetFaultCount()
	if frame.isInWindow && (isOver || shouldRetry) {
		h.settleReads(frame)
		h.retryReads(frame)
	}
	if !frame.isInWindow && frame.round.GetPendingMembers() == 0 {
		h.endReadFrame(frame)
	}
}

// awaitsOnlySilentMembers reports that each pending member is overdue and has never answered, so it gets no further timeout.
func (f *readFrame) awaitsOnlySilentMembers() bool {
	return f.round.GetPendingMembers()&^(f.overdue&^f.round.GetAnsweredMembers()) == 0
}

func (h *Host) completeDecidedReads(frame *readFrame) {
	for index, read := range frame.reads {
		if read.isDone || frame.round.GetState(index) != quorum.ReadDecided {
			continue
		}
		outcome := frame.round.GetOutcome(index)
		read.Result, read.LastChange, read.IsResultShared = outcome.Result, outcome.LastChange, len(frame.reads) > 1 || frame.replyBytes > len(outcome.Result)+maxRetainedFramingBytes
		for _, epoch := range frame.epochs {
			if string(epoch.Digest[:]) == string(outcome.EpochDigest) {
				read.Epoch = epoch
			}
		}
		if read.Message.Query.GetGet() != nil {
			read.session.hasLargeValues = len(read.Result) > largeResultBytes
		}
		if frame.round.HasSecondRound() {
			h.statistics.SecondRoundCount++
		}
		h.completeOperation(&read.Operation, nil)
	}
}

// settleReads completes what the frame's answers allow, and reports whether they are complete.
func (h *Host) settleReads(frame *readFrame) (isComplete bool) {
	usedBytes, skippedCount, decidedCount := 0, 0, 0
	for index, read := range frame.reads {
		switch frame.round.GetState(index) {
		case quorum.ReadDecided:
			decidedCount, usedBytes = decidedCount+1, usedBytes+len(frame.round.GetOutcome(index).Result)+operation.ComputeReservedBytes(&read.Message)
		case quorum.ReadSkipped:
			if skippedCount++; skippedCount == 1 && usedBytes < wire.FullAnswerBytes {
				h.penalizeSkips(frame, index)
			}
		default:
		}
	}
	// A member skips small reads only after it has filled its answer. Any other skip is a failure to retry.
	maySkip := frame.lane.kind == bulkReads || usedBytes >= wire.FullAnswerBytes
	if frame.lane.isProbing = decidedCount == 0 && !h.hasQuorum(frame.round.GetAnsweredMembers()); decidedCount > 0 {
		h.recordFrame(frame.lane, frame.sendTime, decidedCount, frame.delays)
	}
	// A fast liar that cannot be proven false would otherwise be asked for the results of every retry too.
	if frame.wasLate && (decidedCount == 0 || frame.round.FindUnhelpfulMembers().Has(frame.firstSource)) {
		frame.selector.Penalize(h.now, frame.firstSource)
	}
	h.penalizeLaggingSource(frame)
	h.judgeFirstMembers(frame)
	h.completeDecidedReads(frame)
	for index, read := range slices.Backward(frame.reads) {
		switch {
		case read.isDone:
		case frame.round.GetState(index) == quorum.ReadSkipped && maySkip && read.frame == frame:
			read.frame = nil
			// Only the first reads of a frame may be answered, so a session that got nothing leads the next one.
			if read.returnToQueue(); !slices.ContainsFunc(frame.reads[:index], func(other *Read) bool { return other.isDone && other.session == read.session }) {
				read.getFlow().MoveToFront()
			}
		default:
			h.handleRefusals(frame, index, read)
		}
	}
	return frame.round.GetOpenCount() == 0 && (skippedCount == 0 || maySkip)
}

// penalizeSkips has another member send the results of the next frame, after a skip without a visible cause.
func (h *Host) penalizeSkips(frame *readFrame, index int) {
	for member := range frame.round.GetAnsweredMembers().All() {
		if frame.round.GetRefusal(index, member) == wire.RefusalReason_REFUSAL_REASON_SKIPPED {
			frame.selector.Penalize(h.now, member)
		}
	}
}

// handleRefusals fails a read that enough members have refused for good.
func (h *Host) handleRefusals(frame *readFrame, index int, read *Read) {
	counts := map[wire.RefusalReason]int{}
	for member, l := range h.links {
		reason := frame.round.GetRefusal(index, member)
		if reason != 0 && GetRefusalReason(l.lastErr) == 0 {
			l.lastErr = refusalError{Refusal: &wire.Refusal{Reason: reason}}
		}
		if reason == 0 && member < len(frame.refusals) {
			reason = frame.refusals[member]
		}
		if reason == wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED {
			if reason = read.session.handleLapse(member); reason != 0 { // The refusal of the proof says more.
				l.lastErr = refusalError{Refusal: read.session.getLink(member).refusal}
			}
		}
		// Some members refuse a revoked identity's session while the others answer it. Both state the same.
		if reason == 0 && frame.round.HasResultDigest(index, member, notAdmittedDigest) {
			reason = wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED
		}
		counts[reason]++
	}
	read.matchCount = max(read.matchCount, frame.round.GetLargestMatchCount(index))
	switch quorumSize := h.members.GetQuorumSize(); {
	case counts[wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED] >= quorumSize:
		h.completeOperation(&read.Operation, fmt.Errorf("%w (%s)", ErrHistoryChanged, h.DescribeMembers()))
	case counts[wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED] >= quorumSize:
		h.completeOperation(&read.Operation, fmt.Errorf("%w (%s)", ErrNotAdmitted, h.DescribeMembers()))
	// Correct members differ in their pins, so a retry may never find a quorum. A liar alone cannot prevent one.
	case counts[wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE] > 0 && read.Message.Query.GetPoint().GetIsPinned() &&
		frame.round.GetLargestMatchCount(index) < quorumSize:
		h.completeOperation(&read.Operation, ErrPinUnavailable)
	case frame.round.IsRateLimited(index):
		h.completeOperation(&read.Operation, ErrRateLimited)
	}
}

// retryReads has the reads that the frame has not settled asked again, once the budget allows. The lane's
// other reads wait too if the frame has no quorum of answers, because theirs would fare no better.
func (h *Host) retryReads(frame *readFrame) {
	source, isFailure := frame.lane, !h.hasQuorum(frame.round.GetAnsweredMembers())
	h.releaseReads(frame, func(o *Operation) {
		if o.read.matchCount > 0 {
			h.statistics.UnconfirmedReadCount++
		}
		h.statistics.WidenedReadCount++
		o.read.wasRetried = true
		source.retries, source.isBlocked = append(source.retries, o), source.isBlocked || isFailure
	})
}

// releaseReads frees the frame's part of the window, and passes on the reads that still depend on it.
func (h *Host) releaseReads(frame *readFrame, handle func(*Operation)) {
	if frame.isInWindow {
		frame.isInWindow, frame.deadline = false, frame.expiryTime
		frame.lane.frameCount--
	}
	for _, read := range slices.Backward(frame.reads) {
		if read.frame == frame {
			if read.frame = nil; !read.isDone {
				handle(&read.Operation)
			}
		}
	}
}

// endReadFrame requires releaseReads. It judges the members by their answers.
func (h *Host) endReadFrame(frame *readFrame) {
	if frame.isOver {
		return
	}
	frame.isOver = true
	h.forgetRequests(frame.requests)
	if frame.probe != nil {
		h.completeProbe(frame)
	}
	// A renewal during the frame lets correct members take one session for different certificates.
	canAccuse := frame.credentialVersion == h.credentialVersion
	// If only q members have answered, all of them match.
	for index := 0; index < len(frame.reads) && frame.round.GetAnsweredMembers().GetCount() > h.members.GetQuorumSize(); index++ {
		for member := range frame.round.FindDifferingMembers(index).All() {
			h.statistics.OutvotedReadReplyCount++
			if canAccuse && isComparable(frame.reads[index].Message.Query) && frame.round.IsProvenFalse(index, member) {
				h.links[member].counters.OutvotedCount++
				frame.selector.Penalize(h.now, member)
			}
		}
	}
	if frame.lane.kind != keyChecks {
		for member := range (h.connected &^ frame.round.GetUnaskedMembers()).All() {
			if frame.selector.IsClearlySlower(member) || !frame.round.GetAnsweredMembers().Has(member) {
				frame.selector.Penalize(h.now, member)
			}
		}
	}
}

// advanceReadFrames applies the timeouts, and removes the frames that are over.
func (h *Host) advanceReadFrames() {
	state := &h.reads
	for _, frame := range state.frames {
		h.widenFrameIfDue(frame)
		switch {
		case frame.isOver || h.now.Before(frame.deadline):
		case h.awaitsTransfer(frame):
			if frame.deadline = h.now.Add(transferCheckInterval); frame.expiryTime.Sub(h.now) < minFrameLifetime {
				frame.expiryTime = h.now.Add(minFrameLifetime)
			}
		case !frame.isInWindow && frame.probe == nil && h.now.Before(frame.expiryTime): // Its transfer has ended or paused.
			frame.deadline = frame.expiryTime
		case !h.now.Before(frame.expiryTime):
			h.countLateMembers(frame.round.GetPendingMembers())
			if frame.isInWindow {
				h.settleReads(frame)
			}
			// If liars are among the q that have answered, the read needs a pending member too.
			if hasQuorum := h.hasQuorum(frame.round.GetAnsweredMembers()); (!hasQuorum || frame.round.GetPendingMembers() != 0) && frame.findOpenRead() != nil {
				frame.lane.frameDuration, frame.lane.isProbing = h.now.Sub(frame.sendTime), frame.lane.isProbing || frame.isInWindow && !hasQuorum
			}
			h.recordExpiredFrame(frame)
			isKept := frame.isInWindow && h.shouldOutliveRetry(frame)
			if h.retryReads(frame); isKept {
				frame.deadline = h.now.Add(transferCheckInterval)
			} else {
				h.endReadFrame(frame)
			}
		default:
			frame.timeout *= 2
			frame.deadline = h.now.Add(min(frame.timeout, frame.expiryTime.Sub(h.now)))
			if !frame.wasLate {
				h.statistics.WidenedReadCount += uint64(frame.round.GetOpenCount())
			}
			frame.wasLate = true
			h.advanceReadFrame(frame, true)
		}
	}
	state.frames = slices.DeleteFunc(state.frames, func(frame *readFrame) bool {
		if frame.isOver && len(state.spareFrames) <= spareFrames[smallReads] {
			clear(frame.reads)
			frame.round.ReadTally.Start(h.members, 0) // Drops the answers.
			state.spareFrames = append(state.spareFrames, frame)
		}
		return frame.isOver
	})
}

func (h *Host) countLateMembers(late quorum.MemberSet) {
	for member := range late.All() {
		h.links[member].counters.LateCount++
	}
}
