package stripe

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// A join request is joinPrefix, the link's ID and the dialer's proof. The reply is the accepting end's proof.
const (
	joinPrefix       = "\x00stripe" // No protobuf message starts with a zero byte.
	joinRequestBytes = len(joinPrefix) + 2*sha256.Size
	joinSecretLabel  = "EXPORTER-heptad-stripe-join"

	dialTimeout = 5 * time.Second
	redialDelay = 2 * time.Second
	// joinReplyTimeout is long because the other end may already use the stripe, whose end then closes the link.
	joinReplyTimeout = time.Minute
)

// ErrJoinRefused reports a connection that may not become a stripe.
var ErrJoinRefused = errors.New("stripe join refused")

// ErrUnknownLink is the ErrJoinRefused of a link that is not open. A correct dialer can cause it.
var ErrUnknownLink = fmt.Errorf("%w: no open link has this ID", ErrJoinRefused)

// DialFunc opens one more TLS connection, with options, to the listener of the base connection.
type DialFunc func(ctx context.Context, options transport.Options) (*transport.Conn, error)

type linkID [sha256.Size]byte

// joinSecret is exported from the base connection.
type joinSecret []byte

func (s joinSecret) computeMAC(purpose byte, value []byte) []byte {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte{purpose})
	mac.Write(value)
	return mac.Sum(nil)
}

func (s joinSecret) computeLinkID() linkID { return linkID(s.computeMAC('I', nil)) }

// buildRequest and buildReply cover the joining connection's exporter value, so neither is valid on another connection.
func (s joinSecret) buildRequest(conn *transport.Conn) []byte {
	id := s.computeLinkID()
	return slices.Concat([]byte(joinPrefix), id[:], s.computeMAC('D', conn.GetExporterValue()))
}

func (s joinSecret) buildReply(conn *transport.Conn) []byte {
	return s.computeMAC('A', conn.GetExporterValue())
}

// UpgradeDialed returns the link of a connection that this end has dialed and authenticated. The link takes over conn
// and its options. It calls dial for each stripe.
func UpgradeDialed(conn *transport.Conn, dial DialFunc) *Link {
	link := newLink(conn, dial)
	link.startProbing()
	return link
}

// Registry holds the open links of one listener. The zero value is ready, and safe for concurrent use.
type Registry struct {
	links sync.Map // From linkID to *Link.
}

// UpgradeAccepted returns the link of a connection whose dialer has authenticated. The link takes over conn and its options.
func (r *Registry) UpgradeAccepted(conn *transport.Conn) *Link {
	link := newLink(conn, nil)
	id := link.secret.computeLinkID()
	r.links.Store(id, link)
	context.AfterFunc(link.ctx, func() { r.links.Delete(id) })
	return link
}

// IsJoinRequest reports whether the first frame of an accepted connection is for ServeStripe.
func IsJoinRequest(firstFrame []byte) bool {
	return len(firstFrame) == joinRequestBytes && bytes.HasPrefix(firstFrame, []byte(joinPrefix))
}

// ServeStripe adds conn to the link that firstFrame names, calls onJoined, and returns nil when that link has ended.
// Otherwise it returns ErrJoinRefused. It closes conn in both cases.
func (r *Registry) ServeStripe(conn *transport.Conn, firstFrame []byte, onJoined func()) error {
	defer conn.Close()
	if !IsJoinRequest(firstFrame) {
		return fmt.Errorf("%w: the first frame is not a join request", ErrJoinRefused)
	}
	entry, isOpen := r.links.Load(linkID(firstFrame[len(joinPrefix):]))
	if !isOpen {
		return ErrUnknownLink
	}
	link := entry.(*Link)
	if !hmac.Equal(firstFrame, link.secret.buildRequest(conn)) {
		return fmt.Errorf("%w: the proof is invalid for this connection", ErrJoinRefused)
	}
	if link.reservedStripeCount.Add(1) > MaxStripeCount {
		return fmt.Errorf("%w: the link has %d stripes", ErrJoinRefused, MaxStripeCount)
	}
	onJoined()
	conn.SetOptions(stripeOptions)
	_ = conn.Send(transport.Encoded(link.secret.buildReply(conn))) // The next read detects a failure.
	link.startAdapting()
	link.serveStripe(conn)
	return nil
}

// stripeOptions has no keepalive, so an idle stripe costs nothing.
var stripeOptions = transport.Options{MaxFrameBytes: maxSegmentBytes}

// dialStripe returns a connection that the other end has added to the link.
func (l *Link) dialStripe() (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(l.ctx, dialTimeout)
	defer cancel()
	conn, err := l.dial(ctx, transport.Options{MaxFrameBytes: sha256.Size, IdleTimeout: joinReplyTimeout})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(l.ctx, conn.Close)()
	_ = conn.Send(transport.Encoded(l.secret.buildRequest(conn))) // The next read detects a failure.
	reply, err := conn.ReadFrame()
	if err != nil {
		return nil, err
	}
	if !hmac.Equal(reply, l.secret.buildReply(conn)) {
		conn.Close()
		return nil, fmt.Errorf("%w: the reply is invalid for this connection", ErrJoinRefused)
	}
	conn.SetOptions(stripeOptions)
	return conn, nil
}

// serveStripe uses conn in both directions until the link ends.
func (l *Link) serveStripe(conn *transport.Conn) {
	context.AfterFunc(l.ctx, conn.Close)
	l.sender.addStripe(conn)
	l.closeWithError(fmt.Errorf("read a stripe: %w", l.receiveSegments(conn)))
}

func (l *Link) receiveSegments(conn *transport.Conn) error {
	buffer := make([]byte, maxSegmentBytes)
	for {
		frame, err := conn.ReadFrameInto(buffer)
		if err != nil {
			return err
		}
		received, err := parseSegment(frame)
		if err != nil {
			return err
		}
		now := time.Now()
		time.Sleep(l.segmentLimiter.ReserveN(now, 1).DelayFrom(now))
		if err := l.receiver.addSegment(received, now, computeLateThreshold(l.GetRoundTrip())); err != nil {
			return err
		}
	}
}
