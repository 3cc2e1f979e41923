package transport

import (
	"net"
	"time"
)

// A queue notice is one byte before the server's first TLS record. It lets a client tell a server's queue, to which
// a further connection would only add, from a lost connection. It is not authenticated, and can only delay a client.
const (
	queueNotice      = 0 // No TLS record has this type.
	queueNoticeDelay = 500 * time.Millisecond
)

// scheduleQueueNotice sends a notice after queueNoticeDelay. None follows the return of stop.
func scheduleQueueNotice(tcp net.Conn) (stop func()) {
	sent := make(chan struct{})
	timer := time.AfterFunc(queueNoticeDelay, func() {
		_, _ = tcp.Write([]byte{queueNotice}) // The handshake detects a failed connection.
		close(sent)
	})
	return func() {
		if !timer.Stop() {
			<-sent
		}
	}
}

// queueNoticeReader removes the notice from a client's input.
type queueNoticeReader struct {
	tcp      net.Conn
	onQueued func() // May be nil.
	hasRead  bool
}

func (r *queueNoticeReader) readCiphertext(buffer []byte) (int, error) {
	count, err := r.tcp.Read(buffer)
	if r.hasRead || count == 0 {
		return count, err
	}
	r.hasRead = true
	if buffer[0] != queueNotice {
		return count, err
	}
	if r.onQueued != nil {
		r.onQueued()
	}
	if count == 1 && err == nil {
		return r.tcp.Read(buffer)
	}
	return copy(buffer, buffer[1:count]), err
}
