package kvstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const (
	// A scan reads ahead as many records as it has visited, up to these limits.
	maxReadAheadCount = 1024
	maxReadAheadBytes = 512 << 10
	// maxReadGapBytes is about the amount whose copy costs as much as another system call.
	maxReadGapBytes = 1 << 10
)

// scanBatch reads the values of consecutive keys. Each commit appends its values in key order, so
// those of one commit are neighbors in their file and share a read.
type scanBatch struct {
	version *storeVersion
	// keys is the arena of the records' keys.
	keys       []byte
	records    []scannedRecord
	reads      []valueRead
	valueBytes uint64
	// isBorrowed lets the next batch overwrite keys, and the values in spans.
	isBorrowed    bool
	spans         []byte
	usesSummaries bool
}

var borrowedBatches = sync.Pool{New: func() any { return &scanBatch{isBorrowed: true} }}

type scannedRecord struct {
	key, value []byte
	isSummary  bool
}

type valueRead struct {
	valueLocation
	recordIndex int
}

// recordVisitor takes a value or its summary.
type recordVisitor = func(key, content []byte, isSummary bool) (shouldContinue bool)

func (v *storeVersion) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return (&scanBatch{version: v}).scanRange(start, end, func(key, value []byte, _ bool) bool { return visit(key, value) })
}

func (v *storeVersion) ScanBorrowed(start, end []byte, visit func(key, value []byte) bool) error {
	return v.scanWithPooledBatch(start, end, false, func(key, value []byte, _ bool) bool { return visit(key, value) })
}

func (v *storeVersion) ScanSummaries(start, end []byte, visit recordVisitor) error {
	return v.scanWithPooledBatch(start, end, true, visit)
}

func (v *storeVersion) FindSummary(key []byte) []byte { return getSummary(v.index.Get(key)) }

func (v *storeVersion) scanWithPooledBatch(start, end []byte, usesSummaries bool, visit recordVisitor) error {
	batch := borrowedBatches.Get().(*scanBatch)
	batch.version, batch.usesSummaries = v, usesSummaries
	err := batch.scanRange(start, end, visit)
	batch.version = nil
	borrowedBatches.Put(batch)
	return err
}

func (b *scanBatch) scanRange(start, end []byte, visit recordVisitor) (err error) {
	if b.version.store.isClosed.Load() {
		return diskfile.ErrClosed
	}
	visitCount, shouldContinue := 0, true
	b.version.index.Scan(start, end, func(key, reference []byte) bool {
		b.addRecord(key, reference)
		if len(b.records) >= min(visitCount, maxReadAheadCount) || b.valueBytes >= maxReadAheadBytes {
			visitCount += len(b.records)
			shouldContinue, err = b.visitRecords(visit)
		}
		return shouldContinue
	})
	if shouldContinue {
		_, err = b.visitRecords(visit)
	}
	return err
}

func (b *scanBatch) addRecord(key, reference []byte) {
	b.keys = append(b.keys, key...)
	key = slices.Clip(b.keys[len(b.keys)-len(key):])
	if b.usesSummaries {
		if summary := getSummary(reference); len(summary) > 0 {
			b.records = append(b.records, scannedRecord{key: key, value: summary, isSummary: true})
			return
		}
	}
	if location, isInFile := decodeLocation(reference); isInFile {
		b.reads, b.valueBytes = append(b.reads, valueRead{location, len(b.records)}), b.valueBytes+location.length
	}
	// readValues replaces the value unless it is inline.
	b.records = append(b.records, scannedRecord{key: key, value: reference[1:]})
}

// visitRecords empties the batch.
func (b *scanBatch) visitRecords(visit recordVisitor) (shouldContinue bool, err error) {
	defer b.reset()
	if err := b.version.store.runRead(b.readValues); err != nil {
		return false, err
	}
	for _, record := range b.records {
		if !visit(record.key, record.value, record.isSummary) {
			return false, nil
		}
	}
	return true, nil
}

func (b *scanBatch) reset() {
	b.records, b.reads, b.valueBytes, b.spans = b.records[:0], b.reads[:0], 0, b.spans[:0]
	if b.isBorrowed {
		b.keys = b.keys[:0]
	} else {
		b.keys = b.keys[len(b.keys):]
	}
}

// allocateSpan returns an empty buffer with a capacity of byteCount.
func (b *scanBatch) allocateSpan(byteCount int) []byte {
	if !b.isBorrowed {
		return make([]byte, 0, byteCount)
	}
	offset := len(b.spans)
	b.spans = slices.Grow(b.spans, byteCount)[:offset+byteCount]
	return b.spans[offset : offset : offset+byteCount]
}

func (b *scanBatch) readValues() error {
	slices.SortFunc(b.reads, func(first, second valueRead) int {
		return cmp.Or(cmp.Compare(first.fileNumber, second.fileNumber), cmp.Compare(first.offset, second.offset))
	})
	for reads := b.reads; len(reads) > 0; {
		span, count := reads[0].valueLocation, 1
		for ; count < len(reads) && reads[count].fileNumber == span.fileNumber && reads[count].offset <= span.offset+span.length+maxReadGapBytes; count++ {
			span.length = reads[count].offset + reads[count].length - span.offset
		}
		file := b.version.files[span.fileNumber]
		data, spanError := file.readSpan(b.allocateSpan(int(span.length)), span)
		for _, read := range reads[:count] {
			record, err := &b.records[read.recordIndex], spanError
			if err == nil {
				record.value = slices.Clip(data[read.offset-span.offset:][:read.length])
				err = read.verifyValue(record.value)
			}
			if err != nil { // The value may be repaired, or lie beside the damage.
				record.value, err = file.readValue(nil, read.valueLocation)
			}
			if err != nil {
				return attributeDamage(record.key, err)
			}
		}
		reads = reads[count:]
	}
	return nil
}
