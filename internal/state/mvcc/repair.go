package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Bounds of Snapshot.ReadValues. They cover all values of the largest chunk that a Store keeps outside its index.
const (
	MaxRepairKeyCount   = 1 << 16
	maxRepairValueBytes = 4 * defaultTargetChunkBytes
)

// ErrRepairLimit reports that a Store takes no further repaired values. A restore can still replace their chunks.
var ErrRepairLimit = fmt.Errorf("%w: too many values are damaged", ErrCorrupt)

// ChunkRepair completes a damaged chunk with values from other replicas, and accepts them only if the chunk then has
// the digest of the local manifest. So a source may be damaged in the same chunk, or have another checkpoint.
// It belongs to one goroutine.
type ChunkRepair struct {
	chunk *DamagedChunk
	// records is the whole chunk under its Store keys. Those at damagedIndexes are unreadable.
	records        []Write
	damagedIndexes []int
	// candidates holds, for each damaged record, the values with its checksum in the order of arrival.
	candidates [][][]byte
	isRepaired bool
}

// BeginRepair reads the intact values of a chunk. It returns nil if the chunk needs no repair any more, and
// ErrCorrupt if values cannot repair it.
func (c *DamagedChunk) BeginRepair() (*ChunkRepair, error) {
	if errors.Is(c.Cause, errDigestMismatch) {
		return nil, c.Cause
	}
	if !c.base.tryRetain() {
		return nil, nil
	}
	defer c.base.release()
	repair, table := &ChunkRepair{chunk: c}, c.base.table
	start, end := encodeKey(dataPrefix, table.chunks[c.Index].start), encodeDataEnd(table.getEnd(c.Index))
	c.base.snapshot.ScanKeys(start, end, func(key []byte) { repair.records = append(repair.records, Write{Key: key}) })
	for index, record := range repair.records {
		value, err := c.base.snapshot.Get(record.Key)
		if isDamageError(err) {
			repair.damagedIndexes = append(repair.damagedIndexes, index)
		} else if err != nil {
			return nil, err
		}
		repair.records[index].Value = value
	}
	if len(repair.damagedIndexes) == 0 {
		return nil, nil
	}
	repair.candidates = make([][][]byte, len(repair.damagedIndexes))
	return repair, nil
}

// EncodeKeys returns the argument of Snapshot.ReadValues: the damaged keys, each after its varint length.
func (r *ChunkRepair) EncodeKeys() (keys []byte) {
	for _, index := range r.damagedIndexes {
		keys = protowire.AppendBytes(keys, r.records[index].Key[1:])
	}
	return keys
}

// ReadValues returns the argument of ChunkRepair.AddValues: the value of each key after its varint length. An absent or
// damaged value is empty. It ignores the keys beyond its bounds, or from a malformed one on.
func (s *Snapshot) ReadValues(keys []byte) (values []byte, keyCount int, err error) {
	for ; keyCount < MaxRepairKeyCount && len(values) < maxRepairValueBytes; keyCount++ {
		key, length := protowire.ConsumeBytes(keys)
		if length < 0 {
			break
		}
		value, err := s.Get(key)
		if err != nil && !isDamageError(err) {
			return nil, 0, err
		}
		keys, values = keys[length:], protowire.AppendBytes(values, value)
	}
	return values, keyCount, nil
}

// AddValues takes one source's untrusted response, and retains it. It stores the values once they complete the chunk.
func (r *ChunkRepair) AddValues(values []byte) (isRepaired bool, err error) {
	stored := r.chunk.base
	if r.isRepaired || !stored.tryRetain() {
		return r.isRepaired, nil
	}
	defer stored.release()
	for position, index := range r.damagedIndexes {
		value, length := protowire.ConsumeBytes(values)
		if length < 0 {
			break
		}
		values = values[length:]
		if stored.snapshot.MatchesChecksum(r.records[index].Key, value) {
			r.candidates[position] = append(r.candidates[position], value)
		}
	}
	if slices.ContainsFunc(r.candidates, func(values [][]byte) bool { return len(values) == 0 }) {
		return false, nil
	}
	// The first choice succeeds if this source is correct and has every value, whatever the others have forged.
	for _, choose := range []func([][]byte) []byte{chooseLatestValue, chooseMostFrequentValue} {
		if repaired := r.verifyChoice(choose); repaired != nil {
			err := stored.snapshot.RepairValues(repaired)
			if errors.Is(err, ErrRepairLimit) {
				return false, nil
			}
			r.isRepaired = err == nil
			return r.isRepaired, err
		}
	}
	return false, nil
}

// verifyChoice returns the damaged records with the chosen values, or nil if the chunk then has another digest.
func (r *ChunkRepair) verifyChoice(choose func(candidates [][]byte) []byte) (repaired []Write) {
	for position, index := range r.damagedIndexes {
		r.records[index].Value = bytes.Clone(choose(r.candidates[position]))
		repaired = append(repaired, r.records[index])
	}
	var sum latticeSum
	for _, record := range r.records {
		sum.addRecord(record.Key[1:], record.Value)
	}
	if sum.computeDigest() != r.chunk.base.table.chunks[r.chunk.Index].digest {
		return nil
	}
	return repaired
}

func chooseLatestValue(candidates [][]byte) []byte { return candidates[len(candidates)-1] }

func chooseMostFrequentValue(candidates [][]byte) (chosen []byte) {
	counts, highestCount := map[string]int{}, 0
	for _, value := range candidates {
		counts[string(value)]++
		if count := counts[string(value)]; count > highestCount {
			chosen, highestCount = value, count
		}
	}
	return chosen
}
