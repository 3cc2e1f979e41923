package kvstore

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/heptad/internal/kvstore/keyindex"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

const (
	// A commit sweeps at least minSweepBytes and 1/maxSweepStepCount of the index, which bounds the
	// number of index files.
	minSweepBytes     = 32 << 10
	maxSweepStepCount = 256
	// minRelocationBytes is how many bytes of values even an empty commit may move.
	minRelocationBytes = 4 << 20
)

// ApplyWrites implements mvcc.Store.
func (s *Store) ApplyWrites(writes []mvcc.Write) error {
	compareKeys := func(first, second mvcc.Write) int { return bytes.Compare(first.Key, second.Key) }
	if !slices.IsSortedFunc(writes, compareKeys) {
		writes = slices.SortedFunc(slices.Values(writes), compareKeys)
	}
	return s.runWrite(func() error { return s.commitWrites(writes) })
}

// commitWrites takes writes in key order, and advances the sweep even without any.
func (s *Store) commitWrites(writes []mvcc.Write) error {
	byteCount := 0
	for _, write := range writes {
		if byteCount += len(write.Key); write.Origin == nil {
			byteCount += len(write.Value)
		}
	}
	s.files.pacer.startCommit(byteCount)
	defer s.files.pacer.finishCommit()
	oldLiveBytes := s.values.sumLiveBytes()
	changes := changeList{changes: make([]keyindex.Change, 0, len(writes))}
	var builder keyindex.Builder
	for _, write := range writes {
		reference, err := changes.addWrite(&s.values, s.current.index, write)
		if err != nil {
			return err
		}
		builder.Add(write.Key, reference)
	}
	peakLiveBytes := s.values.sumLiveBytes()
	index := changes.applyTo(&s.values, s.current.index)
	addedBytes, freedBytes := peakLiveBytes-oldLiveBytes, peakLiveBytes-s.values.sumLiveBytes()

	// A cycle ends before the changes outgrow the index, which bounds the time to open, and before
	// the added and freed values outgrow the live ones, which bounds the disk use.
	sweepBytes := max(minSweepBytes, index.GetByteCount()/maxSweepStepCount, builder.GetByteCount(),
		int(float64(index.GetByteCount())*float64(addedBytes+freedBytes)/float64(max(1, peakLiveBytes))))
	file := indexFile{indexHeader: s.getLastHeader().getSuccessor(), changes: builder.Finish()}
	index, err := s.sweepRange(index, &file, sweepBytes, max(minRelocationBytes, addedBytes+freedBytes))
	if err != nil {
		return err
	}
	return s.commitIndex(index, file)
}

func (s *Store) getLastHeader() indexHeader { return s.indexHeaders[len(s.indexHeaders)-1] }

// sweepRange copies about sweepBytes of index, from file.start on, into file, and sets file.end. It
// moves the values that it finds in sparse files, up to about relocationBytes, and returns the index
// that refers to the copies. A sparse file is thus empty after one cycle.
func (s *Store) sweepRange(index keyindex.Tree, file *indexFile, sweepBytes int, relocationBytes int64) (_ keyindex.Tree, err error) {
	var builder keyindex.Builder
	var relocations changeList
	var value []byte
	index.Scan(file.start, nil, func(key, reference []byte) bool {
		if builder.GetByteCount() >= sweepBytes || relocationBytes <= 0 {
			file.end = bytes.Clone(key)
			return false
		}
		if location, isInFile := decodeLocation(reference); isInFile && s.values.isSparse(location.fileNumber) {
			if value, err = s.values.files[location.fileNumber].readValue(value[:0], location); err == nil {
				reference, err = relocations.addWrite(&s.values, index, mvcc.Write{Key: bytes.Clone(key), Value: value})
			}
			relocationBytes -= int64(location.length)
		}
		builder.Add(key, reference)
		return err == nil
	})
	file.rangeContent = builder.Finish()
	return relocations.applyTo(&s.values, index), err
}

// changeList collects changes of the index, and keeps the value log's live bytes in step with them.
type changeList struct {
	changes []keyindex.Change
	// references is the arena of the changes' values.
	references []byte
}

// addWrite appends the value to values, unless index has its origin, and retains the key. The reference is empty for a deletion.
func (c *changeList) addWrite(values *valueLog, index keyindex.Tree, write mvcc.Write) (reference []byte, err error) {
	if offset := len(c.references); write.Value != nil {
		if location, isStored := values.findOrigin(index, write); isStored {
			c.references = location.appendReference(c.references)
		} else if c.references, err = values.appendValue(c.references, write.Value); err != nil {
			return nil, err
		}
		reference = c.references[offset:]
		values.addLiveBytes(reference, 1)
	}
	c.changes = append(c.changes, keyindex.Change{Key: write.Key, Value: reference})
	return reference, nil
}

func (c *changeList) applyTo(values *valueLog, index keyindex.Tree) keyindex.Tree {
	return index.Apply(c.changes, func(reference []byte) { values.addLiveBytes(reference, -1) })
}
