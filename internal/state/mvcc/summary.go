package mvcc

// Summarizer appends a few bytes that derive from a record to output, or nothing. A Store may keep them in memory
// while the value is on disk. They are not part of the digest. It must be safe for concurrent use. A Store that moves
// a value keeps a stored summary that extends the new one, which may have had fewer records to derive from.
type Summarizer func(output, key, value []byte) []byte

// RecordSummarizer is a Summarizer that may also derive from other records. findChange returns the value that the same
// checkpoint writes to a key, or nil. The summary stays when such a record changes, so its reader must detect that.
type RecordSummarizer func(output, key, value []byte, findChange func(key []byte) []byte) []byte

// newSummarizer returns Database.Summarize for Store keys. changes is nil outside a checkpoint.
func (d *Database) newSummarizer(changes *overlay) Summarizer {
	findChange := func(key []byte) (value []byte) {
		if changes != nil {
			value, _ = changes.findChange(hashKey(key), key, unlimited)
		}
		return value
	}
	return func(output, storeKey, value []byte) []byte {
		if d.Summarize == nil || storeKey[0] != dataPrefix {
			return output
		}
		return d.Summarize(output, storeKey[1:], value, findChange)
	}
}

// FindSummary returns the summary of the record of key, or nothing if it has none. It reads no file, and may
// overwrite the spare capacity of buffer.
func (v version) FindSummary(buffer, key []byte) []byte {
	keyHash := hashKey(key)
	for index, changes := range v.overlays {
		if _, isChanged := changes.findChange(keyHash, key, v.getLimit(index)); isChanged {
			return nil
		}
	}
	return v.base.snapshot.FindSummary(append(append(buffer[len(buffer):], dataPrefix), key...))
}

// ScanSummaries is StoreSnapshot.ScanSummaries for a version.
func (v version) ScanSummaries(start, end []byte, visit func(key, content []byte, isSummary bool) bool) error {
	if !isBelowEnd(start, end) {
		return nil
	}
	// A change never has a nil value, so that stands for the summary of the stored record.
	var summary []byte
	scan := func(snapshot StoreSnapshot, start, end []byte, visitStored func(key, value []byte) bool) error {
		return snapshot.ScanSummaries(start, end, func(key, content []byte, isSummary bool) bool {
			if isSummary {
				summary, content = content, nil
			}
			return visitStored(key, content)
		})
	}
	return v.base.scanWithChanges(scan, newOverlayIterator(v, start, end), start, end, func(key, value []byte) bool {
		if value == nil {
			return visit(key, summary, true)
		}
		return visit(key, value, false)
	})
}
