package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// relayChannel is a member's end of the connection on which one relay sends it reads. One goroutine
// answers them all, so a relay's expensive queries delay only its own reads.
type relayChannel struct {
	replica   *replica
	conn      *transport.Conn
	heldReads heldReadQueue

	// Buffers of the connection's goroutine.
	request wire.ReadRequest
	queries wire.QueryDecoder
	output  transport.Encoded
}

// ticketRead is a read whose ticket was accepted.
type ticketRead struct {
	clientRead
	channel              *relayChannel
	handle, ticketNumber uint64
}

// serveRelay answers a member's relayed reads until the connection ends or the member opens another.
// The connection carries no authority, because each ticket proves itself, so its binding is not renewed.
func (r *replica) serveRelay(conn *transport.Conn, member int) {
	if previous := r.relayChannels[member].Swap(conn); previous != nil {
		previous.Close()
	}
	defer r.relayChannels[member].CompareAndSwap(conn, nil)
	r.relay.links.links[member].isReachable.signal()
	conn.SetMaxFrameBytes(maxRelayFrameBytes)
	channel := &relayChannel{replica: r, conn: conn}
	channel.heldReads.initialize(r.readState, conn, nil)
	defer channel.heldReads.close()
	defer conn.Close()
	for buffer := make([]byte, maxRelayBatchBytes); ; {
		frame, err := conn.ReadFrameInto(buffer)
		if err != nil {
			return
		}
		if err := channel.answerBatch(frame); err != nil {
			r.monitor.recordRejection(malformedRule, r.members.getName(member), err)
		}
		conn.WaitForSpace(clientBackpressureBytes)
	}
}

// answerBatch queues one frame with the batch's tag and the answers to the reads that are not held.
func (c *relayChannel) answerBatch(frame []byte) error {
	if len(frame) < wire.RelayBatchHeaderSize || len(frame) > maxRelayBatchBytes {
		return fmt.Errorf("%w: a batch of %d bytes, limit %d", wire.ErrMalformedRelayMessage, len(frame), maxRelayBatchBytes)
	}
	c.output = append(c.output[:0], frame[:wire.RelayBatchHeaderSize]...)
	now, answeredCount := time.Now(), uint64(0)
	var relayed wire.RelayedRead
	for rest := frame[wire.RelayBatchHeaderSize:]; len(rest) > 0; {
		var err error
		if rest, err = relayed.Decode(rest); err != nil {
			return err
		}
		if c.answerRead(&relayed, now) == nil {
			answeredCount++
		} else {
			c.output = appendRelayReply(c.output, relayed.Handle, &wire.RelayedAnswer{})
		}
	}
	c.replica.monitor.readCount.Add(float64(answeredCount))
	c.replica.monitor.addToCounter("relay.answered_reads", answeredCount)
	_ = c.conn.Queue(&c.output) // If the relay does not read, it asks other members.
	return nil
}

func appendRelayReply(output []byte, handle uint64, answer *wire.RelayedAnswer) []byte {
	return answer.Append(binary.BigEndian.AppendUint64(output, handle))
}

// answerRead appends the answer to c.output or holds the read. After an error, the client must send the
// read on its own connection, where it gets the reason.
func (c *relayChannel) answerRead(relayed *wire.RelayedRead, now time.Time) error {
	client := c.replica.connections.find(relayed.Ticket.ConnectionID)
	if client == nil {
		return errNoSession
	}
	reader, err := client.acceptTicket(relayed)
	if errors.Is(err, errInvalidTicket) {
		c.replica.monitor.incrementCounter("rejected.R8")
	}
	if err != nil {
		return err
	}
	if c.request.Query, err = c.queries.Decode(relayed.Query); err != nil {
		return err
	}
	if c.request.AsOfSequence = nil; relayed.AsOfSequence != 0 {
		c.request.AsOfSequence = new(relayed.AsOfSequence)
	}
	if err := c.replica.rates.takeTokens(reader, computeReadCost(&c.request)); err != nil {
		return err
	}
	read := ticketRead{clientRead: clientRead{client: client, reader: reader, request: &c.request}, channel: c, handle: relayed.Handle, ticketNumber: relayed.TicketNumber}
	if c.output, err = read.appendReply(c.output, now); !errors.Is(err, node.ErrReadHeld) {
		return err
	}
	held := read
	held.request = copyRequest(&c.request)
	return c.heldReads.holdRead(&held, relayed.AsOfSequence, len(relayed.Query), now)
}

// appendReply returns output unchanged with an error.
func (r *ticketRead) appendReply(output []byte, now time.Time) ([]byte, error) {
	answer, serving, err := r.computeCurrentAnswer(now)
	if err != nil {
		return output, err
	}
	if err := r.client.sendCurrentBinding(serving, now); err != nil {
		return output, err
	}
	relayed := wire.RelayedAnswer{HasStatement: true, RelayStatement: wire.NewRelayStatement(answer)}
	if sequence := r.request.AsOfSequence; sequence != nil {
		relayed.ExecutedSequence = *sequence
	}
	relayed.MAC = r.client.relayKey.ComputeAnswerMAC(r.ticketNumber, &relayed.RelayStatement)
	return appendRelayReply(output, r.handle, &relayed), nil
}

// queueAnswer sends the answer to a held read in a frame whose tag is 0.
func (r *ticketRead) queueAnswer(now time.Time) error {
	frame, err := r.appendReply(make([]byte, wire.RelayBatchHeaderSize, wire.RelayBatchHeaderSize+wire.RelayReplySize), now)
	if err == nil {
		_ = r.channel.conn.Queue(transport.Encoded(frame))
	}
	return err
}

func (r *ticketRead) queueRefusal(error) {
	_ = r.channel.conn.Queue(transport.Encoded(appendRelayReply(make([]byte, wire.RelayBatchHeaderSize), r.handle, &wire.RelayedAnswer{})))
}
