package assembler

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/base/cpucache"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
)

const (
	// prefetchCount bounds the items that are prefetched together.
	prefetchCount = 32
	// maxPrefetchedReadCount bounds the reads and groups of one request. The processor finds further ones by itself.
	maxPrefetchedReadCount = 2
	// answerIDTag starts an encoded wire.AnswerRow.
	answerIDTag = 1<<3 | byte(protowire.VarintType)
)

// prefetchAnswers lets the cache misses of the answers at the start of message overlap: a request was last used a round
// trip ago. It returns the length of the items that it has covered, or of all of message if one is malformed. No
// outcome depends on it.
func (l *link) prefetchAnswers(message []byte) (byteCount int) {
	var memory [prefetchCount]*request
	requests, slots, rest := memory[:0], l.gateway.requests.slots, message
	for itemCount := 0; itemCount < prefetchCount && len(rest) > 0; itemCount++ {
		kind, payload, next, err := exchange.CutItem(rest)
		if err != nil {
			return len(message)
		}
		if rest = next; kind != exchange.KindAnswerRow || len(payload) == 0 || payload[0] != answerIDTag {
			continue
		}
		id, _ := protowire.ConsumeVarint(payload[1:])
		if slot := exchange.GetSlot(uint32(id)); slot < len(slots) {
			requests = append(requests, slots[slot])
		}
	}
	if len(requests) > 1 {
		var queue cpucache.Queue
		for _, r := range requests {
			cpucache.AddValue(&queue, r)
		}
		queue.Prefetch()
		for _, r := range requests {
			r.queueAnswerMemory(&queue, l.member)
		}
		queue.Prefetch()
	}
	return len(message) - len(rest)
}

// queueAnswerMemory covers what a member's answer reads and writes besides the request itself.
func (r *request) queueAnswerMemory(queue *cpucache.Queue, member int) {
	t := &r.tally
	if member < len(r.members) {
		cpucache.AddValue(queue, &r.members[member])
	}
	cpucache.AddSlice(queue, t.reads[:min(len(t.reads), maxPrefetchedReadCount)])
	cpucache.AddSlice(queue, t.groups[:min(max(1, len(t.groups)), cap(t.groups), maxPrefetchedReadCount)])
	cpucache.AddSlice(queue, t.votes[len(t.votes):min(len(t.votes)+1, cap(t.votes))])
	if r.state == open && r.accepting.GetCount()+1 >= r.quorumSize { // A decision is likely to follow.
		cpucache.AddValue(queue, r.host)
		cpucache.AddSlice(queue, t.votes[:min(len(t.votes), maxPrefetchedReadCount*len(r.members))])
		cpucache.AddSlice(queue, t.data[:min(len(t.data), maxReusedBytes)])
	}
}
