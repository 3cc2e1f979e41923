package router

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// All channels share the queues of a connection and its gateway. So a channel has only as much of a long message
	// in flight as arrives within its round trip plus targetQueueDelay.
	targetQueueDelay   = 200 * time.Millisecond
	initialWindowBytes = 2 * channel.AcknowledgementBytes
	maxWindowGrowth    = 4

	// An echo may wait for sharedTransferDelay behind the long messages of other channels. It may wait for
	// maxTransferDelay behind those of its own, as long as a fragment arrives per progressTimeout.
	sharedTransferDelay = time.Second
	maxTransferDelay    = 16 * time.Second
	progressTimeout     = 3 * time.Second

	// A probe overtakes the fragments of all routes, so those may wait fragmentQueueFactor times as long.
	fragmentQueueFactor = 256
	maxSaturationDelay  = time.Minute

	// The ping timeout of a channel waits for a missing echo for up to maxEchoDelay.
	maxEchoDelay = 30 * time.Second
)

// transferState describes a channel's long messages.
type transferState struct {
	windowBytes int
	// slowWindowCount counts the consecutive windows on the current route whose echo exceeded targetQueueDelay.
	slowWindowCount int
	// progressTime is when a part of a long message last arrived at either end.
	progressTime time.Time
	// extraTransferDelay grows with each failover during one message. If another gateway was as slow, the host's own
	// link is the likely cause.
	extraTransferDelay time.Duration
	uploadState
}

// sendFragments takes one fragment from each channel in turn, so that no member waits for the others' copies of a long message.
func (r *Router) sendFragments() {
	postponed := r.findPostponedUploads()
	for hasSent := true; hasSent; {
		hasSent = false
		for _, c := range r.channels {
			windowBytes := c.windowBytes
			if postponed.Has(c.member) {
				windowBytes = 0
			}
			if c.current != nil && c.sendNextRecord(windowBytes) {
				hasSent = true
			}
		}
	}
}

func (c *memberChannel) sendNextRecord(windowBytes int) (hasSentFragment bool) {
	g := c.current.gateway
	if c.stream.SendNextFragment(g.sink, c.current.address, windowBytes) {
		if g.isUnflushed = true; c.isSendingLongMessage() {
			g.transferTime = c.router.now
		}
		if c.stream.NeedsEcho() {
			c.awaitEcho()
		} else if !c.hasUnechoedWrite {
			c.hasUnechoedWrite, c.arrivalTime = true, c.router.now
		}
		return true
	}
	if c.stream.OwesAcknowledgement() {
		c.stream.SendEmptyRecord(g.getSink(), c.current.address, 0)
	}
	return false
}

// adjustWindow takes the delay of the awaited echo.
func (c *memberChannel) adjustWindow(delay time.Duration) {
	flightBytes := c.awaited.flightBytes
	if flightBytes < channel.AcknowledgementBytes {
		return
	}
	ratio := min(float64(c.roundTrip+targetQueueDelay)/float64(max(1, delay)), maxWindowGrowth)
	if c.slowWindowCount++; ratio >= 1 {
		c.slowWindowCount = 0
	}
	if estimatedBytes := int(float64(flightBytes) * ratio); ratio < 1 || estimatedBytes > c.windowBytes {
		c.windowBytes = max(estimatedBytes, channel.AcknowledgementBytes)
	}
}

// recordProgress reports that an authenticated part of a long message has crossed g.
func (c *memberChannel) recordProgress(g *gateway) {
	r := c.router
	c.progressTime, g.transferTime, r.progressTime = r.now, r.now, r.now
	r.host.HandleProgress(r.now, c.member)
}

// findSharedProgressTime returns the latest progress of c, and of the long messages that take turns with its own
// on its gateway's connection.
func (c *memberChannel) findSharedProgressTime() time.Time {
	progressTime := c.progressTime
	for _, other := range c.router.channels {
		if c.isTransferring() && other.isTransferring() && other.isRoutedThrough(c.current.gateway) {
			progressTime = getLaterTime(progressTime, other.progressTime)
		}
	}
	return progressTime
}

// HasUnsentBytes implements clientcore.Flow.
func (c *memberChannel) HasUnsentBytes() bool {
	return c.state == open && c.stream.GetUnsentBytes() > 0
}

// IsEchoLate implements clientcore.Flow.
func (c *memberChannel) IsEchoLate(now time.Time) bool {
	return c.state == open && c.awaited.number != 0 && now.Sub(c.awaited.sendTime) > c.roundTrip+lateMargin
}

func (c *memberChannel) isSendingLongMessage() bool {
	return c.stream.GetSentBytes() > channel.MaxFragmentBytes || c.stream.IsPartlyAcknowledged()
}

// isTransferring reports a long message that has not arrived whole, in either direction.
func (c *memberChannel) isTransferring() bool {
	return c.state == open && (c.isSendingLongMessage() || c.stream.HasPartialMessage())
}

// reportTransfers holds the Host's timeouts while a long message occupies the link that all channels share. A further
// request or a new channel would only add a copy. The channels' own timeouts still find a gateway that drops records.
func (r *Router) reportTransfers() {
	isLinkBusy := r.hasRunningTransfer()
	for _, c := range r.channels {
		switch {
		case c.state != open:
		case isLinkBusy && (c.isTransferring() || c.IsEchoLate(r.now)):
			r.host.HandleProgress(r.now, c.member)
		case isLinkBusy || c.mayBeQueued():
			r.host.RestartPingTimeout(r.now, c.member)
		}
	}
}

// mayBeQueued reports a missing echo that is no reason to close the channel. A new one would wait in the same queues,
// behind its handshake and copies of the requests. Only a short call gains from an early error.
func (c *memberChannel) mayBeQueued() bool {
	r := c.router
	return r.now.Sub(c.silenceTime) < maxEchoDelay && (c.isTransferring() || !r.host.HasCall(c.member))
}

// hasRunningTransfer reports an incomplete long message of which a part has arrived recently.
func (r *Router) hasRunningTransfer() bool {
	return slices.ContainsFunc(r.channels, func(c *memberChannel) bool {
		return c.isTransferring() && r.now.Sub(c.progressTime) < maxTransferDelay
	})
}

func (c *memberChannel) isBehindTransfer() bool {
	// After a failover, the previous gateway's fragments still occupy the host's link, and the new one repeats them.
	hasOwnTransfer := c.awaited.sendTime.Sub(c.progressTime) < progressTimeout && c.stream.HasPartialMessage()
	return hasOwnTransfer || !c.current.gateway.transferTime.Before(c.awaited.sendTime.Add(-targetQueueDelay))
}

// getWaitStartTime returns when the awaited record was sent, or when a fragment that precedes it last arrived.
func (c *memberChannel) getWaitStartTime() time.Time {
	if c.isSendingLongMessage() {
		return getLaterTime(c.awaited.sendTime, c.progressTime)
	}
	return c.awaited.sendTime
}

// getTransferDelay returns the time by which long messages may delay the awaited echo.
func (c *memberChannel) getTransferDelay() time.Duration {
	if !c.isBehindTransfer() {
		return 0
	}
	progressTime, startTime := c.findSharedProgressTime(), c.getWaitStartTime()
	if c.isSendingLongMessage() {
		progressTime = getLaterTime(progressTime, startTime)
	}
	maxDelay := startTime.Sub(c.awaited.sendTime) + maxTransferDelay + c.extraTransferDelay
	return min(max(sharedTransferDelay, progressTime.Add(progressTimeout).Sub(c.awaited.sendTime)), maxDelay)
}

// isTransferStalled reports a long message that may soon be late, so that its channel must collect a probeHistory.
func (c *memberChannel) isTransferStalled() bool {
	return c.awaited.number != 0 && c.isTransferring() &&
		c.router.isDue(getLaterTime(c.awaited.sendTime, c.findSharedProgressTime()).Add(progressTimeout/2))
}

// getSaturationDelay returns the time from getWaitStartTime for which a long message keeps the channel from moving to
// p. A queue that delays the probes of p is on a link that both paths may share, and a failover would only add a copy
// to it. The probes of the current gateway do not count, because it can delay them.
func (c *memberChannel) getSaturationDelay(p *path) time.Duration {
	var minDelay time.Duration
	queueDelay := slices.Max(p.recentProbes[:]) - c.roundTrip
	switch {
	case c.isTransferring():
		queueDelay -= slowMargin
	case c.router.hasRunningTransfer():
		queueDelay -= targetQueueDelay // A Byzantine member's transfer must not exclude distant gateways.
	default:
		return 0
	}
	if slices.Contains(p.recentProbes[:], 0) {
		minDelay = maxTransferDelay
	}
	return min(max(fragmentQueueFactor*queueDelay, minDelay), maxSaturationDelay)
}

// probeHistory holds the round trips of a path's latest probes, because one may find the queue empty by chance.
type probeHistory [3]time.Duration

func (h *probeHistory) addRoundTrip(roundTrip time.Duration) {
	*h = probeHistory{roundTrip, h[0], h[1]}
}
