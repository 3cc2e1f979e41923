package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrInvalidSnapshot reports a manifest or chunk that does not match the state digest.
var ErrInvalidSnapshot = errors.New("invalid snapshot")

// chunk summarizes the records from start up to the next chunk's start. It is immutable once it is
// in a chunkTable.
type chunk struct {
	start     []byte
	byteCount uint64
	digest    wire.Digest
	// sum is nil in a table that was parsed from a peer's manifest, until the chunk has arrived.
	sum *latticeSum
}

// computeRecordBytes returns the length of a record in an encoded chunk; a nil value has none.
func computeRecordBytes(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return uint64(protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value)))
}

func appendRecord(output, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(output, key), value)
}

// decodeChunk verifies data against expected, whose range ends at end. It returns the records under
// their Store keys, with values that alias data, and their lattice sum.
func decodeChunk(data []byte, expected *chunk, end []byte) ([]Write, *latticeSum, error) {
	if uint64(len(data)) != expected.byteCount {
		return nil, nil, fmt.Errorf("%w: chunk has %d bytes, expected %d", ErrInvalidSnapshot, len(data), expected.byteCount)
	}
	sum, recordCount, totalKeyBytes := new(latticeSum), 0, 0
	previousKey := expected.start
	for rest := data; len(rest) > 0; recordCount++ {
		key, keyBytes := protowire.ConsumeBytes(rest)
		value, valueBytes := protowire.ConsumeBytes(rest[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 || uint64(keyBytes+valueBytes) != computeRecordBytes(key, value) {
			return nil, nil, fmt.Errorf("%w: record %d is malformed", ErrInvalidSnapshot, recordCount)
		}
		// Strict order also excludes duplicates, of which 2^16 would cancel in the lattice sum.
		order := bytes.Compare(previousKey, key)
		if order > 0 || (order == 0 && recordCount > 0) || (end != nil && bytes.Compare(key, end) >= 0) {
			return nil, nil, fmt.Errorf("%w: record %d is out of order or out of range", ErrInvalidSnapshot, recordCount)
		}
		sum.addRecord(key, value)
		previousKey, rest, totalKeyBytes = key, rest[keyBytes+valueBytes:], totalKeyBytes+len(key)
	}
	if sum.computeDigest() != expected.digest {
		return nil, nil, fmt.Errorf("%w: records do not match the chunk digest", ErrInvalidSnapshot)
	}
	// A record can take ten times its encoding, so only verified data is decoded.
	records, keys := make([]Write, recordCount), make([]byte, 0, recordCount+totalKeyBytes)
	for index := range records {
		key, keyBytes := protowire.ConsumeBytes(data)
		value, valueBytes := protowire.ConsumeBytes(data[keyBytes:])
		keys = append(append(keys[len(keys):], dataPrefix), key...)
		records[index], data = Write{Key: slices.Clip(keys), Value: value}, data[keyBytes+valueBytes:]
	}
	return records, sum, nil
}
