package state

import (
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/base/cpucache"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxPrefetchedPrincipalCount covers an ID and the prefixes of it whose length some principal of the scope has.
const maxPrefetchedPrincipalCount = 3

// PlannedRead is a read that will be evaluated soon.
type PlannedRead struct {
	// Reader may be nil, and EncodedQuery may be any bytes.
	Reader         *Reader
	EncodedQuery   []byte
	IncludesResult bool
}

// prefetchedRead holds what the earlier stages of a prefetch have found. A stage leaves the rest empty if it finds
// nothing, and no stage checks that an entry is the right one or still valid.
type prefetchedRead struct {
	*PlannedRead
	// name is a key or a scope.
	name      string
	isGet     bool
	scopeSlot *atomic.Pointer[mapEntry[string, cachedScope]]
	scope     *mapEntry[string, cachedScope]
	// principals holds the first slots to probe in the scope's table. A tag of 0 ends it.
	principals [maxPrefetchedPrincipalCount]struct {
		index int
		tag   uint32
	}
}

// PrefetchReads loads what the evaluations of reads will need into the processor's cache. A get at the size of a fleet
// is a chain of about ten cache misses. Each stage below starts one link for all reads of a group, so that the misses
// of different reads overlap. No answer depends on it.
func (m *Machine) PrefetchReads(batch *ReadBatch, reads []PlannedRead) {
	if batch.acquireState(m, m.GetExecutedSequence()) != nil {
		return // The evaluations report it.
	}
	state := batch.state
	var queue cpucache.Queue
	var memory [mvcc.MaxPrefetchCount]prefetchedRead
	for planned := range slices.Chunk(reads, len(memory)) {
		group := memory[:0]
		for index := range planned {
			if read := &planned[index]; read.Reader != nil {
				group = append(group, prefetchedRead{PlannedRead: read})
				group[len(group)-1].queueSlots(&queue, state.latest, &m.scopeWrites)
			}
		}
		queue.Prefetch()
		for index := range group {
			group[index].queueEntries(&queue)
		}
		queue.Prefetch()
		for index := range group {
			group[index].queueAccess(&queue)
		}
		queue.Prefetch()
		for index := range group {
			group[index].queuePrincipalSlots(&queue)
			group[index].queueKeyRecord(state, &batch.prefetcher)
		}
		queue.Prefetch()
		for index := range group {
			group[index].queuePrincipals(&queue)
		}
		queue.Prefetch()
		state.view.PrefetchIndex(&batch.prefetcher)
	}
}

func (r *prefetchedRead) queueSlots(queue *cpucache.Queue, latest *publishedState, writes *scopeWrites) {
	cpucache.AddValue(queue, r.Reader)
	r.name, r.isGet = wire.PeekQueryName(r.EncodedQuery)
	if r.isGet {
		cpucache.AddValue(queue, latest.digests.getSlot(r.name))
	}
	if namespace := operation.SplitPath(r.name).Namespace; namespace != "" {
		r.scopeSlot = latest.cache.scopes.findFirstSlot(namespace)
		cpucache.AddValue(queue, r.scopeSlot)
		cpucache.AddValue(queue, writes.getSlot(namespace))
	}
}

func (r *prefetchedRead) queueEntries(queue *cpucache.Queue) {
	if r.scopeSlot != nil {
		r.scope = r.scopeSlot.Load()
		cpucache.AddValue(queue, r.scope)
	}
}

func (r *prefetchedRead) queueAccess(queue *cpucache.Queue) {
	if r.scope != nil && r.scope.value.access == nil {
		r.scope = nil
	}
	if r.scope != nil {
		queue.AddString(r.scope.key)
		cpucache.AddValue(queue, r.scope.value.access)
	}
}

func (r *prefetchedRead) queuePrincipalSlots(queue *cpucache.Queue) {
	if r.scope == nil {
		return
	}
	access, count := r.scope.value.access, 0
	cpucache.AddValue(queue, access.record)
	for principal := range iterateCoveringPrincipals(r.Reader.Identity.ID) {
		if table := &access.principals; table.mayContain(len(principal)) && count < len(r.principals) {
			probe := &r.principals[count]
			probe.index, probe.tag = table.locatePrincipal(principal)
			cpucache.AddValue(queue, &table.slots[probe.index])
			cpucache.AddValue(queue, &table.slots[min(probe.index+1, len(table.slots)-1)])
			count++
		}
	}
}

func (r *prefetchedRead) queuePrincipals(queue *cpucache.Queue) {
	if r.scope == nil {
		return
	}
	access := r.scope.value.access
	if !r.isGet {
		cpucache.AddValue(queue, access.record.DataKeyStatus)
	}
	for _, probe := range r.principals {
		if table := &access.principals; probe.tag != 0 {
			queue.AddString(table.slots[table.findTag(probe.index, probe.tag)].principal)
		}
	}
}

// queueKeyRecord selects a get that the digest cache cannot answer.
func (r *prefetchedRead) queueKeyRecord(state *stateView, prefetcher *mvcc.Prefetcher) {
	if r.isGet && (r.IncludesResult || !state.latest.digests.mayHaveDigest(r.name)) {
		prefetcher.AddKey(tableKey, state.scratch.buildKey(tableKey, r.name)[1:])
	}
}
