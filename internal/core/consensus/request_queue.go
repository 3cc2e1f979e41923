package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/base/generational"
	"github.com/rivenmoor/heptad/internal/core/pacemaker"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// sourceKind says who is charged for a request. There is one source of each kind per member.
type sourceKind int

const (
	companyWrites sourceKind = iota
	// companyRevocations holds an operator's writes that only withdraw access, so that no flood precedes them.
	companyRevocations
	forwardedWrites
	companyCommands
	replicaCommands
	forwardedCommands
	sourceKindCount
)

const (
	writeQueueCost   = 32 << 20
	commandQueueCost = 512 << 10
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

// requestQueue holds the requests that are not committed yet. It serves its sources in equal shares of
// cost, and each source serves its identities in the same way (V5).
type requestQueue struct {
	entries map[wire.Digest]*queueEntry
	sources []*queueSource
	// cost covers every entry, proposed or not. largeRequestBytes covers those above smallMessageBytes.
	cost, largeRequestBytes int
	// writes and commands are served in separate blocks (M1).
	writes, commands sourceGroup
	wasCommandBatch  bool
	commandBatchTime time.Time
	arrivalCount     uint64
	// committed holds the sequence numbers of recently committed requests.
	committed generational.Map[wire.Digest, uint64]
}

type queueEntry struct {
	request *operation.Request
	cost    int
	isLight bool
	// gatewayCompany delivered the request first, through its gateway or as a forward (O10).
	gatewayCompany       int
	hasCanonicalEncoding bool
	// owner and identity are charged for the entry. owner is nil if the entry was only forwarded.
	owner    *queueSource
	identity string
	// slots lists where the entry waits: with its owner, and with each backup that forwarded it, so that
	// none of them can delay it for the others. It is empty once the entry is proposed.
	slots []*queueSlot

	arrivalIndex uint64
	arrivalTime  time.Time
	// arrivalQueueCost is the cost of the queue after the entry was added.
	arrivalQueueCost        int
	waitStart, forwardStart pacemaker.Ticks
	// sendTime is zero unless the entry was forwarded in this view.
	sendTime time.Time
	// isBodyOffered reports that the latest forward held only the digest.
	isBodyOffered bool
	// hasSentBody and wasInProposal each report one extension of forwardStart.
	hasSentBody, wasInProposal bool
	// wasBodyRequested reports that a primary has lacked the request.
	wasBodyRequested bool
}

func (e *queueEntry) isWaiting() bool { return len(e.slots) > 0 }

// getLargeBytes returns the size of a request whose transfer can take longer than a round trip, or 0.
func (e *queueEntry) getLargeBytes() int {
	if byteCount := len(e.request.Encoded); byteCount > smallMessageBytes {
		return byteCount
	}
	return 0
}

func newRequestQueue() *requestQueue {
	return &requestQueue{entries: map[wire.Digest]*queueEntry{}}
}

// addSources extends the queue to memberCount members.
func (q *requestQueue) addSources(memberCount int) {
	for len(q.sources) < memberCount*int(sourceKindCount) {
		source := &queueSource{group: &q.commands, capacity: commandQueueCost, flows: map[string]flow{}}
		switch sourceKind(len(q.sources)) % sourceKindCount {
		case companyWrites, companyRevocations, forwardedWrites:
			source.group, source.capacity = &q.writes, writeQueueCost
		case companyCommands, replicaCommands:
			source.limiter = rate.NewLimiter(commandsPerSecond, commandBurst)
		}
		source.group.sources = append(source.group.sources, source)
		q.sources = append(q.sources, source)
	}
}

func (q *requestQueue) getSource(kind sourceKind, member int) *queueSource {
	return q.sources[member*int(sourceKindCount)+int(kind)]
}

// getCommittedSequence returns 0 for a request that was not committed recently.
func (q *requestQueue) getCommittedSequence(digest wire.Digest) uint64 {
	sequence, _ := q.committed.GetValue(digest)
	return sequence
}

// admit reports whether the queue holds the request now, or has recently seen its commit.
func (q *requestQueue) admit(source *queueSource, identity string, gatewayCompany int, request *operation.Request, now time.Time, ticks pacemaker.Ticks) bool {
	if q.entries[request.Digest] != nil || q.getCommittedSequence(request.Digest) != 0 {
		return true
	}
	entry := &queueEntry{request: request, cost: request.ComputeCost(), owner: source, identity: identity, gatewayCompany: gatewayCompany, arrivalTime: now, waitStart: ticks}
	if !source.reserveRoom(entry, now) {
		return false
	}
	q.add(entry)
	source.startWaiting(entry)
	return true
}

// isMissing reports whether a forwarded request needs a new entry. It needs none if the sender has yet to see its
// commit. If the sender has passed that commit and still times the request, it is ordered again, as a no-op (W2).
func (q *requestQueue) isMissing(digest wire.Digest, senderSequence uint64) bool {
	return q.entries[digest] == nil && q.getCommittedSequence(digest) <= senderSequence
}

// addForwarded makes request wait among the forwards of member.
func (q *requestQueue) addForwarded(member int, request *operation.Request, senderSequence uint64, now time.Time) {
	source := q.getSource(forwardedWrites, member)
	if request.IsMembershipCommand() {
		source = q.getSource(forwardedCommands, member)
	}
	entry, isMissing := q.entries[request.Digest], q.isMissing(request.Digest, senderSequence)
	isOfSource := func(slot *queueSlot) bool { return slot.source == source }
	if isMissing {
		entry = &queueEntry{request: request, cost: request.ComputeCost(), gatewayCompany: member}
		entry.isLight = entry.cost <= maxLightCost
	} else if entry == nil || !entry.isWaiting() || slices.ContainsFunc(entry.slots, isOfSource) {
		return
	}
	if !source.hasRoomForForward(entry.cost) {
		return
	}
	if isMissing {
		q.add(entry)
	}
	source.startWaiting(entry).forwardTime = now
}

// hasForwardBefore reports whether a write that a backup forwarded before cutoffTime is still waiting.
func (q *requestQueue) hasForwardBefore(cutoffTime time.Time) bool {
	for member := range len(q.sources) / int(sourceKindCount) {
		if slots := q.getSource(forwardedWrites, member).slots; len(slots) > 0 && slots[0].forwardTime.Before(cutoffTime) {
			return true
		}
	}
	return false
}

func (q *requestQueue) add(entry *queueEntry) {
	q.arrivalCount++
	entry.arrivalIndex, q.entries[entry.request.Digest] = q.arrivalCount, entry
	q.cost += entry.cost
	q.largeRequestBytes += entry.getLargeBytes()
	entry.arrivalQueueCost, entry.hasCanonicalEncoding = q.cost, entry.request.HasCanonicalEncoding()
}

func (q *requestQueue) remove(entry *queueEntry) {
	entry.stopWaiting()
	if entry.owner != nil {
		entry.owner.releaseRoom(entry)
	}
	q.cost -= entry.cost
	q.largeRequestBytes -= entry.getLargeBytes()
	delete(q.entries, entry.request.Digest)
}

func (q *requestQueue) removeOwnedBy(source *queueSource) {
	if source.ownedCost == 0 {
		return
	}
	for _, entry := range q.listEntries() {
		if entry.owner == source {
			q.remove(entry)
		}
	}
}

// listEntries returns the entries in order of arrival.
func (q *requestQueue) listEntries() []*queueEntry {
	return slices.SortedFunc(maps.Values(q.entries), func(first, second *queueEntry) int {
		return cmp.Compare(first.arrivalIndex, second.arrivalIndex)
	})
}

// hasWaitingRequests ignores the requests for which shares has no room.
func (q *requestQueue) hasWaitingRequests(shares *pipelineShares) bool {
	return q.commands.waitingCost > 0 || q.writes.findNextSlot(shares) != nil
}

// hasFullBatch judges the room of each source by its last entry, which is bulk if it holds a flood.
func (q *requestQueue) hasFullBatch(shares *pipelineShares) bool {
	cost := 0
	for _, source := range q.writes.sources {
		if len(source.slots) > 0 {
			cost += min(source.waitingCost, shares.getRoom(source.slots[len(source.slots)-1].entry))
		}
	}
	return cost >= operation.FullBlockCost
}

// takeBatch returns the requests of the next block. Commands go first, but while writes wait, never
// twice in a row or within commandBatchInterval.
func (q *requestQueue) takeBatch(now time.Time, shares *pipelineShares) []*operation.Request {
	isCommandTurn := !q.wasCommandBatch && now.Sub(q.commandBatchTime) >= commandBatchInterval
	q.wasCommandBatch = q.commands.waitingCost > 0 && (isCommandTurn || q.writes.findNextSlot(shares) == nil)
	group := &q.writes
	if q.wasCommandBatch {
		group, q.commandBatchTime = &q.commands, now
	}
	var requests []*operation.Request
	for cost := 0; cost < operation.FullBlockCost; {
		slot := group.findNextSlot(shares)
		if slot == nil {
			break
		}
		group.takeSlot(slot)
		shares.chargeEntry(slot.entry, now)
		requests, cost = append(requests, slot.entry.request), cost+slot.entry.cost
	}
	return requests
}

func (q *requestQueue) markProposed(block *operation.Block) {
	for _, request := range block.Requests {
		if entry := q.entries[request.Digest]; entry != nil {
			entry.stopWaiting()
		}
	}
}

func (q *requestQueue) removeCommitted(block *operation.Block) {
	if q.committed.CountCurrentEntries() >= committedDigestCount {
		q.committed.RotateGenerations()
	}
	for _, request := range block.Requests {
		q.committed.SetValue(request.Digest, block.Sequence)
		if entry := q.entries[request.Digest]; entry != nil {
			q.remove(entry)
		}
	}
}

// removeExpired removes the requests at the front of each source whose deadlines have all passed. It keeps
// those that a backup forwarded, because the sender's clock decides when it stops timing them.
func (q *requestQueue) removeExpired(clock *Clock) {
	hasTimeLeft := func(write operation.Write) bool { return write.Body.DeadlineNs >= clock.GetWallTime().UnixNano() }
	for _, source := range q.sources {
		for len(source.slots) > 0 {
			entry := source.slots[0].entry
			if entry.owner == nil || len(entry.slots) > 1 || clock.Now.Sub(entry.arrivalTime) < minQueueTime || slices.ContainsFunc(entry.request.Writes, hasTimeLeft) {
				break
			}
			q.remove(entry)
		}
	}
}

// requeueAll makes the proposed requests wait again, in order of arrival, because a new epoch or view
// voids the uncommitted proposals. A new view also drops what was forwarded to the previous primary.
func (q *requestQueue) requeueAll(isNewView bool) {
	entries := q.listEntries()
	for _, entry := range entries {
		if entry.isWaiting() && !isNewView {
			continue
		}
		if entry.sendTime = (time.Time{}); entry.owner == nil {
			q.remove(entry)
		} else {
			entry.stopWaiting()
		}
	}
	for _, entry := range entries {
		if entry.owner != nil && !entry.isWaiting() {
			entry.owner.startWaiting(entry)
		}
	}
}
