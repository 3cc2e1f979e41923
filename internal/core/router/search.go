package router

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minSearchWidth covers the preferred gateway and the standby.
	minSearchWidth = 2
	// While requests fail, the search takes in one more gateway per fastSearchInterval until it includes f+1 embedded
	// ones, of which one is correct. It then continues at slowSearchInterval.
	fastSearchInterval = 200 * time.Millisecond
	slowSearchInterval = 5 * time.Second
	stallDuration      = 400 * time.Millisecond
	// The next gateway is dialed too once a dial has taken parallelDialDelay.
	parallelDialDelay = 300 * time.Millisecond
	// A connection other than the preferred and the standby ends after unusedTimeout without a channel.
	unusedTimeout = 30 * time.Second
	// Members whose round trips differ by less than about roundTripResolution count as equally near.
	roundTripResolution = 10 * time.Millisecond
)

// search decides which gateways a host may dial. It closes no connection in order to try another, so a host dials
// each gateway that answers pings at most once, however long an overload lasts.
type search struct {
	// order has the configured gateways, the embedded one of the host's company, and those of the other voters, nearest first.
	order []*gateway
	// firstVoter spreads the hosts over equally near voters.
	firstVoter int
	// extraWidth is the number of gateways that may be dialed beyond minSearchWidth. It grows at widenTime, unless that is zero.
	extraWidth int
	widenTime  time.Time
	// needTime is when the host last needed more gateways.
	needTime time.Time
	// trialCount counts the moves of slow uploads to untested gateways, since a channel last followed a fast one.
	trialCount int
}

func (r *Router) orderGateways() {
	members, configuredCount := r.host.GetMembers(), r.config.GatewayCount
	for len(r.gateways) < configuredCount+members.GetMemberCount() {
		r.gateways = append(r.gateways, &gateway{index: len(r.gateways)})
	}
	r.updateQuorumRoundTrip()
	voters := members.GetVoters()
	first := r.firstVoter % len(voters)
	voters = slices.Concat(voters[first:], voters[:first])
	ownMember := r.host.FindOwnMember()
	getDistance := func(member int) time.Duration {
		switch {
		case member == ownMember:
			return -1
		case member >= len(r.channels) || r.channels[member].roundTrip == 0:
			return math.MaxInt64
		}
		return r.channels[member].roundTrip.Truncate(roundTripResolution)
	}
	slices.SortStableFunc(voters, func(a, b int) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	r.order = append(r.order[:0], r.gateways[:configuredCount]...)
	for _, member := range voters {
		r.order = append(r.order, r.gateways[configuredCount+member])
	}
}

// listCandidates returns the paths that the channel may try, in the order of preference. A call needs this one member,
// so it may also try the member's embedded gateway, which no other company can block.
func (c *memberChannel) listCandidates() []*path {
	r := c.router
	var candidates []*path
	remainingCount := minSearchWidth + r.extraWidth
	for _, g := range r.order {
		if remainingCount > 0 || g.sink != nil {
			candidates = append(candidates, c.getPath(g))
		}
		// A handshake can fail through every gateway because of its member, so only an open channel skips those that have failed it.
		if p := c.findPath(g); !g.isDown() && (c.state != open || p == nil || !p.hasFailed(r.now)) {
			remainingCount--
		}
	}
	if r.host.HasCall(c.member) {
		if embedded := c.getPath(r.gateways[r.config.GatewayCount+c.member]); !slices.Contains(candidates, embedded) {
			candidates = append(candidates, embedded)
		}
	}
	return candidates
}

// choosePath returns the best connected candidate that the channel has not tried. Without one it dials, and dialTime
// is the start of the latest dial in progress, or zero.
func (c *memberChannel) choosePath() (chosen *path, dialTime time.Time) {
	r, candidates := c.router, c.listCandidates()
	slices.SortStableFunc(candidates, func(a, b *path) int {
		return getLaterTime(a.penaltyEndTime, r.now).Compare(getLaterTime(b.penaltyEndTime, r.now))
	})
	for _, p := range candidates {
		g := p.gateway
		if !r.takeAttempt(p) {
			if g.isDown() && r.hasDemand && r.isDue(g.redialTime) { // A new connection allows another attempt.
				r.connectGateway(g)
			}
			continue
		}
		if r.connectGateway(g); g.canReach(c.member) {
			return p, time.Time{}
		}
		if g.dial != nil && g.sink == nil {
			dialTime = getLaterTime(dialTime, g.dialTime)
			if !g.isDown() && !r.isDue(g.dialTime.Add(parallelDialDelay)) {
				break
			}
		}
	}
	return nil, dialTime
}

// isStalled schedules the time at which the oldest read or write will have waited for stallDuration.
func (r *Router) isStalled() bool {
	startTime := r.host.GetOldestStartTime()
	return !startTime.IsZero() && r.isDue(startTime.Add(stallDuration))
}

// needsMoreGateways tolerates f failing channels, whose members may be down, unless requests stall: with Byzantine
// members, a gateway needs to block fewer than that. A consistently slow channel shows that its member is up.
func (r *Router) needsMoreGateways() bool {
	members, failingCount, hasPenalizedPath := r.host.GetMembers(), 0, false
	for _, c := range r.channels {
		if !members.IsVoter(c.member) {
			continue
		}
		if c.isFailing {
			failingCount++
		}
		if c.current != nil && (c.isSlow() || c.isUploadSlow()) {
			return true
		}
		hasPenalizedPath = hasPenalizedPath || (c.current != nil && c.current.hasPenalty(r.now))
	}
	return failingCount > members.GetVoterFaultCount() || ((failingCount > 0 || hasPenalizedPath) && r.isStalled())
}

func (r *Router) advanceSearch() {
	if r.now.Sub(r.needTime) > slowSearchInterval {
		r.extraWidth = 0
	}
	if !r.hasDemand || r.isQuorumHealthy || !r.needsMoreGateways() {
		r.widenTime = time.Time{}
		return
	}
	r.needTime = r.now
	width := minSearchWidth + r.extraWidth
	if r.widenTime.IsZero() {
		r.widenTime = r.now.Add(fastSearchInterval)
		if width >= r.getSufficientWidth() {
			r.widenTime = r.drawTime(slowSearchInterval)
		}
		r.widenTime = r.widenTime.Add(r.drawFleetDelay(searchDelayPerHost))
	}
	if width < len(r.order) && r.isDue(r.widenTime) {
		r.extraWidth, r.widenTime = r.extraWidth+1, time.Time{}
		r.scheduleDeadline(r.now)
	}
}

// getSufficientWidth returns the number of gateways among which one is correct.
func (r *Router) getSufficientWidth() int {
	return r.config.GatewayCount + r.host.GetMembers().GetFaultCount() + 1
}

// listHomeGateways returns the gateways that stay connected: the preferred one, and the standby if that is configured.
func (r *Router) listHomeGateways() []*gateway {
	return r.order[:min(max(r.config.GatewayCount, 1), minSearchWidth)]
}

// isInUse reports a home gateway, or one that carries a channel.
func (r *Router) isInUse(g *gateway) bool {
	return slices.Contains(r.listHomeGateways(), g) ||
		slices.ContainsFunc(r.channels, func(c *memberChannel) bool { return c.isRoutedThrough(g) })
}

func (r *Router) closeUnusedGateways() {
	for _, g := range r.gateways {
		mayBeQueued := g.dial != nil && g.sink == nil && g.dial.IsNewHost
		if mayBeQueued && r.hasSession() && r.isDue(g.dialTime.Add(parallelDialDelay)) { // A new dial would skip the gateway's queue.
			r.closeGateway(g, errUnused)
			r.scheduleDeadline(r.now)
		}
		if g.sink != nil && !r.isInUse(g) && r.isDue(g.useTime.Add(unusedTimeout)) {
			r.closeGateway(g, errUnused)
			g.failureCount = 0
		}
	}
}
