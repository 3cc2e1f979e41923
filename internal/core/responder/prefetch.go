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
	// These may be stale, and only their addresses are used.
	sessions sessionTable
	bindings [wire.RetainedBindingCount]*wire.Binding
}

// prefetchRows lets the cache misses of the small reads from first on overlap, unless it has covered first already.
// Each stage starts one miss for all rows. None that misses takes a lock, which would wait for the previous row's miss.
func (l *Loop) prefetchRows(first *request) {
	if first == nil || first.isPrefetched || first.next == nil || l.now.Sub(first.queuedTime) >= MaxRowWait {
		return
	}
	var memory [prefetchCount]prefetchedRow
	rows, channels := memory[:0], &l.server.channels
	for r, readCount := first, 0; r != nil && readCount < prefetchCount; r = r.next {
		r.isPrefetched, readCount = true, readCount+max(1, r.readCount)
		if credential := r.getCredential(); credential != nil && r.readCount > 0 && !r.isBulk() {
			rows = append(rows, prefetchedRow{request: r, channel: channels.guessChannel(credential.GetChannelID())})
		}
	}
	for _, row := range rows {
		cpucache.PrefetchValue(row.channel)
		cpucache.PrefetchValue(row.request.link.peekRecord(row.request.row.Id))
	}
	for index := range rows {
		row := &rows[index]
		if row.channel = channels.findChannel(row.request.getCredential().GetChannelID()); row.channel != nil {
			row.channel.mutex.Lock()
			row.sessions, row.bindings = row.channel.sessions, row.channel.bindings
			row.channel.mutex.Unlock()
		}
	}
	for _, row := range rows {
		for _, binding := range row.bindings {
			cpucache.PrefetchValue(binding)
		}
		if len(row.sessions) <= maxPrefetchedSessionCount {
			cpucache.PrefetchSlice(row.sessions)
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
