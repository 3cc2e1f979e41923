package transport

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// A queue notice is a byte before the server's first TLS record. It lets a client tell a server's queue, to which
// a further connection would only add, from a lost connection. It is not authenticated, and can only delay a client.
const (
	queueNotice      = 0 // No TLS record has this type.
	queueNoticeDelay = 500 * time.Millisecond
	// QueueNoticeInterval is the period of the notices that follow the first.
	QueueNoticeInterval = 4 * time.Second
)

// scheduleQueueNotices sends notices from queueNoticeDelay on. None follows the return of stop.
func scheduleQueueNotices(tcp net.Conn) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(queueNoticeDelay, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			_, _ = tcp.Write([]byte{queueNotice}) // The handshake detects a failed connection.
			timer.Reset(QueueNoticeInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

// queueNoticeReader removes the notices from a client's input.
type queueNoticeReader struct {
	tcp       net.Conn
	onQueued  func() // May be nil.
	hasRecord bool
}

func (r *queueNoticeReader) readCiphertext(buffer []byte) (int, error) {
	for {
		count, err := r.tcp.Read(buffer)
		if r.hasRecord || count == 0 {
			return count, err
		}
		ciphertext := bytes.TrimLeft(buffer[:count], string(rune(queueNotice)))
		if len(ciphertext) < count && r.onQueued != nil {
			r.onQueued()
		}
		r.hasRecord = len(ciphertext) > 0
		if r.hasRecord || err != nil {
			return copy(buffer, ciphertext), err
		}
	}
}
