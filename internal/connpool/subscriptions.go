package connpool

import (
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// subscribe sends the subscription now, or with the session's next proof.
func (l *link) subscribe(watch *Watch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn == nil {
		return
	}
	// After a failure the connection's next maintenance, or the periodic read, takes over.
	if l.sessions[watch.session.number].credential == watch.session.credential.Load() {
		_ = l.queueSubscription(watch)
	} else {
		_ = l.openSession(watch.session)
	}
	l.conn.Flush()
}

// queueSubscription requires l.mutex and a connection.
func (l *link) queueSubscription(watch *Watch) error {
	return l.conn.Queue(&wire.ClientMessage{Body: &wire.ClientMessage_Subscribe{Subscribe: &wire.Subscribe{
		Subscription: watch.id, Session: watch.session.number, KeyOrPrefix: watch.keyOrPrefix,
	}}})
}

func (l *link) unsubscribe(watch *Watch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn != nil {
		// If this fails, the hints are ignored until the session or the connection ends.
		_ = l.conn.Send(&wire.ClientMessage{Body: &wire.ClientMessage_Unsubscribe{Unsubscribe: watch.id}})
	}
}

// maintainSubscriptions does for sessions that only watch what requests do for the others: it redials,
// detects a half-open connection and proves renewed certificates. sessions is not empty.
func (l *link) maintainSubscriptions(sessions []*Session, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startDial(sessions[0], now)
	if l.conn == nil || l.checkLiveness(now) != nil {
		return
	}
	l.openSessions(sessions)
	// The pong answers the liveness check, which would otherwise count an idle connection as silent.
	_ = l.conn.Send(l.buildPing())
}

// openSessions requires l.mutex and a connection. A session that fails gets CODE_NOT_ADMITTED from this
// replica, or no hints, until the next attempt.
func (l *link) openSessions(sessions []*Session) {
	for _, session := range sessions {
		_ = l.openSession(session)
	}
}
