package gatewayloop

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/network/eventloop"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

const (
	// These bound each of the two send queues of a connection.
	maxHostQueueBytes = 32 << 20
	maxLinkQueueBytes = 64 << 20

	linkKeepaliveInterval = 250 * time.Millisecond
	// linkIdleTimeout detects a silent end within 3 s, since a striped link checks it four times a second.
	linkIdleTimeout = 2750 * time.Millisecond
)

// HostOptions are the limits of a host's connection at the gateway.
var HostOptions = transport.Options{
	MaxFrameBytes: exchange.MaxRequestMessageBytes, MaxQueuedBytes: maxHostQueueBytes, MaxBulkBytes: maxHostQueueBytes,
}

// BuildLinkOptions returns the limits of the end of a link that receives messages of up to maxMessageBytes.
func BuildLinkOptions(maxMessageBytes int) transport.Options {
	return transport.Options{
		MaxFrameBytes: maxMessageBytes, MaxQueuedBytes: maxLinkQueueBytes, MaxBulkBytes: maxLinkQueueBytes,
		KeepaliveInterval: linkKeepaliveInterval, IdleTimeout: linkIdleTimeout,
	}
}

// Sink is the exchange.Sink of a connection of an event loop.
type Sink struct{ Conn *eventloop.Conn }

// Send queues a copy of message, and closes the connection if its queue is full.
func (s Sink) Send(message []byte) { s.closeOnError(s.Conn.Send(message)) }

// SendBulk is Send for a message that it retains, and that later ones may overtake.
func (s Sink) SendBulk(message []byte) { s.closeOnError(s.Conn.SendBulk(message)) }

func (s Sink) closeOnError(err error) {
	if err != nil {
		s.Conn.Close(fmt.Errorf("send a message: %w", err))
	}
}

// GetQueuedBytes returns the size of both queues.
func (s Sink) GetQueuedBytes() int { return s.Conn.GetQueuedBytes() + s.Conn.GetQueuedBulkBytes() }

// Close ends the connection.
func (s Sink) Close() { s.Conn.Close(nil) }
