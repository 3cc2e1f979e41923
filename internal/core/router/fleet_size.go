package router

import (
	"time"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
)

// Every host of a fleet sees a slow member or an overload at the same time, and cannot tell either from a Byzantine
// gateway. If thousands reacted at once, their probes, dials and handshakes would keep the servers saturated for good.
const (
	// Each step of a search waits for a random time of up to searchDelayPerHost times the fleet's size, which gives
	// the whole fleet about 4,000 dials a second. reopenDelayPerHost likewise gives a member about 1,000 handshakes.
	searchDelayPerHost = 500 * time.Microsecond
	reopenDelayPerHost = 2 * time.Millisecond
	// maxHostCount bounds what a company gains by opening channels.
	maxHostCount = 10_000
	// A host cannot do without its bad channels for slowRequestMemory after a request has been slow.
	slowRequestMemory = 500 * time.Millisecond
)

// fleetState paces a host's reactions by the size of its fleet.
type fleetState struct {
	// hostCount is one that a correct member has reported, which is zero in a small fleet.
	hostCount uint32
	// slowRequestTime is when a read or write was last found to be slow.
	slowRequestTime time.Time
	// isQuorumHealthy is the result of updateQuorumHealth in the current TakeEffects.
	isQuorumHealthy bool
}

func (c *memberChannel) recordHostCount(hostCount uint32) {
	c.hostCount = hostCount
	r, members := c.router, c.router.host.GetMembers()
	hostCounts := make([]uint32, 0, len(r.channels))
	for _, other := range r.channels {
		if members.IsVoter(other.member) {
			hostCounts = append(hostCounts, other.hostCount)
		}
	}
	r.hostCount = min(orderstat.SelectKthHighest(hostCounts, members.GetFaultCount()+1), maxHostCount)
}

func (r *Router) drawFleetDelay(delayPerHost time.Duration) time.Duration {
	if r.hostCount == 0 {
		return 0
	}
	return time.Duration(r.random.Int64N(int64(r.hostCount) * int64(delayPerHost)))
}

// updateQuorumHealth determines whether a host of a large fleet has q good channels, and no slow request.
func (r *Router) updateQuorumHealth() {
	if r.isQuorumHealthy = false; r.hostCount == 0 {
		return
	}
	members, goodCount := r.host.GetMembers(), 0
	for _, c := range r.channels {
		if c.current != nil && !c.isFailing && !c.isSlow() && r.host.IsHealthyVoter(r.now, c.member) {
			goodCount++
		}
	}
	if goodCount < members.GetVoterCount() && (r.host.HasSlowReads(r.quorumRoundTrip+lateMargin) || r.isStalled()) {
		r.slowRequestTime = r.now
	}
	r.isQuorumHealthy = goodCount >= members.GetQuorumSize() && r.now.Sub(r.slowRequestTime) > slowRequestMemory
}

// isDispensable reports that the channel's repair can wait, because no request needs it.
func (c *memberChannel) isDispensable() bool {
	return c.router.isQuorumHealthy && !c.router.host.HasCall(c.member)
}

// getHoldAllowance returns how long a gateway holds the member's reply for those of the quorum. slowMargin covers that
// too, but leaves too little for the queues of a large fleet.
func (c *memberChannel) getHoldAllowance() time.Duration {
	if c.router.hostCount == 0 {
		return 0
	}
	return max(0, c.router.quorumRoundTrip-c.roundTrip)
}
