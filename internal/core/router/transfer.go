package router

import (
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
)

// transferState describes a channel's long messages.
type transferState struct {
	windowBytes int
	// progressTime is when a part of a long message last arrived at either end.
	progressTime time.Time
	// extraTransferDelay grows with each failover during one message. If another gateway was as slow, the host's own
	// link is the likely cause.
	extraTransferDelay time.Duration
}

// sendFragments takes one fragment from each channel in turn, so that no member waits for the others' copies of a long message.
func (r *Router) sendFragments() {
	for hasSent := true; hasSent; {
		hasSent = false
		for _, c := range r.channels {
			if c.current != nil && c.sendNextRecord() {
				hasSent = true
			}
		}
	}
}

func (c *memberChannel) sendNextRecord() (hasSentFragment bool) {
	g := c.current.gateway
	if c.stream.SendNextFragment(g.sink, c.current.address, c.windowBytes) {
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
	if estimatedBytes := int(float64(flightBytes) * ratio); ratio < 1 || estimatedBytes > c.windowBytes {
		c.windowBytes = max(estimatedBytes, channel.AcknowledgementBytes)
	}
}

// recordProgress reports that a part of a long message has crossed g.
func (c *memberChannel) recordProgress(g *gateway) {
	r := c.router
	c.progressTime, g.transferTime = r.now, r.now
	r.host.HandleProgress(r.now, c.member)
	for _, other := range r.channels {
		if other.isRoutedThrough(g) {
			r.host.RestartPingTimeout(r.now, other.member)
		}
	}
}

func (c *memberChannel) hasBacklog(now time.Time) bool {
	isEchoLate := c.awaited.number != 0 && now.Sub(c.awaited.sendTime) > c.roundTrip+lateMargin
	return c.state == open && (isEchoLate || c.stream.GetUnsentBytes() > 0)
}

func (c *memberChannel) isSendingLongMessage() bool {
	return c.stream.GetSentBytes() > channel.MaxFragmentBytes
}

// probeCurrentGateway tells queued fragments from lost ones. Probes overtake fragments, but a saturated link delays
// them too. A slow reply therefore counts as progress: a failover would only add copies to that link.
func (c *memberChannel) probeCurrentGateway() {
	r := c.router
	if c.awaited.number != 0 && c.isSendingLongMessage() && r.isDue(c.awaited.sendTime.Add(c.roundTrip+2*targetQueueDelay)) {
		c.sendProbeIfDue(c.current)
	}
}

func (c *memberChannel) isBehindTransfer() bool {
	// After a failover, the previous gateway's fragments still occupy the host's link, and the new one repeats them.
	hasOwnTransfer := c.awaited.sendTime.Sub(c.progressTime) < progressTimeout && c.stream.HasPartialMessage()
	return hasOwnTransfer || !c.current.gateway.transferTime.Before(c.awaited.sendTime.Add(-targetQueueDelay))
}

// getTransferDelay returns the time by which long messages may delay the awaited echo.
func (c *memberChannel) getTransferDelay() time.Duration {
	if !c.isBehindTransfer() {
		return 0
	}
	progressTime := c.progressTime
	if c.isSendingLongMessage() {
		progressTime = getLaterTime(getLaterTime(progressTime, c.awaited.sendTime), c.current.gateway.congestionTime)
	}
	return min(max(sharedTransferDelay, progressTime.Add(progressTimeout).Sub(c.awaited.sendTime)), maxTransferDelay+c.extraTransferDelay)
}
