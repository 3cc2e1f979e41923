package stripe

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// Conn is the base connection or a stripe, as a Core uses it. No method may block or call the Core.
type Conn interface {
	optionSocket
	// SendControl sends a control frame on the base connection, after every message that is queued there.
	SendControl(payload []byte) error
	// GetWaitID is transport.Conn.GetWaitID, for the base connection.
	GetWaitID() uint64
	// SendSegment sends a message on a stripe, before the next call of Core.Transmit. The driver handles a failure.
	SendSegment(segment transport.Message)
	// CanSend reports whether a stripe has passed all earlier segments to the kernel.
	CanSend() bool
}

// Config describes one end of a link.
type Config struct {
	Base Conn
	// Options are those of the base connection.
	Options transport.Options
	Joiner  *Joiner
	// Tick is the time for which the driver may leave input unread. The other end is assumed to have the same.
	Tick time.Duration
	// CoalescingInterval is the least time between two data segments that are not full; 1 ms if zero.
	CoalescingInterval time.Duration
}

// Core holds the state and all decisions of one end of a link. It has no lock or timer, and never blocks. Its driver,
// which is a Link or an event loop, reads the connections, and calls Transmit and HandleTimer when they are due.
type Core struct {
	sender
	receiver
	adaptation
	prober  prober
	options transport.Options
	joiner  *Joiner
}

// NewCore returns the state of a link that has only its base connection.
func NewCore(config Config, now time.Time) *Core {
	core := &Core{
		sender: sender{
			base: config.Base, maxQueuedBytes: config.Options.MaxQueuedBytes, activeStripeCount: minStripeCount,
			payloadBytes: defaultPayloadBytes, coalescingInterval: cmp.Or(config.CoalescingInterval, coalescingInterval),
		},
		receiver: receiver{segmentLimiter: rate.NewLimiter(maxSegmentsPerSecond, windowSegmentCount)},
		prober: prober{
			maxLocalProbeTime:     maxLocalRoundTrip + 2*config.Tick,
			isKernelRoundTripLong: newSocketMonitor(config.Base).readMinRoundTrip() > maxLocalRoundTrip,
		},
		options: config.Options, joiner: config.Joiner,
	}
	if config.Joiner.dial != nil {
		core.prober.start(now)
	}
	return core
}

// AddStripe takes a connection that the Joiner has passed to the driver.
func (c *Core) AddStripe(conn Conn, now time.Time) {
	setCongestionControl(conn, stripeAlgorithms)
	c.stripes = append(c.stripes, stripeConn{conn: conn, socket: newSocketMonitor(conn)})
	c.startAdapting(now)
	c.startStream()
}

// GetTimerDeadline returns when HandleTimer is due, or the zero time. AddStripe and HandleControlFrame can change it.
func (c *Core) GetTimerDeadline() time.Time {
	probeTime, adaptationTime := c.prober.probeTime, c.getAdaptationTime()
	if probeTime.IsZero() || (!adaptationTime.IsZero() && adaptationTime.Before(probeTime)) {
		return adaptationTime
	}
	return probeTime
}

// HandleTimer does the periodic work that is due, which can queue a message for Transmit. An error ends the link.
func (c *Core) HandleTimer(now time.Time) error {
	isDue := func(deadline time.Time) bool { return !deadline.IsZero() && !deadline.After(now) }
	if isDue(c.prober.probeTime) {
		_ = c.base.SendControl(c.prober.buildProbe(now)) // A failure is a timeout.
	}
	if isDue(c.getAdaptationTime()) {
		return c.adaptLink(now)
	}
	return nil
}

// GetBaseIdleTimeout returns the IdleTimeout of the base connection while IsReceivingStream. HandleTimer then applies
// the link's own.
func (c *Core) GetBaseIdleTimeout() time.Duration { return baseTimeoutFactor * c.options.IdleTimeout }

// GetRoundTrip returns the minimum measured round trip to the other end's reader, or zero before the first
// measurement. The other end can increase it, but not decrease it.
func (c *Core) GetRoundTrip() time.Duration { return c.prober.roundTrip }

// Statistics holds the totals of one end of a link. All are zero for a link without stripes.
type Statistics struct {
	StripeCount int
	// SentSegmentCount counts data and parity segments. The byte counts omit TLS and TCP headers.
	SentSegmentCount, SentDataBytes, SentParityBytes uint64
	// RecoveredSegmentCount counts the received segments that were computed from parity.
	RecoveredSegmentCount uint64
}

// GetStatistics returns the totals since NewCore.
func (c *Core) GetStatistics() Statistics {
	return Statistics{
		StripeCount: len(c.stripes), SentSegmentCount: c.sentSegmentCount, SentDataBytes: c.sentDataBytes,
		SentParityBytes: c.sentParityBytes, RecoveredSegmentCount: c.reassembler.recoveredCount,
	}
}

// DiscardBuffers drops the queue and the received segments of a link that has ended.
func (c *Core) DiscardBuffers() {
	c.queue, c.bulkMessage = transport.StreamQueue{}, nil
	c.reassembler = reassembler{receiveCounters: c.reassembler.receiveCounters}
}
