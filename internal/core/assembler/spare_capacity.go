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

// hasSpareCapacity reports whether a request of a limited queue may start now.
func (g *Gateway) hasSpareCapacity() bool {
	c := &g.admission.spare
	if g.now-c.startTime >= windowInterval {
		c.finishInterval(g.now, g.isSaturated())
	}
	c.credit = min(c.credit+c.rate*(g.now-c.creditTime).Seconds(), c.rate*windowInterval.Seconds())
	c.creditTime = g.now
	return c.credit >= 0
}

func (c *spareCapacity) finishInterval(now instant, isSaturated bool) {
	duration := now - c.startTime
	if isSaturated {
		c.rate = max(c.rate/maxSpareDecrease, min(c.rate, float64(c.spareCost)/duration.Seconds())/2)
	} else {
		c.rate *= math.Pow(spareIncrease, float64(duration/windowInterval))
	}
	c.rate = min(max(c.rate, minSpareRate+minSpareShare*float64(c.firstCopyCost)/duration.Seconds()), maxSpareRate)
	c.startTime, c.firstCopyCost, c.spareCost = now, 0, 0
}

// recordStart takes an admitted request.
func (c *spareCapacity) recordStart(r *request) {
	if r.queue.isLimited() {
		c.credit, c.spareCost = c.credit-float64(r.cost), c.spareCost+r.cost
	} else if r.class == wire.RequestClass_REQUEST_CLASS_READ {
		c.firstCopyCost += r.cost
	}
}

// isSaturated reports that small reads wait for room, or that no quorum of creditors has answered them without a queue.
func (g *Gateway) isSaturated() bool {
	const class = wire.RequestClass_REQUEST_CLASS_READ
	return !g.admission.queues[class].root.IsEmpty() ||
		!g.hasQuorumOfCreditors(func(l *link) bool { return g.now >= l.windows[class].saturationEndTime })
}
