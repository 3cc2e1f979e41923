package kvstore

import (
	"cmp"
	"slices"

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
}

type scannedRecord struct {
	key, value []byte
}

type valueRead struct {
	valueLocation
	recordIndex int
}

func (v *storeVersion) Scan(start, end []byte, visit func(key, value []byte) bool) (err error) {
	if v.store.isClosed.Load() {
		return diskfile.ErrClosed
	}
	batch, visitCount, shouldContinue := scanBatch{version: v}, 0, true
	v.index.Scan(start, end, func(key, reference []byte) bool {
		if batch.addRecord(key, reference); len(batch.records) >= min(visitCount, maxReadAheadCount) || batch.valueBytes >= maxReadAheadBytes {
			visitCount += len(batch.records)
			shouldContinue, err = batch.visitRecords(visit)
		}
		return shouldContinue
	})
	if shouldContinue {
		_, err = batch.visitRecords(visit)
	}
	return err
}

func (b *scanBatch) addRecord(key, reference []byte) {
	b.keys = append(b.keys, key...)
	if location, isInFile := decodeLocation(reference); isInFile {
		b.reads, b.valueBytes = append(b.reads, valueRead{location, len(b.records)}), b.valueBytes+location.length
	}
	// readValues replaces the value unless it is inline.
	b.records = append(b.records, scannedRecord{key: slices.Clip(b.keys[len(b.keys)-len(key):]), value: reference[1:]})
}

// visitRecords empties the batch.
func (b *scanBatch) visitRecords(visit func(key, value []byte) bool) (shouldContinue bool, err error) {
	if err := b.version.store.runRead(b.readValues); err != nil {
		return false, err
	}
	for _, record := range b.records {
		if !visit(record.key, record.value) {
			return false, nil
		}
	}
	b.records, b.reads, b.valueBytes = b.records[:0], b.reads[:0], 0
	b.keys = b.keys[len(b.keys):] // The visitor may retain the keys.
	return true, nil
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
		data, spanError := file.readSpan(nil, span)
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
