package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
)

const (
	// The copies of a long message share the host's link equally for sharedUploadDuration, and then go to f+1 members
	// first. One of those is correct and gets the write ordered, so its deadline need not cover all n copies.
	sharedUploadDuration = 20 * time.Second

	// A window keeps an echo within targetQueueDelay unless even the smallest is too large. Such an upload probes other
	// gateways once its echo has taken uploadProbeDelay, and may move after slowUploadDelay.
	uploadProbeDelay = 400 * time.Millisecond
	slowUploadDelay  = 1500 * time.Millisecond

	// A slow upload follows a channel whose window at another gateway is fastWindowFactor times its own.
	fastWindowFactor = 4
	// Without such a channel, one tries another gateway after minSlowWindowCount consecutive slow windows, if a probe
	// there has queued for less than the last window's delay divided by trialQueueDivisor. The count doubles with each
	// trial that no channel follows, up to maxTrialDoublings times.
	minSlowWindowCount = 2
	trialQueueDivisor  = 16
	maxTrialDoublings  = 5
)

// uploadState describes the oldest message that the replica has not consumed whole.
type uploadState struct {
	uploadIndex uint64
	// uploadTime, unless it is zero, is when the replica first acknowledged a part of the message.
	uploadTime time.Time
	// uploadMoveCount counts the message's failovers from gateways that were only slow.
	uploadMoveCount int
}

// updateUpload follows each acknowledgement.
func (c *memberChannel) updateUpload() {
	if index := c.stream.GetAcknowledgedMessageCount(); index != c.uploadIndex {
		c.uploadState = uploadState{uploadIndex: index}
	}
	if c.stream.IsPartlyAcknowledged() && c.uploadTime.IsZero() {
		c.uploadTime = c.router.now
	}
}

// findPostponedUploads returns the channels whose long message is beyond sharedUploadDuration, except the f+1 that have
// the least left to send.
func (r *Router) findPostponedUploads() (postponed quorum.MemberSet) {
	var overdue []*memberChannel
	for _, c := range r.channels {
		if c.current != nil && c.stream.GetUnsentBytes() > 0 && c.stream.IsPartlyAcknowledged() &&
			r.now.Sub(c.uploadTime) > sharedUploadDuration {
			overdue = append(overdue, c)
		}
	}
	slices.SortStableFunc(overdue, func(a, b *memberChannel) int {
		return cmp.Compare(a.stream.GetUnsentBytes(), b.stream.GetUnsentBytes())
	})
	for _, c := range overdue[min(len(overdue), r.host.GetMembers().GetFaultCount()+1):] {
		postponed.Add(c.member)
	}
	return postponed
}

// isUploadSlow reports a long message that may gain from another gateway. A move repeats what is in flight, so more
// must be left than that. If enough gateways to include a correct one were all slow, the cause is elsewhere.
func (c *memberChannel) isUploadSlow() bool {
	r := c.router
	return c.awaited.number != 0 && c.stream.GetUnsentBytes() > 2*c.stream.GetSentBytes() &&
		c.uploadMoveCount < r.getSufficientWidth()-1 && r.isDue(c.awaited.sendTime.Add(c.roundTrip+uploadProbeDelay))
}

// hasIdleLink reports that p's last probes have met no queue that could explain the delay of the awaited echo.
func (c *memberChannel) hasIdleLink(p *path) bool {
	r := c.router
	if slices.Contains(p.recentProbes[:], 0) {
		return false
	}
	queueDelay := slices.Max(p.recentProbes[:]) - c.roundTrip
	return r.isDue(c.awaited.sendTime.Add(c.roundTrip + max(slowUploadDelay, fragmentQueueFactor*queueDelay)))
}

// moveSlowUpload reports whether it has moved the channel to p. It requires isUploadSlow.
func (c *memberChannel) moveSlowUpload(p *path) (hasMoved bool) {
	r := c.router
	switch {
	case p == c.current || p.hasPenalty(r.now) || p.recentProbes[0] == 0:
		return false
	case c.hasFastChannel(p.gateway):
		r.trialCount = 0
	case c.hasIdleLink(p):
	case c.isTrialDue(p):
		r.trialCount++
		for _, other := range r.channels {
			other.slowWindowCount = 0
		}
	default:
		return false
	}
	c.uploadMoveCount++
	c.failOver(p)
	return true
}

// hasFastChannel reports that another channel's recent upload through g was far faster, on the same link of the host.
func (c *memberChannel) hasFastChannel(g *gateway) bool {
	now := c.router.now
	return slices.ContainsFunc(c.router.channels, func(other *memberChannel) bool {
		isCurrent := now.Sub(other.progressTime) < maxTransferDelay && !other.IsEchoLate(now)
		return other.isRoutedThrough(g) && isCurrent &&
			other.windowBytes >= fastWindowFactor*max(c.windowBytes, initialWindowBytes)
	})
}

// isTrialDue covers the gateways that probes cannot tell from a slow link. A useless trial repeats one channel's
// window, after all channels have passed several.
func (c *memberChannel) isTrialDue(p *path) bool {
	queueDelay := slices.Max(p.recentProbes[:]) - c.roundTrip
	return c.slowWindowCount >= minSlowWindowCount<<min(c.router.trialCount, maxTrialDoublings) &&
		trialQueueDivisor*queueDelay < c.lastDelay
}
