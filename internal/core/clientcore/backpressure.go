package clientcore

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A request waits, and is refused only for its caller's deadline or for memory (L2). The replicas' queueing delay
// limits the length of frames, so a backlog waits in its host, where it costs the cluster nothing.
const (
	// targetQueueDelay is how long frames may wait for the replicas' workers before hosts shorten them.
	targetQueueDelay = 100 * time.Millisecond
	// Replicas with spare CPU time report less than minQueueDelay.
	minQueueDelay = 3 * time.Millisecond
	// A frame costs as much as several operations, so frames below minFrameLimit would lower the throughput and not the delay.
	minFrameLimit = 3
	// A lane is overloaded while its arrivals have exceeded its completions by a quarter in each of the last
	// overloadSampleCount samples. A sample ends with a frame, and takes at least loadSampleInterval.
	overloadSampleCount = 3
	loadSampleInterval  = 200 * time.Millisecond
	// Two frames have ended far apart if the distance exceeds the later one's duration divided by endDistanceDivisor.
	endDistanceDivisor = 4
	// A deferred request is refused once it has used its caller's timeout divided by deferralTimeoutDivisor.
	deferralTimeoutDivisor = 3
	// After an overload with refusals, deferred requests wait for resumeDelayFactor times each queueing delay, up to
	// maxResumeDelay. Otherwise those of a large fleet would together keep the replicas saturated.
	resumeDelayFactor = 64
	maxResumeDelay    = 2 * time.Second
	// maxDeferredCount bounds the deferred requests of a lane, each of which holds its caller's goroutine.
	maxDeferredCount = 8192
	// maxDeferredBytes bounds the deferred writes of a lane once its arrivals have been in excess for lastingSampleCount
	// samples. The start of a fixed number of callers causes a shorter excess, and must not be refused.
	maxDeferredBytes   = 32 << 20
	lastingSampleCount = 8
)

// A balance adds arrivalWeight for each operation that starts, and departureWeight for each that is served. So it
// is positive if the arrivals are a quarter more.
const (
	arrivalWeight   = 4
	departureWeight = -5
)

// laneLoad compares what arrives in a lane with what the lane serves.
type laneLoad struct {
	sampleTime time.Time
	// balance is that of the current sample, and excessSampleCount the number of consecutive positive ones before it.
	balance, excessSampleCount int
	// sessionBalances count from the start of the overload, and are nil without one.
	sessionBalances map[*Session]int
	// deferredSessions have had a request deferred in this overload.
	deferredSessions map[*Session]bool
}

func (l *laneLoad) isOverloaded() bool { return l.sessionBalances != nil }

func (l *laneLoad) addToSession(session *Session, weight int) {
	if l.isOverloaded() {
		l.sessionBalances[session] += weight
	}
}

func (l *laneLoad) recordFrame(now time.Time, operationCount int) {
	l.balance += operationCount * departureWeight
	if now.Sub(l.sampleTime) < loadSampleInterval {
		return
	}
	next := laneLoad{sampleTime: now}
	if l.balance > 0 {
		next.excessSampleCount, next.sessionBalances = l.excessSampleCount+1, l.sessionBalances
		next.deferredSessions = l.deferredSessions
	}
	if next.excessSampleCount == overloadSampleCount {
		next.sessionBalances, next.deferredSessions = map[*Session]int{}, map[*Session]bool{}
	}
	*l = next
}

// answerTime estimates how long a lane's next frame takes. An outage delays all frames in flight, which then end
// together. So the estimate is the shorter of two frames whose ends are far apart.
type answerTime struct {
	expectedDuration time.Duration
	// These describe the later of the two.
	lastDuration time.Duration
	lastEndTime  time.Time
}

func (a *answerTime) recordFrame(sendTime, now time.Time) {
	if duration := now.Sub(sendTime); now.Sub(a.lastEndTime) >= duration/endDistanceDivisor {
		*a = answerTime{expectedDuration: min(duration, a.lastDuration), lastDuration: duration, lastEndTime: now}
	}
}

// expiredFrame is a lane's latest frame that expired without a quorum. Its replies count only for answerTime.
type expiredFrame struct {
	requestID uint64
	sendTime  time.Time
	replied   quorum.MemberSet
}

func (h *Host) recordExpiredFrame(frame *readFrame) {
	answered := frame.round.GetAnsweredMembers()
	if frame.isInWindow && !h.hasQuorum(answered) && len(frame.requests) > 0 {
		frame.lane.expired = expiredFrame{requestID: frame.requests[0].id, sendTime: frame.sendTime, replied: answered}
	}
}

// recordLateAnswer takes an answer to a request that is forgotten.
func (h *Host) recordLateAnswer(member int, requestID uint64) {
	for _, current := range h.lanes[:commands] {
		if expired := &current.expired; expired.requestID == requestID && !h.hasQuorum(expired.replied) {
			if expired.replied.Add(member); h.hasQuorum(expired.replied) {
				current.answerTime.recordFrame(expired.sendTime, h.now)
			}
		}
	}
}

// queueDelays holds the queueing delay that each member has reported for one frame.
type queueDelays []time.Duration

func (d *queueDelays) recordReply(member int, reply *wire.ReplicaMessage) {
	if delay := time.Duration(reply.GetQueueDelayMs()) * time.Millisecond; delay > 0 {
		*d = append(*d, make(queueDelays, max(0, member+1-len(*d)))...)
		(*d)[member] = max((*d)[member], delay)
	}
}

// findCorrectDelay returns the longest delay that a correct member has reached.
func (d queueDelays) findCorrectDelay(faultCount int) time.Duration {
	if len(d) <= faultCount {
		return 0
	}
	return slices.Sorted(slices.Values(d))[len(d)-1-faultCount]
}

// recordFrame takes a frame that has completed operationCount operations.
func (h *Host) recordFrame(current *lane, sendTime time.Time, operationCount int, delays queueDelays) {
	current.frameDuration = h.now.Sub(sendTime)
	current.answerTime.recordFrame(sendTime, h.now)
	excessDuration := current.frameDuration - 4*h.roundTrip // A write takes up to four round trips.
	current.isCongested, current.isBlocked, current.isProbing = excessDuration > congestionDelay, false, false
	h.budget.recordSuccess()
	current.load.recordFrame(h.now, operationCount)
	queueDelay := delays.findCorrectDelay(h.members.GetFaultCount())
	current.hasQueueDelay = queueDelay >= minQueueDelay
	resumeTime := h.now.Add(min(resumeDelayFactor*queueDelay, maxResumeDelay))
	if current.hasQueueDelay && current.isRefusing && resumeTime.After(current.resumeTime) {
		current.resumeTime = resumeTime
	}
	// Replicas that lack CPU time also have queues before their workers, in sockets and in consensus.
	if queueDelay > 0 && current.load.excessSampleCount > 1 {
		queueDelay = max(queueDelay, excessDuration)
	}
	// If all hosts scale their frames by this ratio, the replicas' queues reach the target.
	scaledLength := int(min(wire.MaxFrameLength, 1+time.Duration(operationCount)*targetQueueDelay/max(1, queueDelay)))
	if queueDelay > targetQueueDelay || scaledLength > current.maxFrameLength {
		current.maxFrameLength = min(max(scaledLength, minFrameLimit), 2*current.maxFrameLength) // One frame may have met an empty queue by chance.
	}
	if queueDelay < congestionDelay/2 && !h.now.Before(current.resumeTime) && !current.load.isOverloaded() {
		current.resumeDeferred(1 + operationCount - current.queuedCount)
	}
}

// hasMissedFrame reports a request that may be refused, and for which the lane's last frame had no space.
func (o *Operation) hasMissedFrame() bool {
	return o.isRefusable && o.startTime.Before(o.lane.sendTime) && (o.write == nil || !o.write.WasSent())
}

// isServing reports that the lane's frames follow each other as they did before. An outage is no overload.
func (h *Host) isServing(current *lane) bool {
	return !current.isProbing && h.now.Sub(current.sendTime) <= 2*current.frameDuration+minFrameLifetime
}

// cannotMeetDeadline reports a request of a backlog whose answer would come too late, and so only delay others.
func (h *Host) cannotMeetDeadline(o *Operation) bool {
	requiredTime := min(o.lane.answerTime.expectedDuration, h.now.Sub(o.startTime))
	isShortOfTime := !o.CallerDeadline.IsZero() && o.CallerDeadline.Sub(h.now) < requiredTime
	return isShortOfTime && h.isServing(o.lane) && o.hasMissedFrame()
}

// shouldDefer reports a late request of a session that overloads its lane.
// Serving it first would make every later one late too.
func (h *Host) shouldDefer(o *Operation) bool {
	current := o.lane
	if current.load.sessionBalances[o.session] <= 0 || o.wasDeferred || h.now.Sub(o.startTime) <= targetQueueDelay {
		return false
	}
	// A frame of a large fleet is slow at any length. The oldest reads since the last one would take twice as long.
	exceedsFrame := o.isRefusable && o.read != nil && current.queuedCount > current.maxFrameLength
	return o.hasMissedFrame() || (exceedsFrame && current.load.deferredSessions[o.session])
}

func (o *Operation) deferOperation() {
	o.leaveQueue()
	o.lane.load.deferredSessions[o.session] = true
	o.wasDeferred, o.lane.deferred = true, append(o.lane.deferred, o)
	if o.write != nil {
		o.deferredBytes = int32(len(o.write.Transaction))
		o.lane.deferredBytes += int(o.deferredBytes)
	}
}

func (l *lane) takeDeferred() *Operation {
	oldest := l.deferred[0]
	l.deferred[0], l.deferred = nil, l.deferred[1:]
	l.deferredBytes -= int(oldest.deferredBytes)
	l.isRefusing = l.isRefusing && len(l.deferred) > 0
	return oldest
}

func (l *lane) exceedsDeferralLimits() bool {
	return len(l.deferred) > maxDeferredCount ||
		(l.deferredBytes > maxDeferredBytes && l.load.excessSampleCount >= lastingSampleCount)
}

// isResumptionDue takes an idle lane, whose deferred requests no completion would resume.
func (h *Host) isResumptionDue(current *lane) bool {
	return len(current.deferred) > 0 && h.isDue(current.resumeTime)
}

// resumeDeferred queues up to maxCount of the oldest deferred requests again.
func (l *lane) resumeDeferred(maxCount int) {
	for targetCount := l.queuedCount + maxCount; len(l.deferred) > 0 && l.queuedCount < targetCount; {
		l.takeDeferred().returnToQueue()
	}
}

// refuseDeferred refuses the deferred requests that have no time or space left.
func (h *Host) refuseDeferred(current *lane) {
	for len(current.deferred) > 0 {
		oldest := current.deferred[0]
		refusalTime := oldest.startTime.Add(oldest.CallerDeadline.Sub(oldest.startTime) / deferralTimeoutDivisor)
		if !oldest.isDone && !current.exceedsDeferralLimits() && (oldest.CallerDeadline.IsZero() || !h.isDue(refusalTime)) {
			break
		}
		current.isRefusing = current.isRefusing || !oldest.isDone
		h.completeOperation(current.takeDeferred(), ErrOverloaded)
	}
}
