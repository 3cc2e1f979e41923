package kvstore

import (
	"bytes"
	"errors"
	"math"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

const (
	// A commit sweeps at least minSweepBytes and 1/maxSweepStepCount of the index, which bounds the
	// number of index files.
	minSweepBytes     = 32 << 10
	maxSweepStepCount = 256
	// cyclesPerTurnover sweep cycles pass while as many bytes are freed as are live.
	cyclesPerTurnover = 4
	// minRelocationBytes is how many bytes of values even an empty commit may move.
	minRelocationBytes = 4 << 20
	// These estimates of CPU time only determine when a sweep pauses. A relocation adds one nanosecond per byte.
	sweepEntryNs    = 50
	relocateValueNs = 2000
)

// ApplyCommit implements mvcc.Store.
func (s *Store) ApplyCommit(commit mvcc.Commit) error {
	// Damage that the caller meets while it computes a batch abandons this commit, but not the store.
	var damage error
	err := s.runWrite(func() error {
		err := s.runCommit(commit)
		if errors.Is(err, mvcc.ErrCorrupt) {
			damage = err
			s.recountLiveBytes()
			return nil
		}
		return err
	})
	return errors.Join(err, damage)
}

// runCommit advances the sweep even if there is no write.
func (s *Store) runCommit(commit mvcc.Commit) error {
	if commit.IsUrgent {
		commit.Batches = computeBatchesAhead(commit.Batches)
	} else {
		s.files.pacer.startCommit(commit.IsBehind)
		defer s.files.pacer.finishCommit()
	}
	oldLiveBytes := s.values.sumLiveBytes()
	update := newIndexUpdate(&s.values, s.current.index, commit.Summarize)
	file := indexFile{indexHeader: s.getLastHeader().getSuccessor()}
	var builder keyindex.Builder
	var lastKey []byte
	var laterLeaves []keyindex.Leaf
	changeBytes := 0
	for writes, err := range commit.Batches {
		if err != nil {
			return err
		}
		if bytes.Compare(writes[0].Key, lastKey) < 0 {
			changeBytes, laterLeaves = builder.GetByteCount(), builder.Finish()
		}
		for _, write := range writes {
			reference, err := update.addWrite(write, nil)
			if err != nil {
				return err
			}
			builder.Add(write.Key, reference)
		}
		update.applyChanges()
		lastKey = writes[len(writes)-1].Key
	}
	changeBytes += builder.GetByteCount()
	file.changes = append(builder.Finish(), laterLeaves...)
	peakLiveBytes := s.values.sumLiveBytes() - update.movedBytes
	index := update.finishUpdate()
	addedBytes, freedBytes := peakLiveBytes-oldLiveBytes, peakLiveBytes-s.values.sumLiveBytes()

	// A cycle ends before the changes outgrow the index, which bounds the time to open, and before
	// the freed values outgrow their share of the live ones, which bounds the disk use.
	sweepBytes := max(minSweepBytes, index.GetByteCount()/maxSweepStepCount, changeBytes,
		int(float64(index.GetByteCount())*float64(cyclesPerTurnover*freedBytes)/float64(max(1, peakLiveBytes-freedBytes))))
	relocationBytes := max(minRelocationBytes, addedBytes+freedBytes)
	if commit.DefersRelocations && s.values.canDeferRelocations() { // An erasure pass would double the commit's I/O.
		relocationBytes = minRelocationBytes
	}
	if s.unloaded != nil { // No earlier index file is readable.
		sweepBytes, relocationBytes = math.MaxInt, math.MaxInt64
	}
	if commit.AddWork == nil {
		commit.AddWork = func(int) {}
	}
	index, err := s.sweepRange(index, &file, sweepBytes, relocationBytes, commit)
	if err != nil {
		return err
	}
	return s.commitIndex(index, file)
}

func (s *Store) getLastHeader() indexHeader { return s.indexHeaders[len(s.indexHeaders)-1] }

// sweepRange copies about sweepBytes of index, from file.start on, into file, and sets file.end. It
// moves the values that it finds in sparse files, up to about relocationBytes, and returns the index
// that refers to the copies. A sparse file is thus empty after one cycle.
func (s *Store) sweepRange(index keyindex.Tree, file *indexFile, sweepBytes int, relocationBytes int64, commit mvcc.Commit) (_ keyindex.Tree, err error) {
	var builder keyindex.Builder
	relocations := newIndexUpdate(&s.values, index, commit.Summarize)
	reader := relocationReader{values: &s.values, index: index}
	index.Scan(file.start, nil, func(key, reference []byte) bool {
		if builder.GetByteCount() >= sweepBytes || relocationBytes <= 0 {
			file.end = bytes.Clone(key)
			return false
		}
		if location, isInFile := decodeLocation(reference); isInFile && s.values.isSparse(location.fileNumber) {
			var value []byte
			if value, err = reader.readValue(key, location); err == nil {
				reference, err = relocations.addWrite(mvcc.Write{Key: bytes.Clone(key), Value: value}, getSummary(reference))
			} else if errors.Is(err, mvcc.ErrCorrupt) {
				err = nil // The value stays where it is, until the scrub has it repaired.
			}
			relocationBytes -= int64(location.length)
			commit.AddWork(relocateValueNs + int(location.length))
		}
		commit.AddWork(sweepEntryNs)
		builder.Add(key, reference)
		return err == nil
	})
	file.rangeContent = builder.Finish()
	return relocations.finishUpdate(), err
}

// indexUpdate derives an index from oldIndex, and keeps the value log's live bytes in step with it.
type indexUpdate struct {
	values          *valueLog
	summarize       mvcc.Summarizer
	oldIndex, index keyindex.Tree
	// changes are not in index yet, and references is the arena of their values.
	changes    []keyindex.Change
	references []byte
	// freedBytes, by file number, count as live until the end, because later writes may have them as their origin.
	freedBytes map[uint64]int64
	movedBytes int64
}

func newIndexUpdate(values *valueLog, index keyindex.Tree, summarize mvcc.Summarizer) *indexUpdate {
	return &indexUpdate{values: values, summarize: summarize, oldIndex: index, index: index, freedBytes: map[uint64]int64{}}
}

// addWrite retains the key. The reference is empty for a deletion, and valid until applyChanges. storedSummary is
// that of a value that only moves.
func (u *indexUpdate) addWrite(write mvcc.Write, storedSummary []byte) (reference []byte, err error) {
	if offset := len(u.references); write.Value != nil {
		if location, isStored := u.values.findOrigin(u.oldIndex, write); isStored {
			u.references, u.movedBytes = location.appendReference(u.references), u.movedBytes+int64(location.length)
		} else if u.references, err = u.values.appendValue(u.references, write.Value); err != nil {
			return nil, err
		}
		summaryOffset := len(u.references)
		u.references = appendSummary(u.references, u.summarize, write)
		if summary := u.references[summaryOffset:]; bytes.HasPrefix(storedSummary, summary) {
			u.references = append(u.references, storedSummary[len(summary):]...)
		}
		reference = u.references[offset:]
		u.values.addLiveBytes(reference, 1)
	}
	u.changes = append(u.changes, keyindex.Change{Key: write.Key, Value: reference})
	return reference, nil
}

func (u *indexUpdate) applyChanges() {
	u.index = u.index.Apply(u.changes, func(reference []byte) {
		if location, isInFile := decodeLocation(reference); isInFile {
			u.freedBytes[location.fileNumber] += int64(location.length)
		}
	})
	u.changes, u.references = u.changes[:0], u.references[:0]
}

func (u *indexUpdate) finishUpdate() keyindex.Tree {
	u.applyChanges()
	for number, byteCount := range u.freedBytes {
		u.values.files[number].liveBytes -= byteCount
	}
	return u.index
}
