package state

import "bytes"

// dataKeyCache holds the decoded records of tableDataKey and tableWraps that queries have read. After a revocation,
// thousands of hosts fetch the same few, each with a query of its issuer and one of its own. Execution does not use it.
type dataKeyCache struct {
	records boundedMap[string, cachedDataKeyRecord]
	// writes is by a record's key.
	writes scopeWrites
}

type cachedDataKeyRecord struct {
	record any
	// nextSequence is that of the reader that has loaded record.
	nextSequence uint64
}

// observeWrite precedes the publication of the block at sequence, which writes or deletes key. c may be nil.
func (c *dataKeyCache) observeWrite(key []byte, sequence uint64) {
	if c != nil && (key[0] == tableDataKey || key[0] == tableWraps) {
		c.writes.getSlot(string(key)).Store(sequence)
	}
}

// loadDataKeyRecord returns the shared record at key, or nil if there is none.
func loadDataKeyRecord[T any, P interface {
	*T
	decodable
}](q *queryEvaluator, key []byte) *T {
	cache, name := &q.latest.dataKeys, string(key)
	entry, _ := cache.records.getValue(name)
	writeSequence := cache.writes.getSlot(name).Load() // After the entry, so that it covers the entry's state.
	if q.cache != nil && writeSequence < min(entry.nextSequence, q.nextSequence) {
		return entry.record.(*T)
	}
	value, record := q.getBytes(key), new(T)
	if value == nil || !q.decodeRecord(key, bytes.Clone(value), P(record)) { // The value would pin the memory around it.
		return nil
	}
	if q.canFillCache() && writeSequence < q.nextSequence {
		entry = cachedDataKeyRecord{record: record, nextSequence: q.nextSequence}
		cache.records.setValue(name, entry, len(key)+decodedSizeFactor*len(value))
	}
	return record
}
