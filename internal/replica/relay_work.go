package replica

import (
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/transport"
)

// relayWork is what one event leaves to do outside the relay's mutex.
type relayWork struct {
	now        time.Time
	conns      []*transport.Conn // To flush.
	completed  []*relayedRead
	alignments []*ownAlignment
	answers    []byte // A buffer for one reply.
}

var relayWorkPool = sync.Pool{New: func() any { return &relayWork{} }}

func acquireRelayWork(now time.Time) *relayWork {
	work := relayWorkPool.Get().(*relayWork)
	work.now = now
	return work
}

// finish queues all replies before it flushes any, so that each client gets one write.
func (w *relayWork) finish() {
	for _, read := range w.completed {
		if err := w.queueReply(read); err != nil {
			read.client.queueRefusal(read.requestID, err)
		}
		w.conns = append(w.conns, read.client.conn)
		read.client, read.reader, read.serving, read.ownAnswer = nil, nil, nil, nil
		relayedReadPool.Put(read)
	}
	for _, conn := range w.conns {
		conn.Flush()
	}
	for _, alignment := range w.alignments {
		alignment.start(w.now)
	}
	clear(w.conns)
	clear(w.completed)
	clear(w.alignments)
	w.conns, w.completed, w.alignments = w.conns[:0], w.completed[:0], w.alignments[:0]
	relayWorkPool.Put(w)
}

func (w *relayWork) queueReply(read *relayedRead) error {
	// Answers of an epoch that has ended since are still fresh, but the connection must not return to an old key.
	server := read.client.server
	if current := server.node.GetServingState(); current != read.serving && (current.ActiveKey == nil || current.ActiveKey.Chain != read.serving.ActiveKey.Chain) {
		return fmt.Errorf("%w: the active key changed during the read", errWaitTimeout)
	}
	w.answers = w.answers[:0]
	for member := range (read.answered | read.declined).All() {
		if member != server.self {
			w.answers = read.members[member].answer.Append(w.answers)
		}
	}
	return read.client.queueReadAnswer(read.serving, read.requestID, read.ownAnswer, w.answers, w.now)
}
