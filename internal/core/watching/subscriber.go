package watching

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxSubscriptionBytesPerConnection = 16 << 20

var errTooManySubscriptions = fmt.Errorf("%w: too many subscriptions", service.ErrOverloaded)

// Effects is the caller's state of one turn. The tracker takes the time from it, and passes it on to the Connection.
type Effects interface{ GetTime() time.Time }

// Connection is a host's channel. The tracker holds no lock while it calls a method.
type Connection interface {
	// GetIdentity returns nil for a session that is not open.
	GetIdentity(session uint32, now time.Time) *membership.Identity
	GetSubscriptionQuota() *accounting.Quota
	// SubmitJob has workers call runTurn, in the share of the channel's account, until it returns false.
	SubmitJob(runTurn func(effects Effects) (isUnfinished bool))
	QueueHints(hints *wire.Hints, effects Effects)
	QueueWatchStatus(requestID uint64, status *wire.WatchStatus, effects Effects)
}

// Subscriber holds the subscriptions of one connection. Calls of its methods must not overlap.
type Subscriber struct {
	tracker    *Tracker
	connection Connection
	quota      accounting.Quota
	// setDigest is nil after a change of subscriptions. It omits those in pendingRanges.
	setDigest     []byte
	pendingRanges []uint32

	// Tracker.mutex guards the rest. Only the methods change the maps, so they may read them without.
	// The maps have indexes in the Tracker's tables, by the host's numbers.
	subscriptions, sessions map[uint32]uint32
	// pending is the list that waits for a round. unauthorized waits for the job that hasJob reports, as does check.
	pending, unauthorized uint32
	// authorizingIndex is the subscription for which the job reads the state, or 0 once that has ended or moved.
	authorizingIndex uint32
	// recent is the list that a check must examine. summary describes all other subscriptions.
	recent  uint32
	summary checkSummary
	check   *pendingCheck
	hasJob  bool

	isWaiting bool // It is in Tracker.waitingSubscribers.
	// isSpread reports that it waits because of a topic with many subscriptions.
	isSpread bool
	pacer    quorum.Pacer
	// spreadTime is that of the latest round in which it was due with isSpread.
	spreadTime time.Time
}

// NewSubscriber takes a connection that has a session.
func (t *Tracker) NewSubscriber(connection Connection) *Subscriber {
	return &Subscriber{
		tracker: t, connection: connection, subscriptions: map[uint32]uint32{}, sessions: map[uint32]uint32{},
		quota: accounting.Quota{Limit: maxSubscriptionBytesPerConnection, Parent: connection.GetSubscriptionQuota()},
		pacer: quorum.Pacer{BurstCount: hintBurstCount},
	}
}

// Subscribe returns the reason for a refusal. A known number replaces the earlier subscription.
func (s *Subscriber) Subscribe(request *wire.Subscribe, now time.Time) error {
	name, reader := request.GetKeyOrPrefix(), s.connection.GetIdentity(request.GetSession(), now)
	if reader == nil {
		return service.ErrNoSession
	}
	if len(name) > wire.MaxKeyBytes+1 {
		return fmt.Errorf("%w: key_or_prefix has %d bytes, limit %d",
			service.ErrInvalidMessage, len(name), wire.MaxKeyBytes+1)
	}
	s.Unsubscribe(request.GetSubscription())
	byteCount := accounting.SubscriptionOverheadBytes + len(name)
	if len(s.subscriptions) >= wire.MaxSubscriptionsPerConnection || !s.quota.Acquire(byteCount) {
		return errTooManySubscriptions
	}
	s.tracker.mutex.Lock()
	isAdded := s.insertSubscription(request, reader)
	s.tracker.mutex.Unlock()
	if !isAdded {
		s.quota.Release(byteCount)
		return errTooManySubscriptions
	}
	s.setDigest = nil
	s.tracker.requestRound()
	return nil
}

// Unsubscribe ignores an unknown id.
func (s *Subscriber) Unsubscribe(id uint32) {
	index := s.subscriptions[id]
	if index == 0 {
		return
	}
	s.tracker.mutex.Lock()
	byteCount := accounting.SubscriptionOverheadBytes + s.removeSubscription(index)
	s.tracker.mutex.Unlock()
	s.setDigest = nil
	s.quota.Release(byteCount)
}

// UnsubscribeSession removes every subscription of session.
func (s *Subscriber) UnsubscribeSession(session uint32) {
	for t := s.tracker; s.sessions[session] != 0; {
		t.mutex.Lock()
		id := t.subscriptions.get(t.sessions.get(s.sessions[session]).subscriptions).id
		t.mutex.Unlock()
		s.Unsubscribe(id)
	}
}

// UnsubscribeAll must be called when the connection ends.
func (s *Subscriber) UnsubscribeAll() {
	for _, session := range slices.Sorted(maps.Keys(s.sessions)) {
		s.UnsubscribeSession(session)
	}
}

// HasSession reports whether session has a subscription.
func (s *Subscriber) HasSession(session uint32) bool { return s.sessions[session] != 0 }

// MoveSession gives the subscriptions of previous to session, whose identity is reader. They are authorized again
// before the next hint or status about them.
func (s *Subscriber) MoveSession(previous, session uint32, reader *membership.Identity) {
	t, source := s.tracker, s.sessions[previous]
	if source == 0 || previous == session {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := s.acquireSession(session, reader)
	for index, entry := range t.iterateList(sessionLink, t.sessions.get(source).subscriptions) {
		s.leaveSession(index)
		entry.session, entry.isAuthorized = target, false
		t.pushToList(sessionLink, &t.sessions.get(target).subscriptions, index)
		t.setRecent(index, true)
		if s.authorizingIndex == index { // The job discards its verdict, and starts again.
			s.authorizingIndex = 0
			t.setHintState(index, hintUnauthorized)
		}
	}
}
