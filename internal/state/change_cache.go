package state

import (
	"strings"
	"sync"
	"sync/atomic"
)

const (
	cachedRecordOverheadBytes = 192
	// maxChangeCacheBytes is how much may be added to a changeCache before it is emptied.
	maxChangeCacheBytes = 32 << 20
)

// changeCache holds the change records that were read last. Every host that watches a key reads the same
// records, and a record never changes.
type changeCache struct {
	records        sync.Map // From recordName to an encoded wire.ChangeRecord.
	addedByteCount atomic.Int64
}

type recordName struct {
	namespace string
	sequence  uint64
}

func (c *changeCache) chargeBytes(byteCount int) {
	if c.addedByteCount.Add(int64(byteCount)) > maxChangeCacheBytes {
		c.addedByteCount.Store(0)
		c.records.Clear()
	}
}

// loadChangeRecord returns a namespace's encoded ChangeRecord of one block, or nil if it has none. The result is
// immutable. The change index must be loaded for that block.
func (q *queryEvaluator) loadChangeRecord(namespace string, sequence uint64) (record []byte) {
	if cached, isCached := q.changeCache.records.Load(recordName{namespace, sequence}); isCached {
		return cached.([]byte)
	}
	for _, location := range q.listChangeLocations(namespace, sequence) {
		key := buildChangeKey(make([]byte, 0, 2*numberSize), sequence, location.getPart())
		part := q.findPackedEntry(q.getBytes(key), namespace)
		if part == nil {
			q.reportMissingRecord(key)
		}
		record = append(record, part...) // Concatenated encodings decode as one record.
	}
	if q.err == nil && record != nil {
		q.changeCache.chargeBytes(len(namespace) + cap(record) + cachedRecordOverheadBytes)
		q.changeCache.records.Store(recordName{strings.Clone(namespace), sequence}, record)
	}
	return record
}
