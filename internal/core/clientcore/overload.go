package clientcore

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// targetWait is how long a request may wait in an overloaded host.
	targetWait = 50 * time.Millisecond
	// An overload is at least minSlowFrameCount slow frames in a row, over at least minOverloadDuration.
	// A stall is not one, because no frame completes during it. One frame suffices if it waited a whole lifetime for CPU.
	minSlowFrameCount   = 4
	minOverloadDuration = 300 * time.Millisecond
	// A frame that takes longer than maxFrameDelay starts or extends a shortage. During one, frames that are not full
	// and take longer than targetFrameDelay limit the part of each admissionPeriod in which their lane admits requests.
	targetFrameDelay = 75 * time.Millisecond
	admissionPeriod  = time.Second
	maxFrameDelay    = 500 * time.Millisecond
	// While hosts refuse, a surge and a load that the cluster carries slowly look alike, and only admitting all tells
	// them apart. So a shortage ends. Each such frame extends it by admissionPeriod plus shortageExtensionFactor
	// times its excess, to at most maxShortageDuration from then.
	shortageExtensionFactor = 20
	maxShortageDuration     = 30 * time.Second
	// With full frames, the retries of a refused loop look like a flood. So after redetectionInterval of refusals, a lane
	// admits all requests until it detects the overload again, or until maxRedetectionCount or maxRedetectionBytes are outstanding.
	redetectionInterval = 10 * time.Second
	maxRedetectionCount = 16 * wire.MaxFrameLength
	maxRedetectionBytes = 32 << 20

	// The budget holds retryBurst retries. It gains one per retryInterval, and one per successesPerRetry frames.
	retryBurst        = 8
	retryInterval     = 250 * time.Millisecond
	successesPerRetry = 10
)

// overloadDetector decides when a lane refuses new requests. A refusal in the host is free, and one in a
// replica costs nearly as much as an answer.
type overloadDetector struct {
	// frameDelay is that of the frame that completed at frameTime, or zero until it limits admission.
	frameDelay      time.Duration
	frameTime       time.Time
	shortageEndTime time.Time
	// slowTime is when the first of slowFrameCount slow frames completed.
	slowTime       time.Time
	slowFrameCount int
	// hasFlood reports the refusal, since the last frame, of a session with more waiting requests than there are
	// waiting sessions. Such a frame counts as full, because only the refusals kept it from filling.
	wasFrameFull, hasFlood bool
	// wasBusy reports that the last frame waited for a member's CPU, and that a correct member is busy.
	wasBusy bool
	// networkFrameCount is by how many the recent slow frames that were not busy outnumber the busy ones.
	networkFrameCount int
	// peakCount is the most operations that were outstanding when the overload began, and limit is zero until then.
	peakCount, limit int
	// isRefusing has held from firstRefusalTime to refusalTime.
	firstRefusalTime, refusalTime time.Time
	redetectionTime               time.Time
}

func (d *overloadDetector) isRefusing(now time.Time) bool {
	return !d.refusalTime.IsZero() && now.Sub(d.refusalTime) < admissionPeriod
}

// hasRecentlyRefused covers the pauses of a host whose requests come in bursts, which must not each detect the overload again.
func (d *overloadDetector) hasRecentlyRefused(now time.Time) bool {
	return !d.refusalTime.IsZero() && now.Sub(d.refusalTime) < evidenceLifetime
}

// recordFrame takes how much longer than the network needs the frame and its oldest operation took.
func (d *overloadDetector) recordFrame(now time.Time, frameDelay, operationDelay time.Duration, isFull, isBusy bool, outstandingCount int) {
	d.wasFrameFull, d.hasFlood, d.wasBusy = isFull || d.hasFlood, false, isBusy
	if frameDelay > maxFrameDelay {
		extension := admissionPeriod + shortageExtensionFactor*(frameDelay-maxFrameDelay)
		d.shortageEndTime = now.Add(min(max(0, d.shortageEndTime.Sub(now))+extension, maxShortageDuration))
	}
	if now.After(d.shortageEndTime) {
		d.frameDelay = 0
	} else if d.frameDelay != 0 || frameDelay > maxFrameDelay || frameDelay > 2*targetFrameDelay && d.hasRecentlyRefused(now) {
		d.frameDelay, d.frameTime = max(frameDelay, targetFrameDelay), now
	}
	if operationDelay <= targetWait {
		if !d.isRefusing(now) {
			d.frameDelay = 0
		}
		if !d.hasRecentlyRefused(now) {
			d.slowFrameCount, d.peakCount, d.limit = 0, 0, 0
		}
		return
	}
	if d.slowFrameCount++; d.slowFrameCount == 1 {
		d.slowTime = now
	}
	d.peakCount = max(d.peakCount, outstandingCount)
	if d.limit == 0 && (d.slowFrameCount >= minSlowFrameCount && now.Sub(d.slowTime) >= minOverloadDuration || isBusy && frameDelay >= minFrameLifetime) {
		d.limit = d.peakCount + d.peakCount/4 + minSlowFrameCount
	}
}

// recordExpiredAnswer takes a busy member's answer to a frame that is already forgotten. If the queues of the
// replicas outlast every frame, none completes, and nothing else would tell this overload from a stall.
func (h *Host) recordExpiredAnswer(member int) {
	selector := &h.selectors[smallReads]
	h.links[member].recordCongestion(h.now, true)
	if selector.RecordLatency(h.now, member, minFrameLifetime); h.isCorrectMemberBusy() && selector.GetTimeout() > minFrameLifetime { // Most members are that slow.
		for _, current := range []*lane{h.lanes[smallReads], h.lanes[keyChecks]} {
			current.overload.recordFrame(h.now, minFrameLifetime, minFrameLifetime, false, true, current.outstandingCount)
		}
	}
}

// checkLoad refuses a new request of session during an overload, if it would wait beyond the target.
//
// A bulk caller with a fixed number of requests never exceeds the limit, and starts them right after a frame,
// so it is only slowed. A session is refused for its own backlog, and for the lane's only if the frames are
// not full and the replicas are busy, since the cause is then neither a neighbour nor the network.
func (h *Host) checkLoad(current *lane, session *Session) error {
	d, flow := &current.overload, &session.flows[current.kind]
	if d.wasFrameFull && d.isRefusing(h.now) && h.now.Sub(d.firstRefusalTime) >= redetectionInterval {
		h.restartOverloadDetection()
	}
	if isFull := current.outstandingCount >= maxRedetectionCount || current.outstandingBytes >= maxRedetectionBytes; isFull && d.limit == 0 && h.now.Sub(d.redetectionTime) < redetectionInterval {
		d.limit = min(current.outstandingCount, maxRedetectionCount)
	}
	if d.limit == 0 && d.slowFrameCount > 0 {
		d.peakCount = max(d.peakCount, current.outstandingCount+1)
	}
	if d.limit == 0 {
		return nil
	}
	isRefused := d.wasBusy && d.networkFrameCount == 0 && !h.isAdmitting(d) && !h.isInLoop(current, session)
	if d.wasFrameFull {
		isGrowing := d.isRefusing(h.now) || current.outstandingCount >= d.limit
		// A session without a backlog gets into the next frame, unless there are too many like it.
		hasBacklog := !flow.IsEmpty() && flow.GetLength()*current.queue.GetLength() >= current.queuedCount // At least the average.
		isGrowing = isGrowing && !h.replacesCompletion(session)
		isRefused = isRefused && hasBacklog || isGrowing && (hasBacklog && h.isBacklogged(current, flow) || current.queue.GetLength() >= wire.MaxFrameLength/2)
	}
	if !isRefused || !h.IsQuorumConnected() { // No frame would end the refusals of an outage.
		return nil
	}
	if !d.isRefusing(h.now) {
		d.firstRefusalTime = h.now
	}
	d.refusalTime, session.refusalTime, d.hasFlood = h.now, h.now, d.hasFlood || d.wasFrameFull && flow.GetLength() > current.queue.GetLength()
	return ErrOverloaded
}

// restartOverloadDetection covers all lanes, because the refusals of one hide a part of a caller's load from the others.
func (h *Host) restartOverloadDetection() {
	for _, current := range h.lanes {
		if d := &current.overload; d.wasFrameFull && d.limit != 0 {
			d.slowFrameCount, d.peakCount, d.limit, d.refusalTime, d.redetectionTime = 0, 0, 0, time.Time{}, h.now
		}
	}
}

// isInLoop reports a caller that starts its requests only when earlier ones complete. It may use another session
// each time, which shows in a lane that neither grows nor has refused a request.
func (h *Host) isInLoop(current *lane, session *Session) bool {
	if d := &current.overload; h.now.Sub(h.completionTime) <= congestionDelay && current.outstandingCount < d.limit && !d.hasRecentlyRefused(h.now) {
		return true
	}
	return h.followsCompletion(session) && h.now.Sub(session.refusalTime) > admissionPeriod
}

// replacesCompletion reports a request that does not raise its session's concurrency. A flood completes requests
// too, but has lately started more or been refused.
func (h *Host) replacesCompletion(session *Session) bool {
	return session.unreplacedCount > 0 && h.followsCompletion(session) &&
		h.now.Sub(session.growthTime) >= minOverloadDuration && h.now.Sub(session.refusalTime) > admissionPeriod
}

func (h *Host) followsCompletion(session *Session) bool {
	return h.now.Sub(session.completionTime) <= congestionDelay
}

// isAdmitting sheds load in one interval per admissionPeriod. With thousands of hosts, even one frame of each is too
// long a queue, so each must send none for a part of the time. Refusing at random would only make the frames shorter.
func (h *Host) isAdmitting(d *overloadDetector) bool {
	if d.frameDelay == 0 || h.now.Sub(d.frameTime) > admissionPeriod*3/2+d.frameDelay { // The next frame may take as long.
		return true
	}
	if h.admissionPhase == 0 {
		h.admissionPhase = 1 + time.Duration(h.random.Int64N(int64(admissionPeriod)))
	}
	ratio := float64(targetFrameDelay) / float64(d.frameDelay)
	// The least interval lets each host measure again at its own time. After a pause, all would return together.
	return (time.Duration(h.now.UnixNano())+h.admissionPhase)%admissionPeriod < max(targetFrameDelay, time.Duration(ratio*ratio*float64(admissionPeriod)))
}

// isStale reports a read that an overloaded lane refuses after all. Serving a backlog first would make the
// requests behind it late too. A loop's read is no backlog.
func (h *Host) isStale(waiting *Operation) bool {
	d, isInLoop := &waiting.lane.overload, waiting.followsCompletion && h.now.Sub(waiting.session.refusalTime) > admissionPeriod
	return waiting.isRefusable && !isInLoop && d.wasBusy && d.isRefusing(h.now) && h.now.Sub(waiting.startTime) > 4*h.roundTrip+minOverloadDuration
}

// isBacklogged reports that more operations wait than the next frame holds, or that the session's have waited long.
func (h *Host) isBacklogged(current *lane, flow *operationFlow) bool {
	oldest, _ := flow.Peek()
	return current.queuedCount >= wire.MaxFrameLength || h.now.Sub(oldest.startTime) > targetWait
}

// countNetworkFrame follows recordFrame. A replica with spare capacity is also busy now and then, which
// must not turn a slow network into an overload.
func (d *overloadDetector) countNetworkFrame(frameDelay time.Duration) {
	switch {
	case d.slowFrameCount == 0:
		d.networkFrameCount = 0
	case d.wasBusy:
		d.networkFrameCount = max(0, d.networkFrameCount-1)
	case frameDelay > targetFrameDelay:
		d.networkFrameCount = min(minSlowFrameCount, d.networkFrameCount+1)
	}
}

// retryBudget pays for every replacement of a relay, repeated read, resent write and new attempt, so that
// failures cannot multiply a host's messages. Time refills it too, so service resumes after any outage (P4).
type retryBudget struct {
	// fullTime is when the budget will be full again.
	fullTime time.Time
}

func (b *retryBudget) recordSuccess() {
	b.fullTime = b.fullTime.Add(-retryInterval / successesPerRetry)
}

// takeRetry schedules a deadline if the budget is spent. Only an urgent retry may use its second half.
func (h *Host) takeRetry(isUrgent bool) bool {
	maxDebt := (retryBurst - 1) * retryInterval
	if !isUrgent {
		maxDebt /= 2
	}
	if h.budget.fullTime.Before(h.now) {
		h.budget.fullTime = h.now
	}
	if !h.isDue(h.budget.fullTime.Add(-maxDebt)) {
		return false
	}
	h.budget.fullTime = h.budget.fullTime.Add(retryInterval)
	return true
}
