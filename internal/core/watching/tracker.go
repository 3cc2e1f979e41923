// Package watching is a replica's side of watches (R6): subscriptions, hints about their changes, and the periodic
// check of a host's whole set.
//
// It has no I/O, clock or goroutine. Its driver passes in what the node has executed, and runs the rounds of hints.
package watching

import (
	"sync"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxQueuedBatchCount bounds the changes that wait for a round or a check.
	maxQueuedBatchCount = 4096
	// After maxRevokedIDCount revocations of IDs, all subscriptions are authorized again.
	maxRevokedIDCount = 4096
)

// Node is a part of *node.Node, which documents the method.
type Node interface {
	Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error)
}

// Tracker knows the last change of every key and prefix that has a subscription. It is safe for concurrent use.
type Tracker struct {
	node         Node
	requestRound func()

	// queueMutex is never held for long, so the node's goroutine may take it.
	queueMutex     sync.Mutex
	queue          []node.Changes
	queuedSequence uint64

	mutex      sync.Mutex
	topics     map[string]*topic
	namespaces map[string]*namespace
	// topics reflects every block after skippedSequence through sequence.
	skippedSequence, sequence uint64
	// globalAccessSequence is the last block that may have changed the access to all namespaces, and
	// anyAccessSequence that to at least one.
	globalAccessSequence, anyAccessSequence uint64
	// revocationSequences has the IDs that were revoked after globalAccessSequence, the last at lastRevocationSequence.
	revocationSequences    map[string]uint64
	lastRevocationSequence uint64

	waitingSubscribers []*Subscriber
	// delayedCount is how many subscribers the last round has left to wait for their pacers.
	delayedCount int
}

// NewTracker takes a function that has the driver call RunRound soon, and does not block.
func NewTracker(source Node, requestRound func()) *Tracker {
	return &Tracker{
		node: source, requestRound: requestRound, topics: map[string]*topic{}, namespaces: map[string]*namespace{},
		revocationSequences: map[string]uint64{},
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
		t.anyAccessSequence = max(t.anyAccessSequence, t.skippedSequence)
		for _, name := range changes.AccessScopes {
			t.markAccessChange(name)
		}
		for index := 0; index < len(changes.Keys) && len(t.topics) > 0; index++ {
			t.markChange(changes.Keys[index])
		}
	}
}

// markAccessChange takes an entry of node.Changes.AccessScopes.
func (t *Tracker) markAccessChange(name string) {
	t.anyAccessSequence = t.sequence
	switch isID := state.IsRevokedID(name); {
	case isID && len(t.revocationSequences) < maxRevokedIDCount:
		t.revocationSequences[name], t.lastRevocationSequence = t.sequence, t.sequence
	case isID || name == state.AllNamespaces:
		t.globalAccessSequence = t.sequence
		clear(t.revocationSequences)
	case t.namespaces[name] != nil:
		t.namespaces[name].accessSequence = t.sequence
	}
}

// markChange makes the subscriptions to the key and to each of its prefixes pending.
func (t *Tracker) markChange(change state.ChangedKey) {
	for index := range len(change.Key) {
		if change.Key[index] != '/' && index < len(change.Key)-1 {
			continue
		}
		if changed := t.topics[change.Key[:index+1]]; changed != nil {
			changed.sequence = max(changed.sequence, change.Sequence)
			for len(changed.idle) > 0 {
				t.markPending(changed.idle[len(changed.idle)-1])
			}
		}
	}
}

// markPending requires t.mutex.
func (t *Tracker) markPending(entry *subscription) {
	owner := entry.subscriber
	entry.moveTo(&owner.pending)
	if owner.summary.isValid = false; !owner.isWaiting {
		owner.isSpread = entry.topic.subscriptionCount > maxRoundSubscriberCount
		owner.isWaiting, t.waitingSubscribers = true, append(t.waitingSubscribers, owner)
	}
}

// CountTopics returns the number of keys and prefixes that have a subscription.
func (t *Tracker) CountTopics() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.topics)
}
