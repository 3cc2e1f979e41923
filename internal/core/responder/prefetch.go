package responder

import (
	"bytes"
	"cmp"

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
// Each stage queues one miss for all rows, because a lock between two loads would keep them from overlapping.
func (l *Loop) prefetchRows(first *request) {
	if first == nil || first.isPrefetched || first.next == nil || l.now.Sub(first.queuedTime) >= MaxRowWait {
		return
	}
	var queue cpucache.Queue
	var memory [prefetchCount]prefetchedRow
	rows, channels := memory[:0], &l.server.channels
	for r, readCount := first, 0; r != nil && readCount < prefetchCount; r = r.next {
		r.isPrefetched, readCount = true, readCount+max(1, cmp.Or(len(r.row.Selection), r.readCount))
		hasChannel := r.channel != nil || r.getCredential() != nil
		if hasChannel && r.readCount > 0 && !r.isBulk() {
			rows = append(rows, prefetchedRow{request: r, channel: r.channel})
			r.queueOwnMemory(&queue)
		}
	}
	queue.Prefetch()
	for _, row := range rows {
		if row.channel == nil {
			cpucache.AddValue(&queue, channels.guessChannel(row.request.getCredential().GetChannelID()))
		}
	}
	queue.Prefetch()
	for index := range rows {
		row := &rows[index]
		if row.channel == nil {
			row.channel = channels.findChannel(row.request.getCredential().GetChannelID())
		}
		if row.channel != nil {
			row.channel.queueSessions(&queue)
		}
	}
	queue.Prefetch()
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

// queueOwnMemory covers what r refers to directly. A request that has been held finds none of it in the cache.
func (r *request) queueOwnMemory(queue *cpucache.Queue) {
	cpucache.AddValue(queue, r.link.peekRecord(r.row.Id))
	if r.channel == nil {
		cpucache.AddValue(queue, r.getServer().channels.getRecentSlot(r.getCredential().GetChannelID()))
		return
	}
	cpucache.AddValue(queue, r.channel)
	cpucache.AddValue(queue, r.quota)
	cpucache.AddSlice(queue, r.buffer[:min(len(r.buffer), reusedBufferBytes)])
	cpucache.AddSlice(queue, r.statements[:cap(r.statements)])
	cpucache.AddSlice(queue, r.updates.pending)
	cpucache.AddSlice(queue, r.updates.selection)
}

func (c *Channel) queueSessions(queue *cpucache.Queue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.sessions) <= maxPrefetchedSessionCount {
		cpucache.AddSlice(queue, c.sessions)
	}
}

// appendPlannedReads changes nothing in the channel, because the tag of r is not verified yet. It omits the
// reads that a later round or an update does not select.
func (c *Channel) appendPlannedReads(planned []evaluation.PlannedRead, r *request) []evaluation.PlannedRead {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rest, selection := r.content.Reads, r.row.Selection
	for readIndex := 0; len(rest) > 0 && len(planned) < prefetchCount; readIndex++ {
		encoded, size := protowire.ConsumeBytes(rest)
		if rest = rest[size:]; len(selection) > 0 && bytes.IndexByte(selection, byte(readIndex)) < 0 {
			continue
		}
		session, query := wire.PeekRead(encoded)
		if index, isOpen := c.sessions.findIndex(session); isOpen {
			planned = append(planned, evaluation.PlannedRead{
				Reader: c.sessions[index].reader, EncodedQuery: query, IncludesResult: r.row.IncludesResults,
			})
		}
	}
	return planned
}
