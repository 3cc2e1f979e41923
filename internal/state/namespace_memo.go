package state

// These constants are part of the replicated rules.
const (
	// Decoding a namespace of less work costs little more than the operation that needs it.
	minMemoizedWork = 16
	// freeDecodingWork applies to each company in each block, and to each query. Whether a replica really decodes a namespace depends
	// on its cache, so this is far more than ordinary use needs.
	freeDecodingWork = 30_000
)

// namespaceMemo holds the large namespaces that a block or a query has used. Any company can empty the access cache or
// exceed its size, so only this memo bounds how often it decodes them.
type namespaceMemo struct {
	// entries has a nil access for a namespace that was saved since. The work of saving covers one more decoding.
	entries map[string]memoizedNamespace
	// workCount counts each namespace once, whatever the access cache holds.
	workCount int64
}

type memoizedNamespace struct {
	access *namespaceAccess
	// cache identifies the state of the companies' records that access reflects.
	cache *accessCache
}

// loadNamespaceAccess returns a shared value, or nil.
func (r *recordReader) loadNamespaceAccess(name string) *namespaceAccess {
	memo := r.namespaces
	if memo == nil {
		return r.removeExpiredGrants(r.loadCachedNamespace(name))
	}
	entry, isCounted := memo.entries[name]
	switch {
	case entry.access == nil:
		entry.access = r.removeExpiredGrants(r.loadCachedNamespace(name))
	case entry.cache != r.cache:
		entry.access = r.applyInvalidations(*entry.access)
	default:
		return entry.access
	}
	if entry.access == nil || entry.access.decodingWork < minMemoizedWork {
		return entry.access
	}
	if !isCounted {
		memo.workCount += entry.access.decodingWork
	}
	if memo.entries == nil {
		memo.entries = map[string]memoizedNamespace{}
	}
	memo.entries[name] = memoizedNamespace{access: entry.access, cache: r.cache}
	return entry.access
}

// reset keeps a small map, which spares the next query an allocation.
func (m *namespaceMemo) reset() {
	if m.workCount = 0; len(m.entries) > 1 {
		m.entries = nil
	} else if len(m.entries) == 1 {
		clear(m.entries)
	}
}

// invalidateEntry follows each write of a namespace's record, and the rollback of one.
func (m *namespaceMemo) invalidateEntry(name string) {
	if _, isPresent := m.entries[name]; isPresent {
		m.entries[name] = memoizedNamespace{}
	}
}

// getNamespaceWork returns what decoding the query's large namespaces takes without the access cache.
func (q *queryEvaluator) getNamespaceWork() int64 {
	if q.later == nil {
		return q.namespaces.workCount
	}
	return max(q.namespaces.workCount, q.later.namespaces.workCount)
}

// hasTooManyNamespaces ends a query that may name a large namespace in each of its entries.
func (q *queryEvaluator) hasTooManyNamespaces() bool {
	if q.getNamespaceWork() <= freeDecodingWork {
		return false
	}
	q.observeChange(q.view.Sequence) // Any block can change their sizes.
	return true
}
