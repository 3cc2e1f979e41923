// Package stripe provides a message link between two servers on which a lost packet rarely delays a message.
//
// A Link starts as one authenticated transport.Conn, the base connection, and stays that if the round trip is short.
// Otherwise the dialer joins further TLS connections, the stripes. Each end then cuts its messages into segments of
// one packet, sends them over the stripes in turn, and adds Reed-Solomon parity. A lost packet stalls only its stripe,
// and the receiver computes that stripe's segments from the others. TCP still delivers every segment, so the link has
// no acknowledgments or retransmissions of its own, and closes if any of its connections fails.
//
// The base connection keeps the keepalives, the control frames and the bulk messages.
package stripe

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// Link replaces a transport.Conn. One goroutine must keep calling ReadFrame, which also handles control frames.
// Every other method is safe for concurrent use.
type Link struct {
	base    *transport.Conn
	options transport.Options
	secret  joinSecret
	dial    DialFunc // Nil at the accepting end.
	// ctx ends when the link closes, with the cause.
	ctx            context.Context
	closeWithError context.CancelCauseFunc

	sender   *sender
	receiver *receiver
	prober   *prober
	// segmentLimiter bounds the work of all stripes' readers together.
	segmentLimiter *rate.Limiter
	// reservedStripeCount includes the stripes that are joining.
	reservedStripeCount atomic.Int64
	// peerStripeTarget is the stripe count that the other end needs for its sending rate.
	peerStripeTarget atomic.Int64
	startProbing     func()
	startAdapting    func()

	// stream belongs to the caller of ReadFrame. It is nil until the other end sends over the stripes.
	stream *transport.StreamReader
	// bulkBarrier belongs to the base connection's reader. It is the offset of the latest controlBulkBarrier.
	bulkBarrier uint64
}

func newLink(base *transport.Conn, dial DialFunc) *Link {
	link := &Link{
		base: base, options: base.GetOptions(), dial: dial, prober: newProber(),
		segmentLimiter: rate.NewLimiter(maxSegmentsPerSecond, windowSegmentCount),
	}
	link.ctx, link.closeWithError = context.WithCancelCause(context.Background())
	link.sender = newSender(base, link.options.MaxQueuedBytes, link.closeWithError)
	link.receiver = newReceiver(link.options.OnProgress)
	link.startProbing = sync.OnceFunc(func() { go link.runProbes() })
	link.startAdapting = sync.OnceFunc(func() { go link.runAdaptation() })
	context.AfterFunc(link.ctx, link.releaseResources)
	var err error
	if link.secret, err = base.ExportSecret(joinSecretLabel); err != nil {
		link.closeWithError(err)
	}
	return link
}

// Queue encodes messages into the send queue, all or none and adjacent. They are sent by the next Flush, and arrive
// in order. It returns transport.ErrQueueFull, or the cause of the link's end.
func (l *Link) Queue(messages ...transport.Message) error { return l.sender.queueMessages(messages) }

// Flush starts sending what is queued, and never blocks.
func (l *Link) Flush() { l.sender.flushQueue() }

// Send is Queue and Flush.
func (l *Link) Send(messages ...transport.Message) error {
	err := l.Queue(messages...)
	l.Flush()
	return err
}

// SendBulk sends a large message without parity. Later messages of Queue overtake it, and it overtakes no message.
// It retains encoded and never blocks.
func (l *Link) SendBulk(encoded []byte) error {
	defer l.Flush()
	if err := l.sender.sendBulkBarrier(); err != nil {
		return err
	}
	return l.base.SendBulk(encoded)
}

// WaitForBulkSpace blocks while more than maxBytes of the messages of SendBulk are queued.
func (l *Link) WaitForBulkSpace(maxBytes int) { l.base.WaitForBulkSpace(maxBytes) }

// GetQueuedBytes returns the size of the messages of Queue that wait to be sent.
func (l *Link) GetQueuedBytes() int { return l.base.GetQueuedBytes() + l.sender.getQueuedBytes() }

// WaitForSpace blocks while more than maxBytes are queued.
func (l *Link) WaitForSpace(maxBytes int) {
	l.base.WaitForSpace(maxBytes)
	l.sender.waitForSpace(maxBytes)
}

// ReadFrame returns the next message, which the caller owns. It calls Flush before it waits. An error closes the link.
func (l *Link) ReadFrame() ([]byte, error) { return l.ReadFrameInto(nil) }

// ReadFrameInto is ReadFrame that may use buffer for a message that fits its capacity.
func (l *Link) ReadFrameInto(buffer []byte) ([]byte, error) {
	frame, err := l.readMessage(buffer)
	if err != nil {
		l.closeWithError(err)
		l.releaseResources()
		return nil, context.Cause(l.ctx)
	}
	return frame, nil
}

func (l *Link) readMessage(buffer []byte) ([]byte, error) {
	if l.stream == nil {
		frame, err := l.readBaseMessage(buffer)
		if !errors.Is(err, errStreamStarted) {
			return frame, err
		}
		l.receiver.beforeWait = l.Flush
		l.stream = transport.NewStreamReader(l.receiver, l.base.GetOptions())
		l.startAdapting() // It detects stalls, also if no stripe has joined.
		go l.receiveBulkMessages()
	}
	frame, err := l.stream.ReadFrameInto(buffer)
	if errors.Is(err, errBulkMessageReady) {
		return l.receiver.takeBulkMessage(), nil
	}
	return frame, err
}

// readBaseMessage handles control frames until the base connection delivers a message.
func (l *Link) readBaseMessage(buffer []byte) ([]byte, error) {
	for {
		frame, isControl, err := l.base.ReadFrameOrControl(buffer)
		if !isControl {
			return frame, err
		}
		if err := l.handleControlFrame(frame); err != nil {
			return nil, err
		}
	}
}

// receiveBulkMessages replaces the caller of ReadFrame as the base connection's reader.
func (l *Link) receiveBulkMessages() {
	options := l.base.GetOptions()
	if options.OnProgress != nil {
		options.OnProgress = l.receiver.addBulkProgress
	}
	options.IdleTimeout *= baseTimeoutFactor // runAdaptation applies the link's own.
	l.base.SetOptions(options)
	for {
		frame, err := l.readBaseMessage(nil)
		if err != nil {
			l.closeWithError(err)
			return
		}
		l.receiver.addBulkMessage(frame, l.bulkBarrier)
	}
}

// SetMaxFrameBytes replaces Options.MaxFrameBytes. It must precede the first ReadFrame.
func (l *Link) SetMaxFrameBytes(maxFrameBytes int) { l.base.SetMaxFrameBytes(maxFrameBytes) }

// GetExporterValue returns the base connection's exporter value.
func (l *Link) GetExporterValue() []byte { return l.base.GetExporterValue() }

// GetRemoteAddress returns the address of the base connection's other end.
func (l *Link) GetRemoteAddress() net.Addr { return l.base.GetRemoteAddress() }

// GetRoundTrip returns the minimum measured round trip to the other end's reader, or zero before the first
// measurement. The other end can increase it, but not decrease it.
func (l *Link) GetRoundTrip() time.Duration { return l.prober.getRoundTrip() }

// Statistics holds the totals of one end of a link. All are zero for a link without stripes.
type Statistics struct {
	StripeCount int
	// SentSegmentCount counts data and parity segments. The byte counts omit TLS and TCP headers.
	SentSegmentCount, SentDataBytes, SentParityBytes uint64
	// RecoveredSegmentCount counts the received segments that were computed from parity.
	RecoveredSegmentCount uint64
}

// GetStatistics returns the totals since the upgrade.
func (l *Link) GetStatistics() Statistics {
	return Statistics{
		StripeCount:           len(l.sender.getStripes()),
		SentSegmentCount:      l.sender.sentSegmentCount.Load(),
		SentDataBytes:         l.sender.sentDataBytes.Load(),
		SentParityBytes:       l.sender.sentParityBytes.Load(),
		RecoveredSegmentCount: l.receiver.getCounters().recoveredCount,
	}
}

// Close discards what is queued and closes every connection. It never blocks, and may be repeated.
func (l *Link) Close() {
	l.closeWithError(transport.ErrClosed)
	l.releaseResources()
}

// releaseResources requires that l.ctx has ended, and may be repeated.
func (l *Link) releaseResources() {
	cause := context.Cause(l.ctx)
	l.sender.closeWithError(cause)
	l.receiver.closeWithError(cause)
	l.base.Close()
}
