package assembler

import (
	"math"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A member is saturated if half of the small reads have waited for minSaturatedDelay during one windowInterval. That
	// is below their target delay, so the spare capacity is gone before the windows of small reads shrink.
	minSaturatedDelay = 4 * time.Millisecond
	// The minimum rate is minSpareShare of the small reads' first copies, plus minSpareRate per second.
	minSpareShare = 1.0 / 64
	minSpareRate  = 4
	// Per interval of a saturation, the rate falls to half of what was used, but by at most a factor of maxSpareDecrease,
	// so that a short stall limits little. In any other interval it grows by spareIncrease.
	maxSpareDecrease = 8
	spareIncrease    = 1.1
	maxSpareRate     = 1e7
	// Members that lose their processors for moments look saturated at any load, so the first reads of watches have a
	// higher minimum, which a congestion divides. Those of a whole fleet can come at once, so their rate grows only
	// while they wait.
	minFirstReadShare         = 1.0 / 4
	minFirstReadRate          = 16
	congestedFirstReadDivisor = 4
	// maxLoneRequestCount is the bulk reads or the writes that one host sends at once.
	maxLoneRequestCount = 4
)

// spareCapacity limits the bulk requests and the repeated reads to the rate that the first copies of small reads leave
// (F3). Their windows cannot do that: bulk requests have a longer target delay, and a standby gets only copies, so
// either would keep its share of a saturated member. A repeated read is late anyway.
type spareCapacity struct {
	// rate is in units of cost per second. credit may be negative, because a request is admitted whole.
	rate, credit float64
	creditTime   instant

	// These describe the current interval.
	startTime                instant
	firstCopyCost, spareCost int
}

// findSpare returns the limit of a queue, or nil if it has none.
func (a *admission) findSpare(queue queueIndex) *spareCapacity {
	switch queue {
	case repeatedReads, repeatedKeyChecks, queueIndex(wire.RequestClass_REQUEST_CLASS_BULK):
		return &a.spare
	case queueIndex(classFirstReads):
		return &a.firstReadSpare
	}
	return nil
}

// hasSpareCapacity reports whether the queue's limit, if any, lets the request start now.
func (r *request) hasSpareCapacity() bool {
	g := r.gateway
	c := g.admission.findSpare(r.queue)
	if c == nil {
		return true
	}
	if g.now-c.startTime >= windowInterval {
		g.finishSpareInterval(c)
	}
	c.credit = min(c.credit+c.rate*(g.now-c.creditTime).Seconds(), c.rate*windowInterval.Seconds())
	c.creditTime = g.now
	if c.credit < 0 && r.isLone() {
		c.credit = 0
	}
	return c.credit >= 0
}

// getDelay returns the time until a negative credit is repaid, or until the rate may have changed.
func (c *spareCapacity) getDelay() time.Duration {
	return min(time.Millisecond+time.Duration(-c.credit/c.rate*float64(time.Second)), windowInterval)
}

func (g *Gateway) finishSpareInterval(c *spareCapacity) {
	duration, isForFirstReads := g.now-c.startTime, c == &g.admission.firstReadSpare
	usedRate, firstCopyRate := float64(c.spareCost)/duration.Seconds(), float64(c.firstCopyCost)/duration.Seconds()
	switch {
	case g.isOverloaded() || g.isSaturated():
		c.rate = max(c.rate/maxSpareDecrease, min(c.rate, usedRate)/2)
	case isForFirstReads && g.admission.queues[classFirstReads].root.IsEmpty():
		c.rate = min(c.rate, 2*usedRate)
	default:
		c.rate *= math.Pow(spareIncrease, float64(duration/windowInterval))
	}
	minRate := minSpareRate + minSpareShare*firstCopyRate
	if isForFirstReads {
		minRate = minFirstReadRate + minFirstReadShare*firstCopyRate
	}
	if isForFirstReads && (g.isOverloaded() || !g.hasCalmQuorum()) {
		minRate /= congestedFirstReadDivisor
	}
	c.rate = min(max(c.rate, minRate), maxSpareRate)
	c.startTime, c.firstCopyCost, c.spareCost = g.now, 0, 0
}

// isLone reports a first copy that has next to no other in its queue, and none at the members. It needs no credit, so
// that one host's bulk work runs at the members' speed although a slow machine looks saturated.
func (r *request) isLone() bool {
	g := r.gateway
	return !r.isRepetition && g.admission.queues[r.queue].requestCount <= maxLoneRequestCount && !g.isOverloaded() &&
		g.hasQuorumOfCreditors(func(l *link) bool { return l.windows[r.class].openCost == 0 })
}

// recordStart takes an admitted request.
func (a *admission) recordStart(r *request) {
	if c := a.findSpare(r.queue); c != nil {
		c.credit, c.spareCost = c.credit-float64(r.cost), c.spareCost+r.cost
	} else if r.class == wire.RequestClass_REQUEST_CLASS_READ {
		a.spare.firstCopyCost += r.cost
		a.firstReadSpare.firstCopyCost += r.cost
	}
}

const (
	smallReads = wire.RequestClass_REQUEST_CLASS_READ
	// smallWrites also has the key checks that precede them.
	smallWrites = wire.RequestClass_REQUEST_CLASS_WRITE
)

// isOverloaded reports that small reads wait for room.
func (g *Gateway) isOverloaded() bool { return !g.admission.queues[smallReads].root.IsEmpty() }

// isSaturated reports that no quorum of creditors has answered small reads without a queue.
func (g *Gateway) isSaturated() bool {
	return !g.hasQuorumOfCreditors(func(l *link) bool { return g.now >= l.windows[smallReads].saturationEndTime })
}

// hasCalmQuorum reports that a quorum of creditors has not been congested for calmPeriod.
func (g *Gateway) hasCalmQuorum() bool {
	return g.hasQuorumOfCreditors(func(l *link) bool { return g.now >= l.windows[smallReads].calmTime })
}
