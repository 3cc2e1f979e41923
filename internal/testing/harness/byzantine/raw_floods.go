package byzantine

import (
	"bytes"
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A raw flood ignores the windows of frames and refusals, so only the channel's flow control slows it.
const (
	rawFloodInterval = 10 * time.Millisecond
	// A round sends rawFrameCount messages or rawWriteCount writes to each replica.
	rawFrameCount = 128
	rawWriteCount = 16
	// rawProbeCount probes have about 32 KiB.
	rawProbeCount = 8 * rawFrameCount
	// A marked frame has markedReadCount reads, and its number is used markedRepeatCount times.
	markedReadCount   = 64
	markedRepeatCount = 16
)

// sendBatches skips a connection with a backlog, so that a replica that reads slowly does not relieve the others.
func (c *Client) sendBatches(buildBatch func(member int) []transport.Message) {
	for member, conn := range c.conns {
		if conn.GetQueuedBytes() > 0 {
			continue
		}
		if batch := buildBatch(member); conn.Send(batch...) == nil {
			c.countEffects("sent_messages", len(batch))
		}
	}
}

// sendFrames passes buildFrame ascending even numbers, which do not mark a frame as bulk.
func (c *Client) sendFrames(round uint64, buildFrame func(number uint64) *wire.ReadFrame) {
	c.sendBatches(func(int) (batch []transport.Message) {
		for index := range uint64(rawFrameCount) {
			number := 2 * (round*rawFrameCount + index)
			frame := buildFrame(number)
			frame.IncludesResults = true
			batch = append(batch, &wire.ClientMessage{RequestId: number, Body: &wire.ClientMessage_Read{Read: frame}})
		}
		return batch
	})
}

func (c *Client) encodeGet() []byte {
	return wire.AppendPacked(nil, &wire.Read{Query: &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: c.ReadKey}}}})
}

func (c *Client) sendSmallFrames(round uint64) {
	read := c.encodeGet()
	c.sendFrames(round, func(number uint64) *wire.ReadFrame { return &wire.ReadFrame{Number: number, Reads: read} })
}

// sendMarkedFrames claims the classes that have more weight than new reads. Each frame is a key check,
// and is then repeated, alternately with the same reads and with fewer.
func (c *Client) sendMarkedFrames(round uint64) {
	read := c.encodeGet()
	reads := bytes.Repeat(read, markedReadCount)
	c.sendFrames(round, func(number uint64) *wire.ReadFrame {
		repeatIndex := number / 2 % markedRepeatCount
		frame := &wire.ReadFrame{Number: number - 2*repeatIndex, Reads: reads, IsKeyCheck: true}
		if repeatIndex > 0 && repeatIndex%2 == 0 {
			frame.Reads = reads[len(read):]
		}
		return frame
	})
}

// sendUnmarkedLists relies on key names that start with hexadecimal digits.
func (c *Client) sendUnmarkedLists(round uint64) {
	c.sendFrames(round, func(number uint64) *wire.ReadFrame {
		list := &wire.ListQuery{Prefix: c.ListedNamespace + "/", IsRecursive: true, After: fmt.Sprintf("%s/%04x", c.ListedNamespace, mathrand.IntN(1<<16))}
		read := wire.AppendPacked(nil, &wire.Read{Query: &wire.Query{Kind: &wire.Query_List{List: list}}})
		return &wire.ReadFrame{Number: number, Reads: read, IsKeyCheck: number%4 == 0}
	})
}

// signWrites waits until every connection has space, since each write goes to several.
func (c *Client) signWrites(round uint64) (requests []*operation.Request) {
	for _, conn := range c.conns {
		conn.WaitForSpace(0)
	}
	for index := range uint64(rawWriteCount) {
		requests = append(requests, c.signMetadataUpdate(round*rawWriteCount+index, "flood"))
	}
	return requests
}

// sendSmallWrites sends every second write to the backups only.
func (c *Client) sendSmallWrites(round uint64) {
	for pair := range slices.Chunk(c.signWrites(round), 2) {
		c.broadcastRequest(pair[0])
		c.broadcastToBackups(pair[1])
	}
}

// sendInvalidWrites keeps the first signature of a round valid, and changes the first byte of the others.
func (c *Client) sendInvalidWrites(round uint64) {
	for index, request := range c.signWrites(round) {
		var message wire.Request
		if index > 0 && message.UnmarshalVTUnsafe(request.Encoded) == nil {
			message.Signature[0]++ // It aliases request.Encoded.
		}
		c.broadcastRequest(request)
	}
}

// sendControlMessages sends one kind per client, so that the costly ones do not slow the cheap ones: pings,
// statuses, session proofs, undecodable messages or probes.
func (c *Client) sendControlMessages(uint64) {
	c.sendBatches(func(member int) []transport.Message {
		var message transport.Message
		switch c.Index % 5 {
		case 0:
			message = &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}
		case 1:
			message = &wire.ClientMessage{Body: &wire.ClientMessage_Status{Status: true}}
		case 2:
			message = c.buildSessionMessage(c.conns[member])
		case 3:
			message = transport.Encoded{0xff}
		default:
			_ = c.conns[member].SendProbes(rawProbeCount) // The flood continues on the other channels.
			return nil
		}
		return slices.Repeat([]transport.Message{message}, rawFrameCount)
	})
}

// repeatHandshakes closes each connection at the reply to its session proof.
func (c *Client) repeatHandshakes(uint64) {
	var dialers sync.WaitGroup
	for member := range c.conns {
		dialers.Go(func() {
			conn, err := c.connectMember(member)
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(c.ctx, conn.Close)()
			if _, err := conn.ReadFrame(); err == nil {
				c.countEffects(AnsweredDetail, 1)
			}
		})
	}
	dialers.Wait()
}
