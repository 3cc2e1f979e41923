package router

import (
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

const (
	// An echo is late after twice the shortest round trip plus echoMargin, which covers the replica's delay of an
	// echo without a reply, or the gateway's wait for a quorum.
	echoMargin = 100 * time.Millisecond
	// maxInitialRoundTrip keeps a gateway that is slow from the start from setting its own timeout.
	maxInitialRoundTrip = 100 * time.Millisecond
	// Each failover doubles the timeout, up to maxBackoffCount times, until backoffLifetime has passed without one.
	maxBackoffCount = 5
	backoffLifetime = 5 * time.Second
	// The host's link may need transferTimePerByte for what it has sent. Parts of long replies delay an echo by up to maxTransferDelay.
	transferTimePerByte = time.Second / (128 << 10)
	maxTransferDelay    = 2 * time.Second
	// A channel returns to the preferred gateway after a delay that doubles with each failure there. The channels
	// return at different times, so a quorum hides each trial.
	minReturnDelay = 5 * time.Second
	maxReturnDelay = 5 * time.Minute
)

// routeState is where a channel travels, and how well.
type routeState struct {
	// slot has the route at address. Without one, it is the gateway to try first.
	slot     slotIndex
	address  uint64
	hasRoute bool

	// awaitedNumber, unless it is zero, is the record whose echo is awaited since waitTime. With isMeasured, it was sent then.
	awaitedNumber, lastFragmentNumber uint64
	waitTime                          time.Time
	isMeasured                        bool
	roundTrip                         time.Duration

	// failureCount counts the gateways that have failed the channel since its last echo.
	failureCount, backoffCount int
	failureTime, returnTime    time.Time
	returnDelay                time.Duration
	// troubleTime is when a channel that is not yet open has taken too long.
	troubleTime time.Time
}

func (c *memberChannel) getSink() channel.Sink {
	slot := &c.router.gateways[c.slot]
	slot.isUnflushed = true
	return slot.sink
}

func (c *memberChannel) openRoute(index slotIndex) {
	slot := &c.router.gateways[index]
	slot.lastSerial++
	c.slot, c.address, c.hasRoute = index, channel.BuildHostAddress(slot.lastSerial, c.member), true
}

func (c *memberChannel) closeRoute() {
	if c.hasRoute {
		c.hasRoute = false
		c.getSink().QueuePacket(channel.Packet{Kind: channel.ClosePacket, Address: c.address})
	}
}

// isTroubled reports a channel that both gateways have failed.
func (c *memberChannel) isTroubled() bool {
	if c.state == open {
		return c.failureCount >= int(slotCount)
	}
	return c.err != nil && c.state != handshaking || c.failureCount >= int(slotCount) || c.state == waiting && c.router.now.After(c.troubleTime)
}

// blameGateway requires that the channel has no route, and selects the other gateway for the next one.
func (c *memberChannel) blameGateway() {
	r := c.router
	if c.slot == preferredSlot {
		if r.now.Sub(c.returnTime) > minReturnDelay { // The failure does not follow a return.
			c.returnDelay = 0
		}
		if !r.now.Before(c.returnTime) {
			c.returnDelay = min(max(2*c.returnDelay, minReturnDelay), maxReturnDelay)
			c.returnTime = r.drawTime(c.returnDelay)
		}
	}
	c.slot, c.failureCount, c.failureTime = c.slot.getOther(), c.failureCount+1, r.now
}

// handleLostRoute takes a gateway's word, so it gives up only after another route has ended too.
func (c *memberChannel) handleLostRoute(cause error) {
	c.hasRoute = false
	c.abortHandshake()
	c.blameGateway()
	if c.lostCount++; c.lostCount >= int(slotCount) {
		c.fail(cause)
	}
}

// preferStandby lets a troubled channel try a new standby without waiting for its timeout.
func (c *memberChannel) preferStandby() {
	if c.isTroubled() && c.state != handshaking {
		c.closeRoute()
		c.slot, c.lostCount = standbySlot, 0
	}
}

func (c *memberChannel) applyEcho() {
	now, echo := c.router.now, c.stream.GetEcho()
	if c.awaitedNumber == 0 || echo < c.awaitedNumber {
		return
	}
	if c.isMeasured {
		c.roundTrip = min(c.roundTrip, now.Sub(c.waitTime))
	}
	c.awaitedNumber, c.failureCount, c.lostCount = 0, 0, 0
	if echo < c.lastFragmentNumber {
		c.awaitedNumber, c.waitTime, c.isMeasured = c.lastFragmentNumber, now, false
	}
}

func (c *memberChannel) awaitEcho() {
	if c.lastFragmentNumber = c.stream.GetLastSentNumber(); c.awaitedNumber == 0 {
		c.awaitedNumber, c.waitTime, c.isMeasured = c.lastFragmentNumber, c.router.now, true
	}
}

// isEchoLate schedules the time at which the awaited echo will be.
func (c *memberChannel) isEchoLate() bool {
	r := c.router
	if c.awaitedNumber == 0 {
		return false
	}
	if c.failureCount == 0 && c.waitTime.Sub(c.failureTime) > backoffLifetime {
		c.backoffCount = 0
	}
	timeout := (2*c.roundTrip + echoMargin) << c.backoffCount
	if !r.isDue(c.waitTime.Add(timeout)) {
		return false
	}
	transferBytes := 0
	for _, other := range r.channels {
		if other.state == open && other.stream.GetSentBytes() > channel.MaxFragmentBytes {
			transferBytes += other.stream.GetSentBytes()
		}
	}
	transferDelay := min(max(0, r.fragmentTime.Sub(c.waitTime)), maxTransferDelay<<c.backoffCount)
	return r.isDue(c.waitTime.Add(timeout + transferDelay + min(time.Duration(transferBytes)*transferTimePerByte, maxTransferDelay<<c.backoffCount)))
}

func (c *memberChannel) advanceRoute() {
	r := c.router
	if c.hasRoute && c.isEchoLate() {
		r.statistics.FailoverCount++
		c.closeRoute()
		c.blameGateway()
		c.backoffCount = min(c.backoffCount+1, maxBackoffCount)
	}
	if c.hasRoute && c.slot == standbySlot && c.failureCount == 0 && !r.now.Before(c.returnTime) {
		if r.connectGateway(preferredSlot, false); r.gateways[preferredSlot].canReach(c.member) {
			c.closeRoute()
			c.slot = preferredSlot
		}
		c.returnTime = r.now
	}
	if !c.hasRoute {
		index, isFound, err := r.chooseGateway(c.member, c.slot)
		if err != nil {
			c.fail(err)
		}
		if !isFound {
			return
		}
		c.openRoute(index)
		c.stream.Rewind()
		c.stream.SendEmptyRecord(c.getSink(), c.address, channel.FlagAttach)
		c.awaitedNumber = 0
		c.awaitEcho()
	}
	if c.stream.GetUnsentBytes() > 0 && c.stream.SendFragments(c.getSink(), c.address) {
		c.awaitEcho()
	} else if c.stream.OwesAcknowledgement() {
		c.stream.SendEmptyRecord(c.getSink(), c.address, 0)
	}
	c.isEchoLate() // It schedules the deadline of a new wait.
}
