package state

import (
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// cachedChangeOverheadBytes is charged for each record and window, and for each change in a record.
	cachedChangeOverheadBytes = 64
	// maxChangeWindowBytes is so low that the records of a window cannot exhaust a scanBudget. A page is
	// therefore the same with and without the cache, and replicas agree on it.
	maxChangeWindowBytes = min(maxScannedBytes, 2*cachedChangeOverheadBytes*maxScannedRecordCount) - 1
	// maxChangeCacheBytes is how much may be added to a changeCache before it is emptied.
	maxChangeCacheBytes = 32 << 20
)

// changeCache holds the decoded tail of the change log of each namespace that is watched. Every host
// that watches a key reads the same records, and a record never changes. Only reads fill the cache.
type changeCache struct {
	windows        sync.Map // From namespace to *changeWindow.
	records        sync.Map // From recordName to []wire.PagedChange, for reads that a window does not cover.
	addedByteCount atomic.Int64
}

type recordName struct {
	namespace string
	sequence  uint64
}

type changeWindow struct {
	mutex sync.Mutex
	changeRange
}

// changeRange holds every change of one namespace in the blocks from first to before end.
type changeRange struct {
	first, end uint64
	changes    []wire.PagedChange // Only appended to, so a reader needs no lock for its part.
	byteCount  int
}

func (c *changeCache) getWindow(namespace string) *changeWindow {
	window, isKnown := c.windows.Load(namespace)
	if !isKnown {
		c.chargeBytes(2*cachedChangeOverheadBytes + len(namespace))
		window, _ = c.windows.LoadOrStore(strings.Clone(namespace), &changeWindow{})
	}
	return window.(*changeWindow)
}

func (c *changeCache) chargeBytes(byteCount int) {
	if c.addedByteCount.Add(int64(byteCount)) > maxChangeCacheBytes {
		c.addedByteCount.Store(0)
		c.windows.Clear()
		c.records.Clear()
	}
}

// loadRecordChanges decodes a record once for all watchers of a busy key, whose cursors are too far apart for one window.
func (q *queryEvaluator) loadRecordChanges(namespace string, sequence uint64, value []byte) []wire.PagedChange {
	if cached, isCached := q.changeCache.records.Load(recordName{namespace, sequence}); isCached {
		return cached.([]wire.PagedChange)
	}
	changes := q.appendRecordChanges(nil, sequence, value)
	if q.err == nil {
		q.changeCache.chargeBytes(len(namespace) + len(value) + cachedChangeOverheadBytes*(2+cap(changes)))
		q.changeCache.records.Store(recordName{strings.Clone(namespace), sequence}, changes)
	}
	return changes
}

// isContiguousWith reports whether the window holds the blocks from sequence on, or can be extended to.
func (w *changeWindow) isContiguousWith(sequence uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.first <= sequence && sequence <= w.end
}

// loadCachedChanges returns a namespace's changes in the blocks from first through last, after it has
// extended or replaced the window if necessary. It fails if they precede the window, or do not fit it.
func (q *queryEvaluator) loadCachedChanges(window *changeWindow, namespace string, first, last uint64) (changes []wire.PagedChange, isCached bool) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if first < window.first {
		return nil, false
	}
	if last >= window.end {
		next := window.changeRange
		if first > next.end || next.byteCount > maxChangeWindowBytes/2 {
			next = changeRange{first: first, end: first}
		}
		if !q.extendChangeRange(&next, namespace) {
			window.changeRange = changeRange{first: next.end, end: next.end} // Otherwise every later read would repeat the attempt.
			return nil, false
		}
		window.changeRange = next
	}
	changes = window.changes
	changes = changes[sort.Search(len(changes), func(index int) bool { return changes[index].Sequence >= first }):]
	return changes[:sort.Search(len(changes), func(index int) bool { return changes[index].Sequence > last })], true
}

// extendChangeRange adds the blocks through the head. After a failure, cached must be discarded.
func (q *queryEvaluator) extendChangeRange(cached *changeRange, namespace string) bool {
	headSequence, initialByteCount := q.getHeadRecord().Sequence, cached.byteCount
	q.visitChangeRecords(namespace, cached.end, headSequence, func(sequence uint64, value []byte) bool {
		changeCount := len(cached.changes)
		cached.changes = q.appendRecordChanges(cached.changes, sequence, value)
		cached.byteCount += len(value) + cachedChangeOverheadBytes*(1+len(cached.changes)-changeCount)
		return cached.byteCount <= maxChangeWindowBytes
	})
	q.changeCache.chargeBytes(cached.byteCount - initialByteCount)
	cached.end = headSequence + 1
	return cached.byteCount <= maxChangeWindowBytes && q.err == nil
}
