package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
)

// connection coalesces the frames that are queued during a write into the next write.
type connection struct {
	socket    net.Conn
	mutex     sync.Mutex
	output    []byte
	hasOutput chan struct{}
}

func (c *connection) sendRequest(index int, valueSize uint16) {
	var frame [frameSize]byte
	binary.LittleEndian.PutUint64(frame[:], uint64(index))
	binary.LittleEndian.PutUint16(frame[valueSizeOffset:], valueSize)
	c.mutex.Lock()
	c.output = append(c.output, frame[:]...)
	c.mutex.Unlock()
	select {
	case c.hasOutput <- struct{}{}:
	default:
	}
}

func (c *connection) writeFrames(ctx context.Context) {
	context.AfterFunc(ctx, func() {
		_ = c.socket.Close()
		close(c.hasOutput)
	})
	var batch []byte
	for range c.hasOutput {
		c.mutex.Lock()
		batch, c.output = c.output, batch[:0]
		c.mutex.Unlock()
		if _, err := c.socket.Write(batch); err != nil {
			return
		}
	}
}

func (c *connection) readReplies(handleReply func(index uint64)) {
	reader, frame := bufio.NewReader(c.socket), make([]byte, frameSize)
	for {
		if _, err := io.ReadFull(reader, frame); err != nil {
			return
		}
		if _, err := reader.Discard(int(binary.LittleEndian.Uint16(frame[valueSizeOffset:]))); err != nil {
			return
		}
		handleReply(binary.LittleEndian.Uint64(frame))
	}
}
