package replica

import (
	"sync"

	"github.com/rivenmoor/heptad/internal/core/node"
)

const (
	maxPeerInboxEvents   = 1024
	maxPeerInboxBytes    = 16 << 20
	maxClientInboxEvents = 16 << 10
	maxClientInboxBytes  = 64 << 20

	// A batch takes at most this many events from each source, so none starves another.
	peerEventsPerBatch   = 32
	clientEventsPerBatch = 512
)

type sizedEvent struct {
	event node.Event
	size  int
}

type eventQueue struct {
	events    []sizedEvent
	head      int
	byteCount int
}

func (q *eventQueue) getLength() int { return len(q.events) - q.head }

func (q *eventQueue) isFull(maxEvents, maxBytes int) bool {
	return q.getLength() >= maxEvents || q.byteCount >= maxBytes
}

func (q *eventQueue) push(event node.Event, size int) {
	q.events = append(q.events, sizedEvent{event: event, size: size})
	q.byteCount += size
}

// moveTo appends up to maxCount events to batch.
func (q *eventQueue) moveTo(batch []node.Event, maxCount int) []node.Event {
	for range min(maxCount, q.getLength()) {
		entry := &q.events[q.head]
		batch = append(batch, entry.event)
		q.byteCount -= entry.size
		*entry = sizedEvent{}
		q.head++
	}
	if q.head > q.getLength() {
		length := copy(q.events, q.events[q.head:])
		clear(q.events[q.head:])
		q.events, q.head = q.events[:length], 0
	}
	return batch
}

// peerSource is the right to deliver a member's events. Its newest bound connection holds it.
type peerSource struct {
	member          int
	closeConnection func()
}

// inbox holds the events that wait for the node loop, in one bounded queue per source.
type inbox struct {
	hasEvents wakeup

	mutex        sync.Mutex
	hasPeerSpace sync.Cond
	local        eventQueue // Completions of work that the node started, so the node bounds it.
	peers        []eventQueue
	sources      []*peerSource
	clients      eventQueue
	isClosed     bool
}

func newInbox(memberCount int) *inbox {
	i := &inbox{hasEvents: newWakeup(), peers: make([]eventQueue, memberCount), sources: make([]*peerSource, memberCount)}
	i.hasPeerSpace.L = &i.mutex
	return i
}

func (i *inbox) pushLocal(event node.Event) {
	i.mutex.Lock()
	i.local.push(event, 0)
	i.mutex.Unlock()
	i.hasEvents.signal()
}

// pushRequest reports whether there was space for the request.
func (i *inbox) pushRequest(event node.RequestReceived) bool {
	i.mutex.Lock()
	hasSpace := !i.clients.isFull(maxClientInboxEvents, maxClientInboxBytes)
	if hasSpace {
		i.clients.push(event, len(event.Request.Encoded))
	}
	i.mutex.Unlock()
	i.hasEvents.signal()
	return hasSpace
}

// replaceSource makes source its member's only source, and discards what the previous one queued.
func (i *inbox) replaceSource(source *peerSource, bound node.PeerBound) {
	i.mutex.Lock()
	for len(i.sources) <= source.member {
		i.sources, i.peers = append(i.sources, nil), append(i.peers, eventQueue{})
	}
	previous := i.sources[source.member]
	i.sources[source.member] = source
	i.peers[source.member] = eventQueue{}
	i.peers[source.member].push(bound, 0)
	i.hasPeerSpace.Broadcast()
	i.mutex.Unlock()
	i.hasEvents.signal()
	if previous != nil {
		previous.closeConnection()
	}
}

// removeSource reports the end of a connection, unless a newer one has replaced it.
func (i *inbox) removeSource(source *peerSource) {
	i.mutex.Lock()
	if i.sources[source.member] == source {
		i.sources[source.member] = nil
		i.peers[source.member].push(node.PeerDisconnected{Member: source.member}, 0)
	}
	i.mutex.Unlock()
	i.hasEvents.signal()
}

// pushPeerEvent waits for space, which slows only that member. It returns false once source was
// replaced or the inbox closed.
func (i *inbox) pushPeerEvent(source *peerSource, event node.Event, size int) bool {
	defer i.hasEvents.signal()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for !i.isClosed && i.sources[source.member] == source {
		if queue := &i.peers[source.member]; !queue.isFull(maxPeerInboxEvents, maxPeerInboxBytes) {
			queue.push(event, size)
			return true
		}
		i.hasPeerSpace.Wait()
	}
	return false
}

// takeBatch appends the next events to batch, and signals hasEvents if it leaves any behind.
func (i *inbox) takeBatch(batch []node.Event) []node.Event {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	batch = i.local.moveTo(batch, i.local.getLength())
	remainingCount := 0
	for member := range i.peers {
		batch = i.peers[member].moveTo(batch, peerEventsPerBatch)
		remainingCount += i.peers[member].getLength()
	}
	batch = i.clients.moveTo(batch, clientEventsPerBatch)
	i.hasPeerSpace.Broadcast()
	if remainingCount+i.clients.getLength() > 0 {
		i.hasEvents.signal()
	}
	return batch
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
	i.hasPeerSpace.Broadcast()
}
