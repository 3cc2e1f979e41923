// Package watching is a replica's side of watches (R6): subscriptions, hints about their changes, and the periodic
// check of a host's whole set.
//
// It has no I/O, clock or goroutine. Its driver passes in what the node has executed, and runs the rounds of hints.
package watching

import (
	"hash/maphash"
	"sync"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxQueuedBatchCount bounds the changes that wait for a round or a check.
const maxQueuedBatchCount = 4096

// Node is a part of *node.Node, which documents the method.
type Node interface {
	Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error)
}

// Tracker knows the last change of every key and prefix that has a subscription. It is safe for concurrent use.
type Tracker struct {
	node         Node
	requestRound func()
	seed         maphash.Seed

	// queueMutex is never held for long, so the node's goroutine may take it.
	queueMutex     sync.Mutex
	queue          []node.Changes
	queuedSequence uint64

	mutex sync.Mutex
	// A replica has millions of subscriptions, topics and names, so those have no pointers.
	subscriptions    table[subscription]
	topics           table[topic]
	names            nameTable
	namespaces       table[namespace]
	sessions         table[session]
	topicsByHash     map[uint64]uint32
	namespacesByName map[string]uint32
	sessionsByID     map[string][]uint32
	// topics reflects every block after skippedSequence through sequence.
	skippedSequence, sequence uint64
	// globalAccessSequence is the last block that may have changed the access to all namespaces.
	globalAccessSequence uint64

	waitingSubscribers []*Subscriber
	// delayedCount is how many subscribers the last round has left to wait for their pacers.
	delayedCount int
}

// NewTracker takes a function that has the driver call RunRound soon, and does not block.
func NewTracker(source Node, requestRound func()) *Tracker {
	return &Tracker{
		node: source, requestRound: requestRound, seed: maphash.MakeSeed(),
		topicsByHash: map[uint64]uint32{}, namespacesByName: map[string]uint32{}, sessionsByID: map[string][]uint32{},
	}
}

// SubmitChanges takes each node.Effects.Changes before the replica confirms its writes. It returns false if it has
// dropped earlier ones, whose blocks then count as changes of everything.
func (t *Tracker) SubmitChanges(changes node.Changes) (isComplete bool) {
	t.queueMutex.Lock()
	defer t.queueMutex.Unlock()
	if changes.Sequence == t.queuedSequence {
		return true
	}
	if isComplete = len(t.queue) < maxQueuedBatchCount; !isComplete {
		t.queue, changes.SkippedSequence = nil, max(changes.SkippedSequence, t.queuedSequence)
	}
	t.queue, t.queuedSequence = append(t.queue, changes), changes.Sequence
	t.requestRound()
	return isComplete
}

// applyQueuedChanges requires t.mutex.
func (t *Tracker) applyQueuedChanges() {
	t.queueMutex.Lock()
	queue := t.queue
	t.queue = nil
	t.queueMutex.Unlock()
	for _, changes := range queue {
		t.sequence, t.skippedSequence = max(t.sequence, changes.Sequence), max(t.skippedSequence, changes.SkippedSequence)
		t.globalAccessSequence = max(t.globalAccessSequence, t.skippedSequence)
		for _, name := range changes.AccessScopes {
			t.markAccessChange(name)
		}
		for index := 0; index < len(changes.Keys) && len(t.topicsByHash) > 0; index++ {
			t.markChange(changes.Keys[index])
		}
	}
}

// markAccessChange takes an entry of node.Changes.AccessScopes.
func (t *Tracker) markAccessChange(name string) {
	switch {
	case state.IsRevokedID(name):
		for _, index := range t.sessionsByID[name] {
			revoked := t.sessions.get(index)
			revoked.revocationSequence, revoked.owner.summary.isValid = t.sequence, false
		}
	case name == state.AllNamespaces:
		t.globalAccessSequence = t.sequence
	case t.namespacesByName[name] != 0:
		changed := t.namespaces.get(t.namespacesByName[name])
		for changed.accessSequence = t.sequence; changed.quiet != 0; {
			t.setRecent(changed.quiet, true)
		}
	}
}

// markChange makes the subscriptions to the key and to each of its prefixes pending.
func (t *Tracker) markChange(change state.ChangedKey) {
	for index := range len(change.Key) {
		if change.Key[index] != '/' && index < len(change.Key)-1 {
			continue
		}
		// A collision of hashes only causes a needless read.
		if topicIndex := t.topicsByHash[maphash.String(t.seed, change.Key[:index+1])]; topicIndex != 0 {
			changed := t.topics.get(topicIndex)
			for changed.sequence = max(changed.sequence, change.Sequence); changed.idle != 0; {
				t.markPending(changed.idle)
			}
		}
	}
}

// markPending requires t.mutex.
func (t *Tracker) markPending(index uint32) {
	entry := t.subscriptions.get(index)
	t.setHintState(index, hintPending)
	t.setRecent(index, true)
	owner, isSpread := t.getOwner(entry), int(t.topics.get(entry.topic).subscriptionCount) > maxPacedSubscriptionCount
	if owner.isSpread = isSpread || (owner.isSpread && owner.isWaiting); !owner.isWaiting {
		owner.isWaiting, t.waitingSubscribers = true, append(t.waitingSubscribers, owner)
	}
}

// CountTopics returns the number of keys and prefixes that have a subscription.
func (t *Tracker) CountTopics() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.topicsByHash)
}
