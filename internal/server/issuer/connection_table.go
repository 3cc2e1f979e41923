package issuer

import (
	"container/list"
	"context"
	"sync"
)

const (
	// Each host keeps one connection. reservedFileCount descriptors remain for the store, the cluster and monitoring.
	maxConnectionCount = 1 << 15
	reservedFileCount  = 2048
	// maxReservedConnectionCount covers a replica's concurrent calls and their repetitions.
	maxReservedConnectionCount = 16
)

// connectionClass says how far a connection has come. Eviction prefers the lower classes.
type connectionClass int

const (
	classWaiting       connectionClass = iota // The issuer has computed nothing for it.
	classAnonymous                            // Its handshake was admitted.
	classAuthenticated                        // A call has proved an identity.
	classReserved                             // It has redeemed a ticket of the replica.
	connectionClassCount
)

// connectionTable bounds the open connections. When it is full, a new connection evicts another: refusing instead
// would let idle connections lock out the replica. Callers repeat an interrupted call.
type connectionTable struct {
	// capacity does not include classReserved.
	capacity int

	mutex sync.Mutex
	// classes holds *connectionEntry, least recently used first.
	classes [connectionClassCount]list.List
}

type connectionEntry struct {
	cancel  context.CancelFunc
	owner   *list.List // Nil once the entry is removed.
	element *list.Element
}

func (e *connectionEntry) moveTo(owner *list.List) {
	if e.owner != nil {
		e.owner.Remove(e.element)
	}
	e.owner = owner
	if owner != nil {
		e.element = owner.PushBack(e)
	}
}

func evictOldest(entries *list.List) {
	evicted := entries.Front().Value.(*connectionEntry)
	evicted.moveTo(nil)
	evicted.cancel()
}

func (t *connectionTable) countUnreserved() int {
	return t.classes[classWaiting].Len() + t.classes[classAnonymous].Len() + t.classes[classAuthenticated].Len()
}

// addEntry evicts from the lowest class that holds over a quarter of the capacity. That share gives a new connection
// the time to present a ticket, however many others are established.
func (t *connectionTable) addEntry(cancel context.CancelFunc) *connectionEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for class := classWaiting; t.countUnreserved() >= t.capacity; class++ {
		if t.classes[class].Len() > t.capacity/4 {
			evictOldest(&t.classes[class])
		}
	}
	entry := &connectionEntry{cancel: cancel}
	entry.moveTo(&t.classes[classWaiting])
	return entry
}

// setClass makes entry the most recently used one of class, unless it is removed or reserved.
func (t *connectionTable) setClass(entry *connectionEntry, class connectionClass) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reserved := &t.classes[classReserved]
	if entry.owner != nil && entry.owner != reserved {
		entry.moveTo(&t.classes[class])
	}
	if reserved.Len() > maxReservedConnectionCount {
		evictOldest(reserved)
	}
}

func (t *connectionTable) removeEntry(entry *connectionEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.moveTo(nil)
	entry.cancel()
}

func (t *connectionTable) countEntries() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.countUnreserved() + t.classes[classReserved].Len()
}
