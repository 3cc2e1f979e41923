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
	"sync/atomic"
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

// Joiner admits or dials the stripes of one link, on goroutines that end with each join. It is safe for concurrent use.
type Joiner struct {
	secret joinSecret
	dial   DialFunc // Nil at the accepting end.
	// ctx ends with the link.
	ctx context.Context
	// addStripe takes over a connection that has joined.
	addStripe func(conn *transport.Conn)
	// reservedStripeCount includes the stripes that are joining.
	reservedStripeCount atomic.Int64
}

// NewJoiner returns the joiner of the link whose base connection is base, and which ends with ctx. dial is nil at the
// accepting end. addStripe takes over each connection that has joined, also after the link's end. It may block.
func NewJoiner(
	ctx context.Context, base *transport.Conn, dial DialFunc, addStripe func(conn *transport.Conn),
) (*Joiner, error) {
	secret, err := base.ExportSecret(joinSecretLabel)
	return &Joiner{secret: secret, dial: dial, ctx: ctx, addStripe: addStripe}, err
}

// Registry holds the open links of one listener. The zero value is ready, and safe for concurrent use.
type Registry struct {
	links sync.Map // From linkID to *Joiner.
}

// Register lets stripes join the link of joiner until that ends.
func (r *Registry) Register(joiner *Joiner) {
	id := joiner.secret.computeLinkID()
	r.links.Store(id, joiner)
	context.AfterFunc(joiner.ctx, func() { r.links.Delete(id) })
}

// IsJoinRequest reports whether the first frame of an accepted connection is for ServeStripe.
func IsJoinRequest(firstFrame []byte) bool {
	return len(firstFrame) == joinRequestBytes && bytes.HasPrefix(firstFrame, []byte(joinPrefix))
}

// ServeStripe is JoinStripe that returns nil only when the link has ended.
func (r *Registry) ServeStripe(conn *transport.Conn, firstFrame []byte, onJoined func()) error {
	linkContext, err := r.JoinStripe(conn, firstFrame, onJoined)
	if err == nil {
		<-linkContext.Done()
	}
	return err
}

// JoinStripe calls onJoined and passes conn to the link that firstFrame names. The returned context ends with that
// link. For a Link, it returns only then. Otherwise it closes conn, and returns ErrJoinRefused.
func (r *Registry) JoinStripe(conn *transport.Conn, firstFrame []byte, onJoined func()) (context.Context, error) {
	joiner, err := r.reserveStripe(conn, firstFrame)
	if err != nil {
		conn.Close()
		return nil, err
	}
	onJoined()
	conn.SetOptions(stripeOptions)
	_ = conn.Send(transport.Encoded(joiner.secret.buildReply(conn))) // The next read detects a failure.
	joiner.addStripe(conn)
	return joiner.ctx, nil
}

// reserveStripe verifies a join request, and counts conn toward its link's MaxStripeCount.
func (r *Registry) reserveStripe(conn *transport.Conn, firstFrame []byte) (*Joiner, error) {
	if !IsJoinRequest(firstFrame) {
		return nil, fmt.Errorf("%w: the first frame is not a join request", ErrJoinRefused)
	}
	entry, isOpen := r.links.Load(linkID(firstFrame[len(joinPrefix):]))
	if !isOpen {
		return nil, ErrUnknownLink
	}
	joiner := entry.(*Joiner)
	if !hmac.Equal(firstFrame, joiner.secret.buildRequest(conn)) {
		return nil, fmt.Errorf("%w: the proof is invalid for this connection", ErrJoinRefused)
	}
	if joiner.reservedStripeCount.Add(1) > MaxStripeCount {
		return nil, fmt.Errorf("%w: the link has %d stripes", ErrJoinRefused, MaxStripeCount)
	}
	return joiner, nil
}

// stripeOptions has no keepalive, so an idle stripe costs nothing.
var stripeOptions = transport.Options{MaxFrameBytes: maxSegmentBytes}

// startDials dials until targetCount stripes have joined or are joining, if this end is the dialer. It never blocks.
// A later call repeats a failed dial.
func (j *Joiner) startDials(targetCount int) {
	for j.dial != nil && j.reservedStripeCount.Load() < int64(targetCount) {
		j.reservedStripeCount.Add(1)
		go func() {
			conn, err := j.dialStripe()
			if err == nil {
				j.addStripe(conn)
				return
			}
			select {
			case <-time.After(redialDelay):
				j.reservedStripeCount.Add(-1)
			case <-j.ctx.Done():
			}
		}()
	}
}

// dialStripe returns a connection that the other end has added to the link.
func (j *Joiner) dialStripe() (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(j.ctx, dialTimeout)
	defer cancel()
	conn, err := j.dial(ctx, transport.Options{MaxFrameBytes: sha256.Size, IdleTimeout: joinReplyTimeout})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(j.ctx, conn.Close)()
	_ = conn.Send(transport.Encoded(j.secret.buildRequest(conn))) // The next read detects a failure.
	reply, err := conn.ReadFrame()
	if err != nil {
		return nil, err
	}
	if !hmac.Equal(reply, j.secret.buildReply(conn)) {
		conn.Close()
		return nil, fmt.Errorf("%w: the reply is invalid for this connection", ErrJoinRefused)
	}
	conn.SetOptions(stripeOptions)
	return conn, nil
}
