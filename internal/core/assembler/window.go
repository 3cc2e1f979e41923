package assembler

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A member is congested if every row of a class has waited longer than the class's target during one windowInterval.
	// A pause leaves a queue that is gone sooner.
	windowInterval = 100 * time.Millisecond
	// The window of a member that was not congested during the last calmPeriod has room for a sudden calmHeadroom times
	// the load. Otherwise it grows by congestedHeadroom per interval.
	calmPeriod        = time.Second
	calmHeadroom      = 2.5
	congestedHeadroom = 1.1
	// windowDecay is how much of its unused size a window keeps per interval.
	windowDecay = 0.95
	// Windows are in units of cost, of which a small read has one.
	minCalmWindow      = 1024
	minCongestedWindow = 16
	// Writes wait in consensus, which no member reports. So their latency counts as queueing delay where it exceeds
	// twice the shortest by writeLatencyMargin. A window of writes holds few, because they take long.
	writeLatencyMargin = 100 * time.Millisecond
	minWriteWindow     = 4
	// A member whose processors are busy with other work delays every row, however few there are. A delay of small reads
	// that exceeds the target by at most half of the quorum's round trip, and by at most maxTolerance, may be of that
	// kind. It starts no congestion, and ends one if maxToleratedCount intervals of a smaller window have not removed it.
	maxTolerance      = 20 * time.Millisecond
	maxToleratedCount = 2
	// maxTransitTime bounds the time outside the member's queue for which a window has room.
	maxTransitTime = time.Second
)

const (
	// classWaiting replaces the class of a small request with a minimum sequence. A member may hold such rows for a second
	// at no cost to their host, so they must fill no window that other requests need.
	classWaiting = wire.RequestClass(exchange.ClassCount)
	// classFirstReads replaces the class of the bulk reads that start watches, and classSubscriptions that of a bulk
	// control with subscriptions. A fleet's start is long, and must delay neither lists nor repairs (H3).
	classFirstReads    = classWaiting + 1
	classSubscriptions = classWaiting + 2
	// classKeyFetches replaces the class of the reads that fetch data keys or admit logins, which no write follows.
	classKeyFetches = classWaiting + 3
	classCount      = exchange.ClassCount + 4
)

// isBulkClass reports a class whose requests the members take for REQUEST_CLASS_BULK.
func isBulkClass(class wire.RequestClass) bool {
	return class == wire.RequestClass_REQUEST_CLASS_BULK || class == classFirstReads || class == classSubscriptions
}

// targetDelays is the queueing delay at a member that an overload settles at, by class.
var targetDelays = [classCount]time.Duration{
	classWaiting:                               10 * time.Millisecond,
	classKeyFetches:                            30 * time.Millisecond,
	classFirstReads:                            30 * time.Millisecond,
	classSubscriptions:                         100 * time.Millisecond,
	wire.RequestClass_REQUEST_CLASS_READ:       10 * time.Millisecond,
	wire.RequestClass_REQUEST_CLASS_REVOCATION: 50 * time.Millisecond,
	wire.RequestClass_REQUEST_CLASS_WRITE:      30 * time.Millisecond,
	wire.RequestClass_REQUEST_CLASS_SESSION:    100 * time.Millisecond,
	wire.RequestClass_REQUEST_CLASS_BULK:       100 * time.Millisecond,
}

// window bounds the cost of the first rows of one class that a member has not answered (F3). In an overload its size is
// the rate at which the member answers, times the rows' time in transit plus the target delay. By Little's law, the
// member's queue then has that delay.
type window struct {
	targetDelay, tolerance time.Duration
	// toleratedCount is the number of consecutive intervals whose delay has exceeded the target within the tolerance.
	toleratedCount int
	size, minSize  float64
	openCost       int
	// minWriteLatency is that of the last write that had at most twice minSize of cost beside it, or of a faster one
	// since.
	minWriteLatency time.Duration
	// calmTime is calmPeriod after the last congested interval, or a refusal since.
	calmTime instant
	// saturationEndTime is in the future while the last interval shows a saturation.
	saturationEndTime instant

	// These describe the answers of the current interval.
	startTime    instant
	answeredCost int
	// promptCost is the part of answeredCost that has waited for less than minSaturatedDelay.
	promptCost int
	// minWriteDelay replaces minDelay unless it is never. Key checks do not wait behind writes, so their delay would hide
	// any backlog of those.
	minDelay, minWriteDelay time.Duration
	// transitSum adds each answer's cost times its seconds outside the member's queue.
	transitSum float64
	// excessSum does the same for its seconds in that queue beyond the target.
	excessSum float64
}

func newWindow(class wire.RequestClass, now instant) window {
	w := window{
		targetDelay: targetDelays[class], size: minCalmWindow, minSize: minCongestedWindow, startTime: now,
		minDelay: never, minWriteDelay: never, minWriteLatency: never,
	}
	if class == smallWrites {
		w.minSize = minWriteWindow
	}
	return w
}

func (w *window) hasRoom() bool { return float64(w.openCost) < w.size }

// isExceeded reports a member that is so far behind the quorum that it is not asked.
func (w *window) isExceeded(exemptCost int) bool { return float64(w.openCost-exemptCost) >= 1.5*w.size }

// recordAnswer takes a row's time from its sending, and the part of it that the member reports as its queue.
func (w *window) recordAnswer(now instant, cost int, latency, queueDelay time.Duration) {
	w.openCost -= cost
	w.answeredCost += cost
	if queueDelay < minSaturatedDelay {
		w.promptCost += cost
	}
	w.minDelay = min(w.minDelay, queueDelay)
	w.transitSum += float64(cost) * min(max(0, latency-queueDelay), maxTransitTime).Seconds()
	w.excessSum += float64(cost) * min(max(0, queueDelay-w.targetDelay), maxTransitTime).Seconds()
	w.finishInterval(now)
}

// estimateWriteDelay takes what recordAnswer does for a small write, and returns the write's whole queueing delay.
func (w *window) estimateWriteDelay(cost int, latency, queueDelay time.Duration) time.Duration {
	// A delay that so few writes have is no queue of theirs, and a smaller window would not shorten it.
	if latency-queueDelay < w.minWriteLatency || float64(w.openCost-cost) <= 2*w.minSize {
		w.minWriteLatency = latency - queueDelay
	}
	queueDelay = max(queueDelay, latency-2*w.minWriteLatency-writeLatencyMargin)
	w.minWriteDelay = min(w.minWriteDelay, queueDelay)
	return queueDelay
}

// recordRejection takes a row that the member has dropped for its load. That adds nothing to its rate.
func (w *window) recordRejection(now instant, cost int) {
	w.openCost -= cost
	w.finishInterval(now)
}

// recordRefusal takes a request that has found no room. While the window keeps a queue short, that is no calm.
func (w *window) recordRefusal(now instant) {
	if now < w.calmTime {
		w.calmTime = now + calmPeriod
	}
}

func (w *window) finishInterval(now instant) {
	if now-w.startTime >= windowInterval {
		if w.saturationEndTime = 0; 2*w.promptCost <= w.answeredCost {
			w.saturationEndTime = now + 2*windowInterval
		}
		w.resize(now)
		w.startTime, w.answeredCost, w.promptCost, w.transitSum = now, 0, 0, 0
		w.minDelay, w.minWriteDelay, w.excessSum = never, never, 0
	}
}

func (w *window) resize(now instant) {
	neededSize := (w.transitSum + float64(w.answeredCost)*w.targetDelay.Seconds()) / (now - w.startTime).Seconds()
	hasStalled := now-w.startTime >= 2*windowInterval // Its rate says nothing about the member's capacity.
	if w.minWriteDelay != never {
		w.minDelay = w.minWriteDelay
	}
	isCongested := w.minDelay > w.targetDelay
	if w.toleratedCount++; !isCongested || w.minDelay > w.targetDelay+w.tolerance {
		w.toleratedCount = 0
	}
	isTolerated := w.toleratedCount > maxToleratedCount || (w.toleratedCount > 0 && now >= w.calmTime)
	// Without a standing queue, rows that wait for a member's pauses need room too, or the window could not grow.
	if isTolerated || (w.tolerance > 0 && w.minDelay < minSaturatedDelay) {
		isCongested, neededSize = false, neededSize+w.excessSum/(now-w.startTime).Seconds()
	}
	switch {
	case isCongested && hasStalled:
	case isCongested:
		w.size, w.calmTime = max(w.minSize, neededSize), now+calmPeriod
	case now < w.calmTime:
		w.size = max(congestedHeadroom*neededSize, w.size)
	default:
		w.size = max(minCalmWindow, calmHeadroom*neededSize, windowDecay*w.size)
	}
}
