package transport

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// maxCiphertextBytes exceeds one write. Only a peer that provokes TLS key updates and reads nothing
// reaches it.
const maxCiphertextBytes = 2 * writeChunkBytes

// MinBytesPerTimeout is the least that a receiver must take per Options.WriteTimeout.
const MinBytesPerTimeout = 16 << 10

// maxBytesPerKey keeps AES-GCM below the 2^38.5 bytes of RFC 8446, section 5.5, with a margin for the
// partial blocks of short records. crypto/tls never starts a key update, so the connection ends instead.
const maxBytesPerKey = 1 << 38

var (
	errCiphertextOverflow = errors.New("the other end does not read its TLS records")
	errKeyUsageLimit      = errors.New("the TLS key has reached its usage limit, so the connection must be replaced")
)

type ciphertextReader interface {
	readCiphertext(buffer []byte) (int, error)
}

// socket lies between crypto/tls and TCP. A tls.Conn cannot resume a partial write, so after the
// handshake socket buffers its records, and the Conn's writer passes them to the kernel.
type socket struct {
	net.Conn
	reader ciphertextReader // Replaces Conn.Read if not nil.

	mutex       sync.Mutex // The reader also writes records: alerts and key updates.
	isBuffering bool
	ciphertext  *pooledBuffer
	// remainingKeyBytes is how much more ciphertext may be sent.
	remainingKeyBytes int64

	raw syscall.RawConn // Nil if Conn has no descriptor.
	// These are the methods of syscall.RawConn, or nil if Conn must be used.
	readRaw, writeRaw func(call func(fd uintptr) bool) error
	// These closures are kept here so that a call allocates none.
	readOnce, writeOnce func(fd uintptr) bool

	// Only the Conn's reader uses these.
	readBuffer []byte
	readCount  int
	readErr    error

	// Only the Conn's current writer uses these.
	unsent       *pooledBuffer
	unsentOffset int
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.reader != nil {
		return s.reader.readCiphertext(buffer)
	}
	return s.Conn.Read(buffer)
}

func (s *socket) Write(records []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(records)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ciphertext == nil {
		s.ciphertext = acquireBuffer()
	}
	if len(s.ciphertext.data) > maxCiphertextBytes {
		return 0, errCiphertextOverflow
	}
	if s.remainingKeyBytes -= int64(len(records)); s.remainingKeyBytes < 0 {
		return 0, errKeyUsageLimit
	}
	s.ciphertext.data = append(s.ciphertext.data, records...)
	return len(records), nil
}

// startBuffering ends the handshake, during which writes block.
func (s *socket) startBuffering() {
	s.isBuffering = true
	// A primary sends the same bytes on all its links. At random limits they end one at a time, which a quorum hides.
	s.remainingKeyBytes = maxBytesPerKey - rand.Int64N(maxBytesPerKey/2)
	conn, hasDescriptor := s.Conn.(syscall.Conn)
	if !hasDescriptor || !hasNonblockingCalls {
		return
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	s.raw, s.readRaw, s.writeRaw = raw, raw.Read, raw.Write
	s.readOnce = func(fd uintptr) bool {
		for s.readErr = syscall.EINTR; errors.Is(s.readErr, syscall.EINTR); {
			s.readCount, s.readErr = ReadWithoutBlocking(fd, s.readBuffer)
		}
		return !errors.Is(s.readErr, syscall.EAGAIN)
	}
	s.writeOnce = func(fd uintptr) bool {
		count, _ := WriteWithoutBlocking(fd, s.unsent.data[s.unsentOffset:])
		s.unsentOffset += max(0, count)
		return true
	}
}

// waitAndRead is Conn.Read after the handshake.
func (s *socket) waitAndRead(buffer []byte) (int, error) {
	if s.readRaw == nil {
		return s.Conn.Read(buffer)
	}
	s.readBuffer = buffer
	switch err := s.readRaw(s.readOnce); {
	case err != nil:
		return 0, err
	case s.readErr != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: s.readErr}
	case s.readCount == 0:
		return 0, io.EOF
	}
	return s.readCount, nil
}

// loadUnsent reports whether any ciphertext waits.
func (s *socket) loadUnsent() bool {
	if s.unsent == nil {
		s.mutex.Lock()
		s.unsent, s.unsentOffset, s.ciphertext = s.ciphertext, 0, nil
		s.mutex.Unlock()
	}
	return s.unsent != nil
}

func (s *socket) releaseUnsent() {
	s.unsent.release()
	s.unsent = nil
}

// tryWriteBuffered makes at most one system call, and reports whether the kernel took everything.
// It leaves errors for writeBuffered to find.
func (s *socket) tryWriteBuffered() bool {
	if !s.loadUnsent() {
		return true
	}
	if s.writeRaw == nil || s.writeRaw(s.writeOnce) != nil || s.unsentOffset < len(s.unsent.data) {
		return false
	}
	s.releaseUnsent()
	return true
}

// writeBuffered blocks until the kernel has taken the buffered records, or less than MinBytesPerTimeout in one timeout.
func (s *socket) writeBuffered(timeout time.Duration) error {
	if s.tryWriteBuffered() {
		return nil
	}
	for {
		startOffset := s.unsentOffset
		if err := s.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		count, writeErr := s.Conn.Write(s.unsent.data[s.unsentOffset:])
		if s.unsentOffset += count; writeErr != nil && !errors.Is(writeErr, os.ErrDeadlineExceeded) {
			return writeErr
		}
		if err := s.SetWriteDeadline(time.Time{}); err != nil {
			return err
		}
		if writeErr == nil {
			s.releaseUnsent()
			return nil
		}
		// The kernel wakes a writer only once a third of its buffer is free, but takes bytes before that.
		if s.tryWriteBuffered() {
			return nil
		}
		if s.unsentOffset-startOffset < MinBytesPerTimeout {
			return writeErr
		}
	}
}
