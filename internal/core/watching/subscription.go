package watching

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hintState names the list of hintLink that a subscription is in. Only an idle one is in its topic's, so further
// changes cost nothing until its hint has been sent.
type hintState uint8

const (
	hintIdle hintState = iota
	hintPending
	hintUnauthorized
)

// subscription is one watch on one connection. Tracker.mutex guards it and the other records.
type subscription struct {
	links              [linkKindCount]link
	id, session, topic uint32
	hintState          hintState
	// isRecent selects the list of checkLink. It is set unless the subscription is idle and authorized.
	isRecent bool
	// isAuthorized is the verdict in the state at verdictSequence. Hints rely on it before verdictExpiryNs.
	isAuthorized    bool
	verdictSequence uint64
	verdictExpiryNs int64
	// nextHintSequence is the lowest sequence number that neither a hint nor the host's own reads have covered.
	nextHintSequence uint64
}

// topic is a key or prefix that has subscriptions.
type topic struct {
	// sequence is a block after which it has no change, except in the blocks that the Tracker has skipped.
	sequence                           uint64
	name                               nameRef
	namespace, subscriptionCount, idle uint32
}

// namespace is one that has topics.
type namespace struct {
	name string
	// accessSequence is the last block that may have changed who can read it.
	accessSequence uint64
	topicCount     uint32
	// quiet lists its subscriptions that are not recent.
	quiet uint32
}

// session is one that has subscriptions.
type session struct {
	owner                 *Subscriber
	reader                *membership.Identity
	number, subscriptions uint32
	// revocationSequence is the last block that has revoked the reader's ID.
	revocationSequence uint64
}

func (t *Tracker) getOwner(entry *subscription) *Subscriber {
	return t.sessions.get(entry.session).owner
}

func (t *Tracker) getNamespace(entry *subscription) *namespace {
	return t.namespaces.get(t.topics.get(entry.topic).namespace)
}

// getLastChange returns a block after which the subscription has no change.
func (t *Tracker) getLastChange(entry *subscription) uint64 {
	return max(t.topics.get(entry.topic).sequence, t.skippedSequence)
}

func (t *Tracker) getHintList(entry *subscription) *uint32 {
	switch entry.hintState {
	case hintPending:
		return &t.getOwner(entry).pending
	case hintUnauthorized:
		return &t.getOwner(entry).unauthorized
	default:
		return &t.topics.get(entry.topic).idle
	}
}

func (t *Tracker) setHintState(index uint32, state hintState) {
	entry := t.subscriptions.get(index)
	t.removeFromList(hintLink, t.getHintList(entry), index)
	entry.hintState = state
	t.pushToList(hintLink, t.getHintList(entry), index)
}

func (t *Tracker) getCheckList(entry *subscription) *uint32 {
	if entry.isRecent {
		return &t.getOwner(entry).recent
	}
	return &t.getNamespace(entry).quiet
}

func (t *Tracker) setRecent(index uint32, isRecent bool) {
	if entry := t.subscriptions.get(index); entry.isRecent != isRecent {
		t.removeFromList(checkLink, t.getCheckList(entry), index)
		entry.isRecent = isRecent
		t.pushToList(checkLink, t.getCheckList(entry), index)
	}
}

// insertSubscription returns false if acquireTopic fails.
func (s *Subscriber) insertSubscription(request *wire.Subscribe, reader *membership.Identity) bool {
	t := s.tracker
	topicIndex := t.acquireTopic(request.GetKeyOrPrefix())
	if topicIndex == 0 {
		return false
	}
	sessionIndex := s.acquireSession(request.GetSession(), reader)
	index := t.subscriptions.add(subscription{
		id: request.GetSubscription(), session: sessionIndex, topic: topicIndex, hintState: hintPending, isRecent: true,
		nextHintSequence: request.GetFromSequence(),
	})
	s.subscriptions[request.GetSubscription()] = index
	t.pushToList(hintLink, &s.pending, index)
	t.pushToList(checkLink, &s.recent, index)
	t.pushToList(sessionLink, &t.sessions.get(sessionIndex).subscriptions, index)
	t.markPending(index) // The round has it authorized.
	return true
}

// removeSubscription returns the length of its key or prefix.
func (s *Subscriber) removeSubscription(index uint32) int {
	t := s.tracker
	entry := t.subscriptions.get(index)
	nameLength := t.topics.get(entry.topic).name.length
	t.removeFromList(hintLink, t.getHintList(entry), index)
	t.removeFromList(checkLink, t.getCheckList(entry), index)
	s.leaveSession(index)
	t.releaseTopic(entry.topic)
	delete(s.subscriptions, entry.id)
	t.subscriptions.remove(index)
	if s.authorizingIndex == index {
		s.authorizingIndex = 0
	}
	return int(nameLength)
}

func (s *Subscriber) acquireSession(number uint32, reader *membership.Identity) uint32 {
	t, index := s.tracker, s.sessions[number]
	if index == 0 {
		index = t.sessions.add(session{owner: s, reader: reader, number: number})
		s.sessions[number], t.sessionsByID[reader.ID] = index, append(t.sessionsByID[reader.ID], index)
		s.summary.isValid = s.summary.isValid && !reader.NotAfter.Before(s.summary.notAfter)
	}
	return index
}

// leaveSession removes a subscription from its session's list, and the session with its last one.
func (s *Subscriber) leaveSession(index uint32) {
	t := s.tracker
	sessionIndex := t.subscriptions.get(index).session
	left := t.sessions.get(sessionIndex)
	if t.removeFromList(sessionLink, &left.subscriptions, index); left.subscriptions != 0 {
		return
	}
	if others := t.sessionsByID[left.reader.ID]; len(others) > 1 {
		others[slices.Index(others, sessionIndex)] = others[len(others)-1]
		t.sessionsByID[left.reader.ID] = others[:len(others)-1]
	} else {
		delete(t.sessionsByID, left.reader.ID)
	}
	delete(s.sessions, left.number)
	t.sessions.remove(sessionIndex)
}

// acquireTopic returns 0 if another topic has the same 64-bit hash, whose seed is secret. The host then has no
// subscription at this member, which delays nothing while the others have one.
func (t *Tracker) acquireTopic(keyOrPrefix string) uint32 {
	hash := maphash.String(t.seed, keyOrPrefix)
	index := t.topicsByHash[hash]
	if index == 0 {
		name := findNamespaceName(keyOrPrefix)
		parent := t.namespacesByName[name]
		if parent == 0 {
			name = strings.Clone(name) // No name may retain the message.
			parent = t.namespaces.add(namespace{name: name})
			t.namespacesByName[name] = parent
		}
		t.namespaces.get(parent).topicCount++
		index = t.topics.add(topic{name: t.names.add(keyOrPrefix), namespace: parent, sequence: t.sequence})
		t.topicsByHash[hash] = index
	} else if t.names.get(t.topics.get(index).name) != keyOrPrefix {
		return 0
	}
	t.topics.get(index).subscriptionCount++
	return index
}

func (t *Tracker) releaseTopic(index uint32) {
	released := t.topics.get(index)
	if released.subscriptionCount--; released.subscriptionCount > 0 {
		return
	}
	parent := t.namespaces.get(released.namespace)
	if parent.topicCount--; parent.topicCount == 0 {
		delete(t.namespacesByName, parent.name)
		t.namespaces.remove(released.namespace)
	}
	delete(t.topicsByHash, maphash.String(t.seed, t.names.get(released.name)))
	t.names.remove(released.name)
	t.topics.remove(index)
}

// findNamespaceName returns the first two segments. A malformed keyOrPrefix is never authorized.
func findNamespaceName(keyOrPrefix string) string {
	start := strings.IndexByte(keyOrPrefix, '/') + 1
	return keyOrPrefix[:start+max(0, strings.IndexByte(keyOrPrefix[start:], '/'))]
}
