package responder

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/base/cpucache"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// prefetchCount bounds the rows and the reads that are prefetched together.
	prefetchCount = 32
	// A search of a table with more than maxPrefetchedSessionCount sessions reads too little of it.
	maxPrefetchedSessionCount = 64
)

// prefetchedRow holds what the earlier stages of a prefetch have found.
type prefetchedRow struct {
	request *request
	channel *Channel
}

// prefetchRows lets the cache misses of the small reads from first on overlap, unless it has covered first already.
// Each stage starts one miss for all rows.
func (l *Loop) prefetchRows(first *request) {
	if first == nil || first.isPrefetched || first.next == nil || l.now.Sub(first.queuedTime) >= MaxRowWait {
		return
	}
	var memory [prefetchCount]prefetchedRow
	rows, channels := memory[:0], &l.server.channels
	for r, readCount := first, 0; r != nil && readCount < prefetchCount; r = r.next {
		r.isPrefetched, readCount = true, readCount+max(1, r.readCount)
		hasChannel := r.channel != nil || r.getCredential() != nil
		if hasChannel && r.readCount > 0 && !r.isBulk() {
			rows = append(rows, prefetchedRow{request: r, channel: r.channel})
			r.prefetchOwnMemory()
		}
	}
	for _, row := range rows {
		if row.channel == nil {
			cpucache.PrefetchValue(channels.guessChannel(row.request.getCredential().GetChannelID()))
		}
	}
	for index := range rows {
		row := &rows[index]
		if row.channel == nil {
			row.channel = channels.findChannel(row.request.getCredential().GetChannelID())
		}
		if row.channel != nil {
			row.channel.prefetchSessions()
		}
	}
	planned := l.plannedReads
	for _, row := range rows {
		if row.channel != nil {
			planned = row.channel.appendPlannedReads(planned, row.request)
		}
	}
	l.evaluator.queries.Prefetch(planned)
	clear(planned)
	l.plannedReads = planned[:0]
}

// prefetchOwnMemory covers what r refers to directly. A request that has been held finds none of it in the cache.
func (r *request) prefetchOwnMemory() {
	cpucache.PrefetchValue(r.link.peekRecord(r.row.Id))
	if r.channel == nil {
		cpucache.PrefetchValue(r.getServer().channels.getRecentSlot(r.getCredential().GetChannelID()))
		return
	}
	cpucache.PrefetchValue(r.channel)
	cpucache.PrefetchValue(r.quota)
	cpucache.PrefetchSlice(r.buffer[:min(len(r.buffer), reusedBufferBytes)])
	cpucache.PrefetchSlice(r.statements[:cap(r.statements)])
	cpucache.PrefetchSlice(r.updates.pending)
	cpucache.PrefetchSlice(r.updates.selection)
}

func (c *Channel) prefetchSessions() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.sessions) <= maxPrefetchedSessionCount {
		cpucache.PrefetchSlice(c.sessions)
	}
}

// appendPlannedReads changes nothing in the channel, because the tag of r is not verified yet.
func (c *Channel) appendPlannedReads(planned []evaluation.PlannedRead, r *request) []evaluation.PlannedRead {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for rest := r.content.Reads; len(rest) > 0 && len(planned) < prefetchCount; {
		encoded, size := protowire.ConsumeBytes(rest)
		session, query := wire.PeekRead(encoded)
		if index, isOpen := c.sessions.findIndex(session); isOpen {
			planned = append(planned, evaluation.PlannedRead{
				Reader: c.sessions[index].reader, EncodedQuery: query, IncludesResult: r.row.IncludesResults,
			})
		}
		rest = rest[size:]
	}
	return planned
}
