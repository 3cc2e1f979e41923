package state

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// keySummaryVersion changes whenever the same key record would give another result of a get or a list. Stored
// summaries of another version are ignored.
const keySummaryVersion = 1

// keySummary is what the store's index holds of a key with a current value that does not expire, so that a list and
// the digest of a get read no record. It is not part of the state, and any key may lack it. The record of a key with a
// blob is usually so short that the index holds it and no summary, so the blob has the summary with the digest.
type keySummary struct {
	presenceSequence, changeSequence uint64
	// resultDigest is empty if the ciphertext is in a record of its own.
	resultDigest []byte
}

// keySummarizer is the reused memory of appendKeySummary.
type keySummarizer struct {
	scratch scratch
	result  wire.QueryResult
	value   wire.KeyValue
	encoded []byte
}

var keySummarizers = sync.Pool{New: func() any { return &keySummarizer{} }}

// appendKeySummary implements mvcc.RecordSummarizer.
func appendKeySummary(output, key, value []byte, findChange func(key []byte) []byte) []byte {
	isBlob := len(key) > 2+numberSize && key[0] == tableBlob
	if !isBlob && (len(key) == 0 || key[0] != tableKey) {
		return output
	}
	s := keySummarizers.Get().(*keySummarizer)
	defer keySummarizers.Put(s)
	s.scratch.reset()
	var name string
	var version uint64
	encodedRecord := value
	if isBlob {
		name, version = parseNumberedKey(key)
		encodedRecord = findChange(s.scratch.buildKey(tableKey, name))
	}
	reader, record := recordReader{scratch: &s.scratch}, s.scratch.allocateKeyRecord()
	if encodedRecord == nil || !reader.decodeKeyRecord(key, encodedRecord, record) || !hasSummary(record) {
		return output
	}
	ciphertext := record.Current.Ciphertext
	if isBlob {
		if !record.Current.HasBlob || getCurrentVersion(record) != version {
			return output
		}
		ciphertext = value
	}
	output = binary.AppendUvarint(append(output, keySummaryVersion), record.PresenceSequence)
	output = binary.AppendUvarint(output, record.ChangeSequence)
	if record.Current.HasBlob && !isBlob {
		return output
	}
	s.value = wire.KeyValue{Code: wire.Code_CODE_OK, Ciphertext: ciphertext}
	setChangePosition(&s.value, record)
	setVersionMetadata(&s.value, record, record.Current)
	s.result.Code, s.result.Value = wire.Code_CODE_OK, &s.value
	s.encoded = wire.AppendEncoded(s.encoded[:0], &s.result, s.result.SizeVT())
	digest := operation.ComputeResultDigest(s.encoded)
	return append(output, digest[:]...)
}

func hasSummary(record *wire.KeyRecord) bool {
	return getPresence(record) == presenceWithValue && !hasPendingExpiry(record.Current) &&
		computeMetadataBytes(record) <= maxFreeMetadataBytes
}

func decodeKeySummary(encoded []byte) (summary keySummary, isValid bool) {
	if len(encoded) == 0 || encoded[0] != keySummaryVersion {
		return keySummary{}, false
	}
	rest := encoded[1:]
	for _, field := range []*uint64{&summary.presenceSequence, &summary.changeSequence} {
		number, length := binary.Uvarint(rest)
		if length <= 0 {
			return keySummary{}, false
		}
		*field, rest = number, rest[length:]
	}
	summary.resultDigest = slices.Clip(rest)
	return summary, len(rest) == 0 || len(rest) == len(wire.Digest{})
}

// findSummarizedDigest is digestCache.findDigest for the store's index.
func (q *queryEvaluator) findSummarizedDigest(key string) (entry keyDigest, isFound bool) {
	summary, isValid := decodeKeySummary(q.view.FindSummary(q.scratch.allocateBuffer(), q.scratch.buildKey(tableKey, key)))
	q.scratch.reset()
	if !isValid || len(summary.resultDigest) == 0 {
		return keyDigest{}, false
	}
	return keyDigest{digest: wire.Digest(summary.resultDigest), changeSequence: summary.changeSequence}, true
}

// findBlobDigest returns the digest of the result of a get of the current version of record, from the summary of its
// blob at blobKey. That is stale if the record has changed since the checkpoint that wrote both.
func (q *queryEvaluator) findBlobDigest(blobKey []byte, record *wire.KeyRecord) (digest wire.Digest, isFound bool) {
	summary, isValid := decodeKeySummary(q.view.FindSummary(q.scratch.peekBuffer(), blobKey))
	if !isValid || len(summary.resultDigest) == 0 || summary.changeSequence != record.ChangeSequence {
		return wire.Digest{}, false
	}
	return wire.Digest(summary.resultDigest), true
}
