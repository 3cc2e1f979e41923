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
	if p.hasPenalty(r.now) || slices.Contains(p.recentProbes[:], 0) {
		return false
	}
	queueDelay := slices.Max(p.recentProbes[:]) - c.roundTrip
	return r.isDue(c.awaited.sendTime.Add(c.roundTrip + max(slowUploadDelay, fragmentQueueFactor*queueDelay)))
}
