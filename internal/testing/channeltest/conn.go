// Package channeltest gives tests either end of a channel as a blocking connection, without the rules of the
// client library or of a replica.
package channeltest

import (
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Conn is one end of a channel. It is safe for concurrent use.
type Conn struct {
	exporter channel.Exporter
	// onClose is called once, without the mutex.
	onClose func()

	mutex sync.Mutex
	// changed is signaled at each message, and when the channel ends.
	changed sync.Cond
	// err is why the channel has ended.
	err error

	// translate is set for a member's end, and requester for a host's.
	translate func(*wire.ReplicaMessage)
	requester *requester
	// received holds the translated messages for either end.
	received [][]byte
}

func newConn(exporter channel.Exporter, onClose func()) *Conn {
	c := &Conn{exporter: exporter, onClose: sync.OnceFunc(onClose)}
	c.changed.L = &c.mutex
	return c
}

// GetExporterValue returns the value that bindings and sessions sign.
func (c *Conn) GetExporterValue() []byte { return c.exporter }

// Send queues messages without a bound, and never blocks. It fails only after the channel has ended.
func (c *Conn) Send(messages ...transport.Message) error {
	if c.requester != nil {
		return c.requester.sendMessages(messages)
	}
	for _, message := range messages {
		c.translate(message.(*wire.ReplicaMessage))
	}
	return nil
}

// SendProbes sends count pings, to each of which the gateway replies. It requires a host's end.
func (c *Conn) SendProbes(count int) error {
	var ping transport.Message = &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}
	return c.Send(slices.Repeat([]transport.Message{ping}, count)...)
}

// applyChange calls change under the mutex and wakes ReadFrame, unless the channel has ended.
func (c *Conn) applyChange(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		change()
		c.changed.Broadcast()
	}
}

func (c *Conn) deliverMessage(message []byte) {
	c.applyChange(func() { c.received = append(c.received, message) })
}

// GetQueuedBytes returns the unsent bytes of the connection to the gateway. It requires a host's end.
func (c *Conn) GetQueuedBytes() int { return c.requester.gateway.conn.Load().GetUnsentBytes() }

// WaitForSpace blocks while GetQueuedBytes exceeds maxBytes.
func (c *Conn) WaitForSpace(maxBytes int) {
	for c.GetQueuedBytes() > maxBytes && retry.SleepFor(c.requester.gateway.ctx, pollInterval) {
		continue
	}
}

// ReadFrame returns the next message.
func (c *Conn) ReadFrame() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.received) == 0; c.changed.Wait() {
		if c.err != nil {
			return nil, c.err
		}
	}
	message := c.received[0]
	c.received = c.received[1:]
	return message, nil
}

// Close may be repeated.
func (c *Conn) Close() {
	c.endChannel(transport.ErrClosed)
	c.onClose()
}

// endChannel keeps the first cause.
func (c *Conn) endChannel(cause error) { c.applyChange(func() { c.err = cause }) }
