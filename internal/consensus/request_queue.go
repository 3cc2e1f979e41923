package consensus

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// sourceKind says who is charged for a request. There is one source of each kind per member.
type sourceKind int

const (
	companyWrites sourceKind = iota
	forwardedWrites
	companyCommands
	replicaCommands
	forwardedCommands
	sourceKindCount
)

const (
	// minRequestCost makes a source's share of a block's request count fair too.
	minRequestCost = wire.FullBlockBytes / wire.MaxBlockRequestCount
	// A company may queue writeQueueCost of writes: 8,192 small ones.
	writeQueueCost   = 8 << 20
	commandQueueCost = 256 << 10
	// MaxCommandBytes bounds a request with a membership command.
	MaxCommandBytes = 40 << 10

	// Every membership block drains the pipeline, so each source's commands are rate-limited whether
	// or not they succeed (M8).
	commandsPerSecond = 20
	commandBurst      = 40
	// A Byzantine backup can forward commands at any rate, so their blocks are spaced too.
	commandBatchInterval = 20 * time.Millisecond

	// minQueueTime lets an attempt that is past its deadline fetch its recorded outcome (W4).
	minQueueTime = 2 * time.Second

	// committedDigestCount is how many committed requests are remembered, at least, so that a copy
	// that arrives late is not queued again.
	committedDigestCount = 1 << 16
)

// requestQueue holds the requests that are not committed yet, bounded per source and served in
// equal shares of bytes (V5).
type requestQueue struct {
	entries map[wire.Digest]*queueEntry
	sources []*queueSource
	// writes and commands are served in separate blocks (M1).
	writes, commands sourceGroup
	wasCommandBatch  bool
	commandBatchTime time.Time
	arrivalCount     uint64
	// The sequence numbers of recently committed requests, in two generations.
	committed, previousCommitted map[wire.Digest]uint64
}

type sourceGroup struct {
	sources     []*queueSource
	waitingCost int
	// virtualTime is the served cost of the source that was served last.
	virtualTime int
}

type queueSource struct {
	group       *sourceGroup
	isForwarded bool
	capacity    int
	limiter     *rate.Limiter
	// cost covers every uncommitted entry that is charged to this source.
	cost       int
	servedCost int
	waiting    list.List
}

type queueEntry struct {
	request *operation.Request
	// owner is charged for the entry. waitingIn lists it until it is proposed.
	owner, waitingIn *queueSource
	element          *list.Element

	arrivalIndex uint64
	arrivalTime  time.Time
	// forwardTime is when the entry was first forwarded in this view, and forwardBlockCount is the
	// primaryMonitor's block count at that time.
	forwardTime, lastSendTime time.Time
	forwardBlockCount         uint64
}

func (e *queueEntry) getCost() int { return max(len(e.request.Encoded), minRequestCost) }

func newRequestQueue() *requestQueue {
	return &requestQueue{entries: map[wire.Digest]*queueEntry{}, committed: map[wire.Digest]uint64{}}
}

// addSources extends the queue to memberCount members.
func (q *requestQueue) addSources(memberCount int) {
	for len(q.sources) < memberCount*int(sourceKindCount) {
		kind := sourceKind(len(q.sources)) % sourceKindCount
		source := &queueSource{group: &q.commands, isForwarded: kind == forwardedWrites || kind == forwardedCommands}
		switch kind {
		case companyWrites, forwardedWrites:
			source.group = &q.writes
		case companyCommands, replicaCommands:
			source.limiter = rate.NewLimiter(commandsPerSecond, commandBurst)
		}
		source.group.sources = append(source.group.sources, source)
		q.sources = append(q.sources, source)
	}
	// A forwarded source holds all that a correct backup forwards, and a window of proposed requests.
	capacities := [sourceKindCount]int{
		companyWrites:     writeQueueCost,
		forwardedWrites:   memberCount*(forwardBytes+wire.MaxRequestBytes) + windowBytes,
		companyCommands:   commandQueueCost,
		replicaCommands:   commandQueueCost,
		forwardedCommands: 2 * memberCount * commandQueueCost,
	}
	for index, source := range q.sources {
		source.capacity = capacities[sourceKind(index)%sourceKindCount]
	}
}

func (q *requestQueue) getSource(kind sourceKind, member int) *queueSource {
	return q.sources[member*int(sourceKindCount)+int(kind)]
}

// getCommittedSequence returns 0 for a request that was not committed recently.
func (q *requestQueue) getCommittedSequence(digest wire.Digest) uint64 {
	return cmp.Or(q.committed[digest], q.previousCommitted[digest])
}

func (q *requestQueue) admit(kind sourceKind, member int, request *operation.Request, now time.Time) bool {
	if q.entries[request.Digest] != nil || q.getCommittedSequence(request.Digest) != 0 {
		return true
	}
	return q.add(q.getSource(kind, member), request, now)
}

// addForwarded skips a request only if the sender has yet to see its commit. If the sender has
// passed that commit and still times the request, it is ordered again, as a no-op (W2).
func (q *requestQueue) addForwarded(member int, request *operation.Request, senderSequence uint64, now time.Time) {
	source := q.getSource(forwardedWrites, member)
	if request.IsMembershipCommand() {
		source = q.getSource(forwardedCommands, member)
	}
	entry := q.entries[request.Digest]
	switch {
	case entry == nil && q.getCommittedSequence(request.Digest) <= senderSequence:
		q.add(source, request, now)
	case entry != nil && entry.waitingIn != nil && !entry.waitingIn.isForwarded && source.waiting.Len() < len(q.sources)*MaxForwardRequestCount:
		entry.stopWaiting()
		entry.startWaiting(source)
	}
}

func (q *requestQueue) add(source *queueSource, request *operation.Request, now time.Time) bool {
	q.arrivalCount++
	entry := &queueEntry{request: request, owner: source, arrivalIndex: q.arrivalCount, arrivalTime: now}
	if source.cost+entry.getCost() > source.capacity || source.limiter != nil && !source.limiter.AllowN(now, 1) {
		return false
	}
	source.cost += entry.getCost()
	q.entries[request.Digest] = entry
	entry.startWaiting(source)
	return true
}

func (e *queueEntry) startWaiting(source *queueSource) {
	// An idle source saves no credit.
	source.servedCost = max(source.servedCost, source.group.virtualTime)
	source.group.waitingCost += e.getCost()
	e.waitingIn, e.element = source, source.waiting.PushBack(e)
}

func (e *queueEntry) stopWaiting() {
	if e.waitingIn != nil {
		e.waitingIn.group.waitingCost -= e.getCost()
		e.waitingIn.waiting.Remove(e.element)
		e.waitingIn, e.element = nil, nil
	}
}

func (q *requestQueue) remove(entry *queueEntry) {
	entry.stopWaiting()
	entry.owner.cost -= entry.getCost()
	delete(q.entries, entry.request.Digest)
}

func (q *requestQueue) hasWaitingRequests() bool {
	return q.writes.waitingCost > 0 || q.commands.waitingCost > 0
}

func (q *requestQueue) hasFullBatch() bool { return q.writes.waitingCost >= wire.FullBlockBytes }

// getWriteCost counts the uncommitted writes, proposed or not.
func (q *requestQueue) getWriteCost() int {
	cost := 0
	for _, source := range q.writes.sources {
		cost += source.cost
	}
	return cost
}

// takeBatch returns the requests of the next block. Commands go first, but while writes wait, never
// twice in a row or within commandBatchInterval.
func (q *requestQueue) takeBatch(now time.Time) []*operation.Request {
	isCommandTurn := !q.wasCommandBatch && now.Sub(q.commandBatchTime) >= commandBatchInterval
	q.wasCommandBatch = q.commands.waitingCost > 0 && (isCommandTurn || q.writes.waitingCost == 0)
	group := &q.writes
	if q.wasCommandBatch {
		group, q.commandBatchTime = &q.commands, now
	}
	var requests []*operation.Request
	for byteCount := 0; group.waitingCost > 0 && byteCount < wire.FullBlockBytes && len(requests) < wire.MaxBlockRequestCount; {
		entry := group.takeNext()
		requests = append(requests, entry.request)
		byteCount += len(entry.request.Encoded)
	}
	return requests
}

func (g *sourceGroup) takeNext() *queueEntry {
	var next *queueSource
	for _, source := range g.sources {
		if source.waiting.Len() > 0 && (next == nil || source.servedCost < next.servedCost) {
			next = source
		}
	}
	entry := next.waiting.Front().Value.(*queueEntry)
	entry.stopWaiting()
	g.virtualTime = next.servedCost
	next.servedCost += entry.getCost()
	return entry
}

func (q *requestQueue) markProposed(block *operation.Block) {
	for _, request := range block.Requests {
		if entry := q.entries[request.Digest]; entry != nil {
			entry.stopWaiting()
		}
	}
}

// findFirstForwardTime returns the earliest time at which a request of block was forwarded, or the
// zero time, and whether any request of block is queued here.
func (q *requestQueue) findFirstForwardTime(block *operation.Block) (first time.Time, hasKnownRequest bool) {
	for _, request := range block.Requests {
		if entry := q.entries[request.Digest]; entry != nil {
			hasKnownRequest = true
			if !entry.forwardTime.IsZero() && (first.IsZero() || entry.forwardTime.Before(first)) {
				first = entry.forwardTime
			}
		}
	}
	return first, hasKnownRequest
}

func (q *requestQueue) removeCommitted(block *operation.Block) {
	if len(q.committed) >= committedDigestCount {
		q.previousCommitted, q.committed = q.committed, map[wire.Digest]uint64{}
	}
	for _, request := range block.Requests {
		q.committed[request.Digest] = block.Sequence
		if entry := q.entries[request.Digest]; entry != nil {
			q.remove(entry)
		}
	}
}

// removeExpired removes the requests at the front of each source whose deadline has passed.
// Forwarded ones stay, because the sender's clock decides when it stops timing them.
func (q *requestQueue) removeExpired(clock *Clock) {
	for _, source := range q.sources {
		for !source.isForwarded && source.waiting.Len() > 0 {
			entry := source.waiting.Front().Value.(*queueEntry)
			if entry.request.Body.DeadlineNs >= clock.GetWallTime().UnixNano() || clock.Now.Sub(entry.arrivalTime) < minQueueTime {
				break
			}
			q.remove(entry)
		}
	}
}

// requeueAll makes every request wait again, in order of arrival, because a new epoch or view voids
// the uncommitted proposals. A new view also restarts the timers and drops what was forwarded.
func (q *requestQueue) requeueAll(isNewView bool) {
	entries := slices.SortedFunc(maps.Values(q.entries), func(first, second *queueEntry) int {
		return cmp.Compare(first.arrivalIndex, second.arrivalIndex)
	})
	for _, entry := range entries {
		if isNewView && entry.owner.isForwarded {
			q.remove(entry)
			continue
		}
		if isNewView {
			entry.forwardTime, entry.lastSendTime = time.Time{}, time.Time{}
		}
		entry.stopWaiting()
		entry.startWaiting(entry.owner)
	}
}
