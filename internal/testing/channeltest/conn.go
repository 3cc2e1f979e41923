// Package channeltest gives tests either end of a channel as a blocking connection, without the rules of the
// client library or of a replica.
package channeltest

import (
	"cmp"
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
	// changed is signaled at each record, and when the channel ends.
	changed sync.Cond
	stream  *channel.Stream
	sink    channel.Sink
	address uint64
	// err is why the channel has ended.
	err error

	// translate is set for a member's end of independent requests, which has requests in place of a stream.
	translate func(*wire.ReplicaMessage)
	// requester is set for a host's end of them.
	requester *requester
	// received holds the translated messages for either end.
	received [][]byte
}

func newConn(exporter channel.Exporter, end channel.End, sink channel.Sink, address uint64, onClose func()) *Conn {
	c := &Conn{exporter: exporter, stream: exporter.NewStream(end), sink: sink, address: address, onClose: sync.OnceFunc(onClose)}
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
	if c.translate != nil {
		for _, message := range messages {
			c.translate(message.(*wire.ReplicaMessage))
		}
		return nil
	}
	return c.useStream(func() {
		for _, message := range messages {
			c.stream.QueueMessage(wire.AppendEncoded(nil, message, message.SizeVT()), 0)
		}
		c.stream.SendFragments(c.sink, c.address)
	})
}

// SendProbes sends records that no window bounds, and to each of which the replica replies. With independent requests,
// the gateway does.
func (c *Conn) SendProbes(count int) error {
	if c.requester != nil {
		var ping transport.Message = &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}
		return c.Send(slices.Repeat([]transport.Message{ping}, count)...)
	}
	return c.useStream(func() {
		for range count {
			c.stream.SendProbe(c.sink, c.address, 0)
		}
	})
}

// SendIncompleteMessage sends the first fragmentCount fragments of a longer message, as far as the window allows.
// The Conn sends nothing afterwards.
func (c *Conn) SendIncompleteMessage(fragmentCount int) error {
	return c.useStream(func() {
		c.stream.QueueMessage(make([]byte, fragmentCount*channel.MaxFragmentBytes+1), 0)
		c.sink = &truncatingSink{Sink: c.sink, remainingCount: fragmentCount}
		c.stream.SendFragments(c.sink, c.address)
	})
}

// truncatingSink drops all packets after remainingCount.
type truncatingSink struct {
	channel.Sink
	remainingCount int
}

func (s *truncatingSink) QueuePacket(packet channel.Packet) {
	if s.remainingCount > 0 {
		s.remainingCount--
		s.Sink.QueuePacket(packet)
	}
}

// useStream calls send under the mutex and flushes, unless the channel has ended.
func (c *Conn) useStream(send func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	send()
	if c.sink != nil {
		c.sink.Flush()
	}
	c.changed.Broadcast()
	return nil
}

func (c *Conn) deliverMessage(message []byte) {
	_ = c.useStream(func() { c.received = append(c.received, message) }) // A channel that has ended ignores messages.
}

// GetQueuedBytes returns the size of what waits for the window.
func (c *Conn) GetQueuedBytes() int {
	if c.requester != nil {
		return c.requester.gateway.conn.Load().GetUnsentBytes()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stream.GetUnsentBytes()
}

// WaitForSpace blocks while more than maxBytes wait for the window.
func (c *Conn) WaitForSpace(maxBytes int) {
	for c.requester != nil && c.GetQueuedBytes() > maxBytes && retry.SleepFor(c.requester.gateway.ctx, pollInterval) {
		continue
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.stream.GetUnsentBytes() > maxBytes {
		c.changed.Wait()
	}
}

// ReadFrame returns the next message. Only this call acknowledges, so the window stops a sender that nobody reads.
func (c *Conn) ReadFrame() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; ; c.changed.Wait() {
		if len(c.received) > 0 {
			message := c.received[0]
			c.received = c.received[1:]
			return message, nil
		}
		message, err := c.stream.TakeMessage(max(wire.MaxClientMessageBytes, wire.MaxReplicaMessageBytes))
		if c.stream.OwesAcknowledgement() && c.err == nil {
			c.stream.SendEmptyRecord(c.sink, c.address, 0)
			c.sink.Flush()
		}
		if message != nil {
			return message, nil
		}
		if err = cmp.Or(err, c.err); err != nil {
			return nil, err
		}
	}
}

// Close tells the other end, and may be repeated.
func (c *Conn) Close() {
	if c.translate == nil && c.requester == nil { // It has ended either way.
		_ = c.useStream(func() { c.stream.SendEmptyRecord(c.sink, c.address, channel.FlagClose) })
	}
	c.endChannel(transport.ErrClosed)
	c.onClose()
}

func (c *Conn) endChannel(cause error) {
	_ = c.useStream(func() { c.err = cause }) // The first cause stays.
}
