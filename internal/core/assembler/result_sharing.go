package assembler

import (
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// sharing is how a request uses the results of others (Q4). It never uses their statements.
type sharing struct {
	// sharesResults reports a small request of gets for a full quorum, whose reads have their query digests.
	sharesResults bool
	// isSourceDeferred reports that the source has not been asked for results yet.
	isSourceDeferred bool
	// isWaitingForFetch is the outcome of the last call of supplyResults.
	isWaitingForFetch bool
	// waiters are the IDs of the requests that wait for this one's fetch.
	waiters []uint32
}

// fetch is a read of an open request whose result was asked for.
type fetch struct {
	request *request
	index   int
	// deadline is when a later round is overdue. It is zero for a first round, for which no other request waits, because
	// its host can have the member hold it.
	deadline instant
}

func (f fetch) isInTransit(now instant) bool { return now < f.deadline && f.request.owing != 0 }

// selectSharingSource returns the nearest of candidates if the request can share results, and otherwise -1. It defers
// that source if every read has a cached result or a fetch.
func (r *request) selectSharingSource(candidates quorum.MemberSet) int {
	g := r.gateway
	if r.sharesResults = r.computeQueryDigests(); !r.sharesResults {
		return -1
	}
	// A stale result costs a second round trip to the source, which must end no later than the quorum.
	ranking := g.getRanking()
	source := ranking.findNearest(candidates)
	if source < 0 || 2*g.links[source].health.roundTrip > ranking.quorumRoundTrip+lateMargin {
		return -1
	}
	r.isSourceDeferred = true
	for index := range r.tally.reads {
		query := r.tally.reads[index].query
		if g.results.findResult(query) != nil || g.fetches[query].request != nil {
			continue
		}
		r.isSourceDeferred = false
		if r.class == classWaiting { // Other watches are about to read the same value.
			g.fetches[query] = fetch{request: r, index: index}
		}
	}
	if !r.isSourceDeferred && r.class != classWaiting {
		return -1
	}
	return source
}

// computeQueryDigests returns false unless the request is one that shares results.
func (r *request) computeQueryDigests() bool {
	g := r.gateway
	isSmall := r.class == wire.RequestClass_REQUEST_CLASS_READ || r.class == classWaiting
	hasFullQuorum := r.quorumSize >= g.config.GetMembers().GetQuorumSize()
	if r.kind != readRequest || !isSmall || !hasFullQuorum || r.wantsAllResults {
		return false
	}
	content := &g.scratch.content
	if _, err := exchange.DecodeContent(r.content, content); err != nil {
		return false
	}
	reads := content.Reads
	for index := range r.tally.reads {
		read, size := protowire.ConsumeBytes(reads) // DecodeContent has checked the lengths.
		query := exchange.FindGetQuery(read)
		if query == nil {
			return false
		}
		r.tally.reads[index].query, reads = sha256.Sum256(query), reads[size:]
	}
	return true
}

// supplyResults gives the open reads the cached and fetched results that match their statements. If a statement of the
// deferred source still lacks one, it waits for another request's fetch, or asks the source.
func (r *request) supplyResults() {
	var unmatched *group
	canWait := true
	r.isWaitingForFetch = false
	for index := range r.tally.iterateOpenReads() {
		r.matchSharedResults(index)
		if found := r.findUnmatchedStatement(index); found != nil {
			unmatched, canWait = found, canWait && r.waitForFetch(index)
		}
	}
	if unmatched != nil && !canWait && r.getAskable().Has(r.source) && !r.host.isClosed() {
		r.startFetch(r.tally.getVote(unmatched, r.source).sequence)
	}
}

// waitForFetch reports that a read waits for another request's fetch. It waits for only one, so a series of denied
// readers cannot prolong that.
func (r *request) waitForFetch(index int) bool {
	g, read := r.gateway, &r.tally.reads[index]
	other := g.fetches[read.query]
	if !other.isInTransit(g.now) {
		return false
	}
	if read.awaitedID == 0 {
		read.awaitedID, other.request.waiters = other.request.id, append(other.request.waiters, r.id)
	}
	if read.awaitedID != other.request.id {
		return false
	}
	r.isWaitingForFetch = true
	g.requests.wakeAt(r, other.deadline)
	return true
}

// startFetch asks the deferred source for the results that its statements lack, as of sequence.
func (r *request) startFetch(sequence uint64) {
	g := r.gateway
	r.askAgain(r.source, sequence, true, func(index int) bool { return r.findUnmatchedStatement(index) != nil })
	for _, index := range g.scratch.selection {
		if query := r.tally.reads[index].query; !g.fetches[query].isInTransit(g.now) {
			g.fetches[query] = fetch{request: r, index: int(index), deadline: r.members[r.source].resultDeadline}
		}
	}
	r.isSourceDeferred = false
	r.triedSources.Add(r.source) // Until it answers.
}

// findUnmatchedStatement returns a group without a result in which the deferred source has stated a read, or nil.
func (r *request) findUnmatchedStatement(index int) *group {
	if !r.isSourceDeferred {
		return nil
	}
	found := r.tally.findGroup(index, func(g *group) bool { return g.members.Has(r.source) })
	if found == 0 || r.tally.getGroup(found).epoch != nil {
		return nil
	}
	return r.tally.getGroup(found)
}

// matchSharedResults tries the cached result of a read, and those that its fetch has received.
func (r *request) matchSharedResults(index int) {
	g, query := r.gateway, r.tally.reads[index].query
	if r.tally.findGroup(index, func(g *group) bool { return g.epoch == nil }) == 0 {
		return
	}
	if cached := g.results.findResult(query); cached != nil {
		for _, lastChange := range cached.lastChanges {
			r.matchResult(index, resultHeader{cached.epoch, lastChange, cached.digest}, cached.encoded)
		}
	}
	if other := g.fetches[query]; other.request != nil && other.request != r {
		t := &other.request.tally
		for next := t.reads[other.index].firstGroup; next != 0; next = t.getGroup(next).next {
			if fetched := t.getGroup(next); fetched.epoch != nil {
				r.matchResult(index, fetched.resultHeader, t.getBytes(fetched.result))
			}
		}
	}
}

// matchResult gives a result to the group that states it, if there is one.
func (r *request) matchResult(index int, header resultHeader, encoded []byte) {
	fingerprint := r.computeFingerprint(index, header)
	found := r.tally.findGroup(index, func(g *group) bool { return g.epoch == nil && g.fingerprint == fingerprint })
	if found == 0 {
		return
	}
	group := r.tally.getGroup(found)
	r.delivering |= group.members
	r.gateway.statistics.SharedResultCount++
	r.retainResult(group, index, header, encoded)
}

// isAwaitingDeferredSource reports that the source's statement or another request's fetch is not overdue.
func (r *request) isAwaitingDeferredSource() bool {
	if !r.isSourceDeferred {
		return false
	}
	return r.isWaitingForFetch || (r.pending.Has(r.source) && !r.isPast(r.quorumTime+lateMargin))
}

// serveWaiters passes the results that have arrived to the requests that wait for them, and advances those in this
// turn.
func (r *request) serveWaiters() {
	for _, id := range r.waiters {
		if waiter := r.gateway.requests.findRequest(id); waiter != nil && waiter.state == open {
			for index := range waiter.tally.iterateOpenReads() {
				waiter.matchSharedResults(index)
			}
			waiter.markChanged()
		}
	}
}

// endFetches must precede the release of the request's results.
func (r *request) endFetches() {
	if !r.sharesResults {
		return
	}
	for index := range r.tally.reads {
		if query := r.tally.reads[index].query; r.gateway.fetches[query].request == r {
			delete(r.gateway.fetches, query)
		}
	}
	r.serveWaiters()
	r.waiters = nil
}
