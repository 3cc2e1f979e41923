package transport

import "sync"

// FrameHandler takes a message, which it owns, and returns false to end Poller.Serve. isPolled reports that it
// runs inside Poller.Poll, where it must not block, and not on the goroutine that called Serve.
type FrameHandler func(frame []byte, isPolled bool) (canContinue bool)

// Serve calls handle for one message of conn at a time, until handle returns false or the connection ends, and
// returns the cause of that end. After the first call, only Serve may read conn, and only Conn.Close closes it.
func (p *Poller) Serve(conn *Conn, handle FrameHandler) error {
	for {
		if isAdopted, err := p.serveAdopted(conn, handle); isAdopted {
			return err
		}
		if frame, err := conn.ReadFrame(); err != nil || !handle(frame, false) {
			return err
		}
	}
}

// SetReadGroup makes the connections of a group take turns when Serve reads them outside a poll, so that their
// large messages together take at most one core. No turn waits for the network. It must precede Serve.
func (c *Conn) SetReadGroup(group *sync.Mutex) { c.readGroup = group }
