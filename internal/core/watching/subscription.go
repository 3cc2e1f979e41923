package watching

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxSubscriptionBytesPerConnection = 16 << 20

// Effects is the caller's state of one turn. The tracker takes the time from it, and passes it on to the Connection.
type Effects interface{ GetTime() time.Time }

// Connection is a host's channel. The tracker holds no lock while it calls the last three methods.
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
	bySession  map[uint32]map[*subscription]struct{}
	// setDigest is nil after a change of subscriptions.
	setDigest []byte

	// Tracker.mutex guards the rest. Only the methods change subscriptions, so they may read it without.
	subscriptions map[uint32]*subscription
	pending       subscriptionList
	// unauthorized wait for the job that hasJob reports, as does check.
	unauthorized subscriptionList
	check        *pendingCheck
	hasJob       bool
	isWaiting    bool // It is in Tracker.waitingSubscribers.
	pacer        quorum.Pacer
	// roundTime is that of the latest round in which it was due.
	roundTime time.Time
	// isSpread reports that it waits because of a topic with many subscriptions.
	isSpread bool
	summary  checkSummary
}

// subscription is one watch on one connection. It is either in its topic's idle list or in one of its
// subscriber's lists, so further changes cost nothing until its hint has been sent.
type subscription struct {
	subscriber  *Subscriber
	topic       *topic
	id, session uint32

	// Tracker.mutex guards these.
	reader    *membership.Identity
	list      *subscriptionList
	listIndex int
	// firstSequence was executed at the first successful authorization, so it covers the time before the subscription.
	firstSequence uint64
	// nextHintSequence is the lowest sequence number that no hint has covered.
	nextHintSequence uint64
	// isAuthorized is the verdict in the state at verdictSequence. Hints rely on it before verdictExpiryNs.
	isAuthorized    bool
	verdictSequence uint64
	verdictExpiryNs int64
}

// topic is a key or prefix that has subscriptions. Tracker.mutex guards all but keyOrPrefix.
type topic struct {
	keyOrPrefix string
	namespace   *namespace
	// sequence is that of its last change, or else of the last block before it was tracked.
	sequence          uint64
	subscriptionCount int
	idle              subscriptionList
}

// namespace is one that has topics.
type namespace struct {
	name string
	// accessSequence is the last block that may have changed who can read it.
	accessSequence uint64
	topicCount     int
}

// subscriptionList is unordered.
type subscriptionList []*subscription

// moveTo removes the subscription from its list, if any, and adds it to list, unless that is nil.
func (s *subscription) moveTo(list *subscriptionList) {
	if previous := s.list; previous != nil {
		lastIndex := len(*previous) - 1
		last := (*previous)[lastIndex]
		(*previous)[s.listIndex], last.listIndex = last, s.listIndex
		*previous = slices.Delete(*previous, lastIndex, lastIndex+1)
	}
	if s.list = list; list != nil {
		s.listIndex, *list = len(*list), append(*list, s)
	}
}

// NewSubscriber takes a connection that has a session.
func (t *Tracker) NewSubscriber(connection Connection) *Subscriber {
	return &Subscriber{
		tracker: t, connection: connection, subscriptions: map[uint32]*subscription{}, bySession: map[uint32]map[*subscription]struct{}{},
		quota: accounting.Quota{Limit: maxSubscriptionBytesPerConnection, Parent: connection.GetSubscriptionQuota()},
		pacer: quorum.Pacer{BurstCount: hintBurstCount},
	}
}

// Subscribe returns the reason for a refusal.
func (s *Subscriber) Subscribe(request *wire.Subscribe, now time.Time) error {
	reader := s.connection.GetIdentity(request.GetSession(), now)
	if reader == nil {
		return service.ErrNoSession
	}
	if len(request.GetKeyOrPrefix()) > wire.MaxKeyBytes+1 {
		return fmt.Errorf("%w: key_or_prefix has %d bytes, limit %d", service.ErrInvalidMessage, len(request.KeyOrPrefix),
			wire.MaxKeyBytes+1)
	}
	s.Unsubscribe(request.GetSubscription())
	if len(s.subscriptions) >= wire.MaxSubscriptionsPerConnection ||
		!s.quota.Acquire(accounting.SubscriptionOverheadBytes+len(request.GetKeyOrPrefix())) {
		return fmt.Errorf("%w: too many subscriptions", service.ErrOverloaded)
	}
	t, entry := s.tracker, &subscription{subscriber: s, id: request.GetSubscription(), session: request.GetSession(), reader: reader}
	s.addToSession(entry)
	s.setDigest = nil
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.topic, s.subscriptions[entry.id] = t.acquireTopic(request.GetKeyOrPrefix()), entry
	t.markPending(entry) // Its authorization supplies the sequence number.
	t.requestRound()
	return nil
}

func (s *Subscriber) addToSession(entry *subscription) {
	if s.bySession[entry.session] == nil {
		s.bySession[entry.session] = map[*subscription]struct{}{}
	}
	s.bySession[entry.session][entry] = struct{}{}
}

// MoveSession gives the subscriptions of previous to session, whose identity is reader. They are authorized again, and
// repeat no hint.
func (s *Subscriber) MoveSession(previous, session uint32, reader *membership.Identity) {
	moved := slices.SortedFunc(maps.Keys(s.bySession[previous]), func(first, second *subscription) int {
		return cmp.Compare(first.id, second.id)
	})
	delete(s.bySession, previous)
	s.tracker.mutex.Lock()
	defer s.tracker.mutex.Unlock()
	for _, entry := range moved {
		entry.session, entry.reader, entry.isAuthorized = session, reader, false
		s.addToSession(entry)
		s.tracker.markPending(entry)
		s.tracker.requestRound()
	}
}

// HasSession reports whether session has a subscription.
func (s *Subscriber) HasSession(session uint32) bool { return len(s.bySession[session]) > 0 }

// Unsubscribe ignores an unknown id.
func (s *Subscriber) Unsubscribe(id uint32) {
	entry := s.subscriptions[id]
	if entry == nil {
		return
	}
	if delete(s.bySession[entry.session], entry); len(s.bySession[entry.session]) == 0 {
		delete(s.bySession, entry.session)
	}
	s.setDigest = nil
	s.quota.Release(accounting.SubscriptionOverheadBytes + len(entry.topic.keyOrPrefix))
	s.tracker.mutex.Lock()
	defer s.tracker.mutex.Unlock()
	delete(s.subscriptions, id)
	entry.moveTo(nil)
	s.tracker.releaseTopic(entry.topic)
}

// UnsubscribeSession removes every subscription of session.
func (s *Subscriber) UnsubscribeSession(session uint32) {
	s.unsubscribeInOrder(func(yield func(uint32) bool) {
		for entry := range s.bySession[session] {
			if !yield(entry.id) {
				return
			}
		}
	})
}

// UnsubscribeAll removes every subscription.
func (s *Subscriber) UnsubscribeAll() { s.unsubscribeInOrder(maps.Keys(s.subscriptions)) }

// unsubscribeInOrder replaces the random order of a map with one that the simulator can repeat.
func (s *Subscriber) unsubscribeInOrder(ids iter.Seq[uint32]) {
	for _, id := range slices.Sorted(ids) {
		s.Unsubscribe(id)
	}
}

// acquireTopic requires t.mutex.
func (t *Tracker) acquireTopic(keyOrPrefix string) *topic {
	acquired := t.topics[keyOrPrefix]
	if acquired == nil {
		name := findNamespaceName(keyOrPrefix)
		parent := t.namespaces[name]
		if parent == nil {
			parent = &namespace{name: strings.Clone(name)} // No name may retain the message.
			t.namespaces[parent.name] = parent
		}
		parent.topicCount++
		acquired = &topic{keyOrPrefix: strings.Clone(keyOrPrefix), namespace: parent, sequence: t.sequence}
		t.topics[acquired.keyOrPrefix] = acquired
	}
	acquired.subscriptionCount++
	return acquired
}

// releaseTopic requires t.mutex.
func (t *Tracker) releaseTopic(released *topic) {
	if released.subscriptionCount--; released.subscriptionCount > 0 {
		return
	}
	delete(t.topics, released.keyOrPrefix)
	if released.namespace.topicCount--; released.namespace.topicCount == 0 {
		delete(t.namespaces, released.namespace.name)
	}
}

// findNamespaceName returns the first two segments. A malformed keyOrPrefix is never authorized.
func findNamespaceName(keyOrPrefix string) string {
	start := strings.IndexByte(keyOrPrefix, '/') + 1
	return keyOrPrefix[:start+max(0, strings.IndexByte(keyOrPrefix[start:], '/'))]
}
