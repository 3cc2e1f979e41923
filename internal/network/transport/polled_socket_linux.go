package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxBytesPerTurn bounds how long a connection delays the others of a Poll. One with more continues on its own goroutine.
const maxBytesPerTurn = 64 << 10

// errWouldBlock is a temporary net.Error, after which crypto/tls resumes a partial record.
var errWouldBlock error = unix.EAGAIN

// polledSocket is a TCP connection that a Poller has taken from the Go runtime, which would otherwise still wake a
// thread for each message. Its Read never blocks.
type polledSocket struct {
	net.Conn // Closed; it supplies the addresses.
	poller   *Poller
	conn     *Conn
	fd       int

	// mutex keeps fd open during a system call, and guards the next three fields.
	mutex     sync.RWMutex
	isClosed  bool
	events    uint32 // Those that the poller watches.
	idleTimer *time.Timer

	closed, writable chan struct{}
	// turnResults returns the connection to Serve, with the handler's last result.
	turnResults   chan bool
	writeDeadline time.Time

	// turnMutex is held while messages are read. handle is nil unless the poller may read them.
	turnMutex     sync.Mutex
	handle        FrameHandler
	turnByteCount int
	isDrained     bool
}

// adoptSocket returns nil if conn has no descriptor, if no other is free, or during a write.
func (p *Poller) adoptSocket(conn *Conn) *polledSocket {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	adopted, _ := conn.socket.Conn.(*polledSocket)
	if _, isTCP := conn.socket.Conn.(*net.TCPConn); !isTCP || conn.socket.writeRaw == nil || conn.isWriting || conn.closeErr != nil {
		return adopted
	}
	_ = conn.socket.writeRaw(func(original uintptr) bool { // After a failure, adopted is nil.
		if fd, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			adopted = &polledSocket{
				Conn: conn.socket.Conn, poller: p, conn: conn, fd: fd,
				closed: make(chan struct{}), writable: make(chan struct{}, 1), turnResults: make(chan bool, 1),
			}
		}
		return true
	})
	if adopted != nil {
		_ = conn.socket.Close() // The duplicate keeps the connection open.
		conn.socket.Conn, conn.socket.readRaw, conn.socket.writeRaw = adopted, nil, adopted.useDescriptor
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.sockets[int32(adopted.fd)] = adopted
	}
	return adopted
}

func (p *Poller) serveAdopted(conn *Conn, handle FrameHandler) (isAdopted bool, err error) {
	s := p.adoptSocket(conn)
	if s == nil {
		return false, nil
	}
	for canContinue := true; canContinue; {
		s.turnMutex.Lock()
		// The kernel does not report what crypto/tls has buffered, so this goroutine takes the first turn.
		if canContinue = s.runTurn(handle, false); canContinue && s.isDrained {
			s.handle = handle
			s.turnMutex.Unlock()
			s.watchEvent(unix.EPOLLIN, true)
			select {
			case canContinue = <-s.turnResults:
			case <-s.closed:
				canContinue = false
			}
			s.turnMutex.Lock()
			s.handle = nil
		}
		s.turnMutex.Unlock()
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return true, conn.closeErr
}

// runTurn requires turnMutex. It returns false if handle did, or if the connection has ended.
func (s *polledSocket) runTurn(handle FrameHandler, isPolled bool) (canContinue bool) {
	if group := s.conn.readGroup; group != nil && !isPolled {
		group.Lock()
		defer group.Unlock()
	}
	for s.turnByteCount, s.isDrained = 0, false; ; {
		switch frame, err := s.conn.reader.readFrame(nil); {
		case errors.Is(err, errWouldBlock):
			return true
		case err != nil:
			_ = s.conn.closeWithError(err)
			return false
		case !handle(frame, isPolled):
			return false
		}
	}
}

// handleEvents tolerates the events of an earlier socket with the same descriptor. Without shouldRead, it leaves
// the messages to the goroutine that called Serve.
func (s *polledSocket) handleEvents(events uint32, shouldRead bool) {
	if events != unix.EPOLLIN {
		s.watchEvent(unix.EPOLLOUT, false)
		select {
		case s.writable <- struct{}{}:
		default:
		}
	}
	if !s.turnMutex.TryLock() { // The event is level-triggered, so it is repeated.
		return
	}
	defer s.turnMutex.Unlock()
	if s.handle == nil || events == unix.EPOLLOUT {
		return
	}
	if canContinue := !shouldRead || s.runTurn(s.handle, true); !shouldRead || !canContinue || !s.isDrained {
		s.watchEvent(unix.EPOLLIN, false)
		s.handle = nil
		s.turnResults <- canContinue
	}
}

// watchEvent closes the connection if it fails.
func (s *polledSocket) watchEvent(event uint32, isWatched bool) {
	s.mutex.Lock()
	previous, operation := s.events, unix.EPOLL_CTL_MOD
	if s.events &^= event; isWatched {
		s.events |= event
	}
	if previous == 0 {
		operation = unix.EPOLL_CTL_ADD
	} else if s.events == 0 { // A socket without events would still report errors.
		operation = unix.EPOLL_CTL_DEL
	}
	var err error
	if !s.isClosed && s.events != previous {
		err = unix.EpollCtl(s.poller.epollFD, operation, s.fd, &unix.EpollEvent{Events: s.events, Fd: int32(s.fd)})
	}
	s.mutex.Unlock()
	if err != nil {
		_ = s.conn.closeWithError(s.describeError("epoll_ctl", err))
	}
}

func (s *polledSocket) useDescriptor(call func(fd uintptr) bool) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	call(uintptr(s.fd))
	return nil
}

func (s *polledSocket) transferBytes(transfer func(fd uintptr, buffer []byte) (int, error), buffer []byte) (count int, err error) {
	if closeErr := s.useDescriptor(func(fd uintptr) bool {
		count, err = transfer(fd, buffer)
		return true
	}); closeErr != nil {
		return 0, closeErr
	}
	return count, err
}

func (s *polledSocket) describeError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}

// Read makes no further system call in a turn after one that did not fill its buffer.
func (s *polledSocket) Read(buffer []byte) (int, error) {
	if s.isDrained || s.turnByteCount >= maxBytesPerTurn {
		return 0, errWouldBlock
	}
	count, err := s.transferBytes(readWithoutBlocking, buffer)
	s.turnByteCount, s.isDrained = s.turnByteCount+count, count < len(buffer)
	switch {
	case err != nil && !errors.Is(err, errWouldBlock):
		return 0, s.describeError("read", err)
	case err == nil && count == 0:
		return 0, io.EOF
	}
	return count, err
}

// Write requires a deadline.
func (s *polledSocket) Write(data []byte) (sentCount int, err error) {
	timer := time.NewTimer(time.Until(s.writeDeadline))
	defer timer.Stop()
	for {
		count, err := s.transferBytes(writeWithoutBlocking, data[sentCount:])
		if err != nil && !errors.Is(err, errWouldBlock) {
			return sentCount, s.describeError("write", err)
		}
		if sentCount += count; sentCount == len(data) {
			return sentCount, nil
		}
		s.watchEvent(unix.EPOLLOUT, true)
		select {
		case <-s.writable:
		case <-s.closed:
		case <-timer.C:
			return sentCount, s.describeError("write", os.ErrDeadlineExceeded)
		}
	}
}

func (s *polledSocket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}

// SetReadDeadline closes the connection at deadline, which must not be zero.
func (s *polledSocket) SetReadDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleTimer == nil {
		s.idleTimer = time.AfterFunc(time.Until(deadline), func() { _ = s.conn.closeWithError(s.describeError("read", os.ErrDeadlineExceeded)) })
	} else {
		s.idleTimer.Reset(time.Until(deadline))
	}
	return nil
}

// Close must not be repeated.
func (s *polledSocket) Close() error {
	s.poller.mutex.Lock()
	delete(s.poller.sockets, int32(s.fd))
	s.poller.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	close(s.closed)
	if s.idleTimer != nil {
		s.idleTimer.Stop()
	}
	// A child process may hold the descriptor between its fork and its exec. This fails if no event is watched.
	_ = unix.EpollCtl(s.poller.epollFD, unix.EPOLL_CTL_DEL, s.fd, nil)
	return unix.Close(s.fd)
}
