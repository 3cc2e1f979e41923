package eventloop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	// linkBudgetBytes replaces readBudgetBytes for a link's base connection, for its stripes, and for its stream.
	linkBudgetBytes = 256 << 10
	// maxTransmitStepCount bounds the segments or groups that a link sends in one turn.
	maxTransmitStepCount = 64
	// coalescingInterval is below the usual tick, so that a turn which starts a little early sends its whole batch.
	coalescingInterval = 750 * time.Microsecond
)

// link drives a stripe.Core.
type link struct {
	conn *Conn
	core *stripe.Core
	// cancel ends the context of the link's stripe.Joiner.
	cancel  context.CancelFunc
	stripes []*socket
	// firstStripeIndex is where the next turn starts to read, so that an exhausted budget starves no stripe.
	firstStripeIndex int
	// No stripe is read before resumeTime.
	resumeTime time.Time
	// stream is nil until the other end sends over the stripes.
	stream *transport.StreamReader
	// buffer holds the current message. It is the link's own, because batches often span turns.
	buffer []byte
}

// AdoptDialedLink is Adopt for the base connection of a striped link that this end has dialed and authenticated. It
// replaces stripe.UpgradeDialed, and calls dial on a temporary goroutine for each stripe.
func (l *Loop) AdoptDialedLink(conn *transport.Conn, dial stripe.DialFunc, open OpenFunc) error {
	_, err := l.adoptLink(conn, dial, open)
	return err
}

// AdoptAcceptedLink is Adopt for the base connection of a striped link whose dialer has authenticated. It replaces
// registry.UpgradeAccepted. JoinStripe of registry then moves each stripe to the loop, and returns at once.
func (l *Loop) AdoptAcceptedLink(conn *transport.Conn, registry *stripe.Registry, open OpenFunc) error {
	joiner, err := l.adoptLink(conn, nil, open)
	if err == nil {
		registry.Register(joiner)
	}
	return err
}

func (l *Loop) adoptLink(conn *transport.Conn, dial stripe.DialFunc, open OpenFunc) (*stripe.Joiner, error) {
	ctx, cancel := context.WithCancel(context.Background())
	adopted := &link{cancel: cancel, buffer: make([]byte, readBufferBytes)}
	joiner, err := stripe.NewJoiner(ctx, conn, dial, func(joined *transport.Conn) {
		if err := l.postSocket(joined, adopted.addStripe); err != nil {
			l.Post(func() { adopted.conn.Close(fmt.Errorf("add a stripe: %w", err)) }) // The other end may use it.
		}
	})
	if err == nil {
		err = l.postSocket(conn, func(base *socket) {
			base.EnableControlFrames()
			adopted.conn = l.addConn(base)
			adopted.core = stripe.NewCore(stripe.Config{
				Base: base, Options: base.GetOptions(), Joiner: joiner,
				Tick: max(0, l.pacer.tick), CoalescingInterval: coalescingInterval,
			}, l.now)
			adopted.conn.link = adopted
			if adopted.conn.closeErr != nil {
				adopted.close()
			}
			adopted.conn.receiver = open(adopted.conn)
		})
	}
	if err != nil {
		cancel()
		conn.Close()
	}
	return joiner, err
}

// GetRoundTrip returns the result of stripe.Core.GetRoundTrip, or zero for a plain connection.
func (c *Conn) GetRoundTrip() time.Duration {
	if c.link == nil {
		return 0
	}
	return c.link.core.GetRoundTrip()
}

// GetLinkStatistics returns the totals of a link, or zeros for a plain connection.
func (c *Conn) GetLinkStatistics() stripe.Statistics {
	if c.link == nil {
		return stripe.Statistics{}
	}
	return c.link.core.GetStatistics()
}

func (l *link) addStripe(joined *socket) {
	if l.conn.closeErr != nil {
		joined.close()
		return
	}
	l.stripes = append(l.stripes, joined)
	joined.start(l.conn)
	l.core.AddStripe(joined, l.conn.loop.now)
	l.scheduleTimer()
}

func (l *link) close() {
	l.cancel()
	l.core.DiscardBuffers()
	for _, joined := range l.stripes {
		joined.close()
	}
}

// readMessages delivers the messages of one turn. A pause stops only the delivery once the stream has started, so that
// the core still sees which segments have arrived.
func (l *link) readMessages() {
	l.conn.runWithBudget(linkBudgetBytes, l.readBase)
	l.conn.runWithBudget(linkBudgetBytes, l.readStripes)
	if l.stream != nil {
		l.conn.runWithBudget(linkBudgetBytes, l.readStream)
	}
}

func (l *link) readBase() {
	for l.conn.isReadingBase() {
		buffer := l.buffer
		if l.stream != nil {
			buffer = nil
		}
		switch frame, isControl := l.conn.base.readFrame(buffer); {
		case isControl:
			l.handleControlFrame(frame)
		case frame == nil:
			return
		case l.stream != nil:
			l.core.AddBulkMessage(frame)
		default:
			l.conn.deliverMessage(frame)
		}
	}
}

func (l *link) handleControlFrame(frame []byte) {
	// The turn's time can precede the frame's arrival, and would shorten a round trip.
	if err := l.core.HandleControlFrame(frame, time.Now()); err != nil {
		l.conn.Close(err)
		return
	}
	l.scheduleTimer()
	if l.stream == nil && l.core.IsReceivingStream() {
		options := l.conn.base.GetOptions()
		l.stream = transport.NewStreamReader(meteredStream{l}, options)
		options.IdleTimeout = l.core.GetBaseIdleTimeout()
		l.conn.SetOptions(options)
	}
}

func (l *link) readStripes() {
	for range l.stripes {
		if l.resumeTime.After(l.conn.loop.now) || !l.conn.canRead() {
			return
		}
		joined := l.stripes[l.firstStripeIndex]
		l.firstStripeIndex = (l.firstStripeIndex + 1) % len(l.stripes)
		if joined.isReadable || joined.heldSegment != nil {
			l.readSegments(joined)
		}
	}
}

func (l *link) readSegments(joined *socket) {
	loop := l.conn.loop
	defer joined.ReleaseBuffer(loop.readBuffer)
	for {
		frame, isHeld := joined.heldSegment, joined.heldSegment != nil
		if !isHeld {
			frame, _ = joined.readFrame(loop.readBuffer)
		}
		if frame == nil {
			return
		}
		readDelay, err := l.core.AddSegment(frame, loop.now)
		if errors.Is(err, stripe.ErrWindowFull) {
			if !isHeld {
				joined.heldSegment = slices.Clone(frame)
			}
			return
		}
		joined.heldSegment = nil
		if err != nil {
			l.conn.Close(fmt.Errorf("read a stripe: %w", err))
		} else if readDelay > 0 {
			l.resumeTime = loop.now.Add(max(readDelay, coalescingInterval))
			l.conn.scheduleTimer(l.resumeTime)
			return
		}
	}
}

func (l *link) readStream() {
	for l.conn.canRead() && !l.conn.isPaused {
		message, err := l.stream.ReadFrameInto(l.buffer)
		if errors.Is(err, transport.ErrWouldBlock) {
			break
		}
		if errors.Is(err, stripe.ErrBulkMessageReady) {
			message, err = l.core.TakeBulkMessage(), nil
			l.conn.base.lastReadTime = l.conn.loop.now // The base connection was not read meanwhile.
			l.conn.scheduleRead()
		}
		if err != nil {
			l.conn.Close(err)
			return
		}
		l.conn.readBudget -= frameCostBytes
		l.conn.deliverMessage(message)
	}
	hasWindowMoved := l.conn.readBudget < linkBudgetBytes
	if hasWindowMoved && slices.ContainsFunc(l.stripes, func(joined *socket) bool { return joined.heldSegment != nil }) {
		l.conn.scheduleRead()
	}
}

// meteredStream charges the stream's bytes to the read budget of the link.
type meteredStream struct{ link *link }

func (m meteredStream) Read(buffer []byte) (int, error) {
	if m.link.conn.readBudget <= 0 {
		return 0, transport.ErrWouldBlock
	}
	byteCount, err := m.link.core.ReadStream(buffer)
	m.link.conn.readBudget -= byteCount
	return byteCount, err
}

// writeSegments sends the segments that are due, and schedules the rest.
func (l *link) writeSegments() {
	now := l.conn.loop.now
	for _, joined := range l.stripes {
		if !joined.writeStartTime.IsZero() {
			joined.writeOutput()
		}
	}
	for stepCount := 0; l.conn.closeErr == nil; stepCount++ {
		switch dueTime, hasWork := l.core.GetTransmitTime(); {
		case !hasWork:
			return
		case dueTime.After(now):
			l.conn.scheduleTimer(dueTime)
			return
		case stepCount == maxTransmitStepCount:
			l.conn.scheduleWrite()
			return
		}
		l.core.Transmit(now)
	}
}

func (l *link) handleTimer() {
	now := l.conn.loop.now
	for _, joined := range l.stripes {
		joined.checkWriteTimeout()
	}
	if l.conn.closeErr != nil {
		return
	}
	if err := l.core.HandleTimer(now); err != nil {
		l.conn.Close(err)
	}
	if l.resumeTime.After(now) {
		l.conn.scheduleTimer(l.resumeTime)
	} else if !l.resumeTime.IsZero() {
		l.resumeTime = time.Time{}
		l.conn.scheduleRead()
	}
	l.scheduleTimer()
	l.conn.scheduleWrite() // It schedules the timer for the next segment.
}

func (l *link) scheduleTimer() {
	if deadline := l.core.GetTimerDeadline(); !deadline.IsZero() {
		l.conn.scheduleTimer(deadline)
	}
}

// These methods make a socket a stripe.Conn.

func (s *socket) SendControl(payload []byte) error {
	s.conn.scheduleWrite()
	return s.QueueControl(payload)
}

func (s *socket) GetWaitID() uint64 {
	if !s.conn.isReadingBase() {
		return 0
	}
	return s.readCount + 1
}

func (s *socket) SendSegment(segment transport.Message) {
	_ = s.Queue(segment) // An empty queue accepts it.
	s.writeOutput()
}

func (s *socket) CanSend() bool { return s.conn.closeErr == nil && !s.hasOutput() }
