package eventloop

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

// socket is one TLS connection: a plain Conn, or the base connection or a stripe of a link.
type socket struct {
	*transport.PolledConn
	device device
	conn   *Conn // Nil before start.
	// isReadable is false if the device will report further input, and crypto/tls holds no complete record.
	isReadable bool
	// isBlocked is true if the device will report when it accepts output again.
	isBlocked bool
	// lastReadTime and lastWriteTime are those of the latest bytes.
	lastReadTime, lastWriteTime time.Time
	// readCount counts the reads that have returned bytes.
	readCount uint64
	// heldSegment, if not nil, is the frame of a stripe that did not fit the link's window.
	heldSegment []byte
	// While output waits, writtenBytes have been accepted since writeStartTime. That is zero without waiting output.
	writeStartTime time.Time
	writtenBytes   int
}

// detachSocket takes over conn, and closes it if that fails. It can block, and is safe for concurrent use.
func (l *Loop) detachSocket(conn *transport.Conn) (*socket, error) {
	detached := &socket{}
	var err error
	detached.PolledConn, err = conn.Detach(func(tcp net.Conn) (transport.PolledSocket, error) {
		converted, err := l.poller.convertConn(tcp)
		if converted == nil {
			converted = newGoroutineDevice(tcp)
		}
		detached.device = converted
		return meteredSocket{detached}, err
	})
	return detached, err
}

// start closes conn if it fails.
func (s *socket) start(conn *Conn) {
	s.conn, s.lastReadTime, s.lastWriteTime = conn, conn.loop.now, conn.loop.now
	if err := s.device.start(s); err != nil {
		conn.Close(err)
	}
	s.markReadable() // crypto/tls may hold records that have arrived with the authentication.
}

func (s *socket) close() {
	s.device.close()
	s.DiscardBuffers()
}

func (s *socket) markReadable() {
	s.isReadable = true
	s.conn.scheduleRead()
}

func (s *socket) markWritable() {
	if s.isBlocked {
		s.isBlocked = false
		s.conn.scheduleWrite()
	}
}

// readFrame returns nil if the socket has no complete frame, if the connection's budget is used up, or after an error,
// which closes the connection.
func (s *socket) readFrame(buffer []byte) (frame []byte, isControl bool) {
	if !s.isReadable || !s.conn.canRead() {
		return nil, false
	}
	frame, isControl, err := s.ReadFrame(buffer)
	if err != nil && !errors.Is(err, transport.ErrWouldBlock) {
		s.conn.Close(err)
	}
	s.conn.readBudget -= frameCostBytes
	return frame, isControl
}

func (s *socket) hasOutput() bool { return s.GetQueuedBytes() > 0 || s.GetQueuedBulkBytes() > 0 }

// writeOutput writes at most once, and schedules what remains. An error closes the connection.
func (s *socket) writeOutput() {
	if s.isBlocked || s.conn.closeErr != nil || !s.hasOutput() {
		return
	}
	now := s.conn.loop.now
	byteCount, err := s.WriteChunk()
	s.isBlocked, s.lastWriteTime = errors.Is(err, transport.ErrWouldBlock), now
	s.writtenBytes += byteCount
	switch {
	case err != nil && !s.isBlocked:
		s.conn.Close(err)
	case !s.hasOutput():
		s.writeStartTime = time.Time{}
	case s.writeStartTime.IsZero() || s.writtenBytes >= transport.MinBytesPerTimeout:
		s.writeStartTime, s.writtenBytes = now, 0
		s.conn.scheduleTimeout(now, s.GetOptions().WriteTimeout)
	}
	if !s.isBlocked && s.hasOutput() {
		s.conn.scheduleWrite()
	}
}

// checkWriteTimeout closes the connection if the other end reads too slowly.
func (s *socket) checkWriteTimeout() {
	if s.writeStartTime.IsZero() {
		return
	}
	timeout := s.GetOptions().WriteTimeout
	hasExpired := func() bool { return !s.writeStartTime.IsZero() && s.conn.scheduleTimeout(s.writeStartTime, timeout) }
	// The kernel reports a socket only once a third of its buffer is free, but accepts bytes before that.
	for attempt := 0; attempt < 2 && hasExpired(); attempt++ { // The first write may only finish a chunk.
		s.isBlocked = false
		s.writeOutput()
		s.conn.scheduleWrite()
	}
	if hasExpired() {
		s.conn.Close(fmt.Errorf("the other end has read less than %d bytes in %s: %w",
			transport.MinBytesPerTimeout, timeout, os.ErrDeadlineExceeded))
	}
}

// meteredSocket charges a socket's input to the read budget of its connection. It counts ciphertext, so records that
// yield no message are bounded too.
type meteredSocket struct{ socket *socket }

func (m meteredSocket) Read(buffer []byte) (int, error) {
	s := m.socket
	if s.conn.readBudget <= 0 {
		return 0, transport.ErrWouldBlock
	}
	byteCount, err := s.device.Read(buffer)
	if byteCount > 0 {
		s.conn.readBudget -= byteCount
		s.lastReadTime = s.conn.loop.now
		s.readCount++
	} else if errors.Is(err, transport.ErrWouldBlock) {
		s.isReadable = false
	}
	return byteCount, err
}

func (m meteredSocket) Write(data []byte) (int, error) { return m.socket.device.Write(data) }

func (m meteredSocket) GetRawConn() syscall.RawConn { return m.socket.device.GetRawConn() }
