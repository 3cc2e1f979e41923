package kvstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

// maxRepairedBytes bounds the repaired values that the files of one version hold in memory.
const maxRepairedBytes = 256 << 20

// attributeDamage returns err, with key if it is an ErrCorrupt.
func attributeDamage(key []byte, err error) error {
	if err == nil || !errors.Is(err, diskfile.ErrCorrupt) {
		return err
	}
	return &mvcc.DamageError{Key: bytes.Clone(key), Cause: err}
}

func (v *storeVersion) ScanKeys(start, end []byte, visit func(key []byte)) {
	v.index.Scan(start, end, func(key, _ []byte) bool {
		visit(bytes.Clone(key))
		return true
	})
}

func (v *storeVersion) findLocation(key []byte) (location valueLocation, isInFile bool) {
	if reference := v.index.Get(key); reference != nil {
		return decodeLocation(reference)
	}
	return valueLocation{}, false
}

func (v *storeVersion) MatchesChecksum(key, value []byte) bool {
	location, isInFile := v.findLocation(key)
	return isInFile && location.length == uint64(len(value)) && location.checksum == diskfile.ComputeChecksum(value)
}

// RepairValues never writes to a damaged file. Existing versions read the values from memory, at once and also on a full
// disk, and a commit appends them to another file.
func (v *storeVersion) RepairValues(records []mvcc.Write) error {
	var repairedBytes int64
	for _, file := range v.files {
		repairedBytes += file.repairedBytes.Load()
	}
	if repairedBytes >= maxRepairedBytes {
		return mvcc.ErrRepairLimit
	}
	locations := make([]valueLocation, len(records))
	for index, record := range records {
		if !v.MatchesChecksum(record.Key, record.Value) {
			return errors.New("a repaired value does not have the stored checksum")
		}
		locations[index], _ = v.findLocation(record.Key)
		file := v.files[locations[index].fileNumber]
		file.repairedValues.Store(locations[index], record.Value)
		file.repairedBytes.Add(int64(len(record.Value)))
	}
	s := v.store
	return s.runWrite(func() error {
		var writes []mvcc.Write
		for index, record := range records {
			if err := s.values.expireFile(v.files[locations[index].fileNumber]); err != nil {
				return err
			}
			if location, _ := s.current.findLocation(record.Key); location == locations[index] {
				writes = append(writes, record)
			}
		}
		if len(writes) == 0 {
			return nil
		}
		return s.runCommit(mvcc.Commit{
			Batches:  func(yield func([]mvcc.Write, error) bool) { yield(writes, nil) },
			IsBehind: func() bool { return true },
		})
	})
}

// expireFile makes the sweep empty a file, and ends the appends to it.
func (l *valueLog) expireFile(file *valueFile) error {
	file.isExpired = true
	if file != l.committing {
		return nil
	}
	l.committing = nil
	return file.completeFile()
}

// recountLiveBytes undoes the accounting of an abandoned commit.
func (s *Store) recountLiveBytes() {
	for _, file := range s.values.files {
		file.liveBytes = 0
	}
	visitReferences(s.current.index, nil, nil, func(reference []byte) { s.values.addLiveBytes(reference, 1) })
}

// unloadedFiles lists the files of a store whose index was damaged at the start. They stay until other content is
// durable, because a read error may end.
type unloadedFiles struct {
	indexNumbers, valueNumbers []uint64
}

// openWithoutIndex makes the store empty, and changes no file.
func (s *Store) openWithoutIndex(cause error, indexNumbers, valueNumbers []uint64) error {
	if s.guard.isTemporary {
		return cause
	}
	s.guard.logger.Warn("the index of the state is damaged, so the replica rebuilds the state", "error", cause)
	s.indexRepairCount.Add(1)
	s.unloaded = &unloadedFiles{indexNumbers: indexNumbers, valueNumbers: valueNumbers}
	s.indexHeaders = []indexHeader{{number: slices.Max(append([]uint64{0}, indexNumbers...)), cycle: 1}}
	s.values.lastNumber = slices.Max(append([]uint64{0}, valueNumbers...))
	s.publishIndex(keyindex.Tree{})
	return nil
}

func (s *Store) removeUnloadedFiles() error {
	unloaded, isNeeded := s.unloaded, func(uint64) bool { return false }
	if unloaded == nil {
		return nil
	}
	s.unloaded = nil
	return errors.Join(
		s.removeFilesExcept(unloaded.indexNumbers, indexFileSuffix, isNeeded),
		s.removeFilesExcept(unloaded.valueNumbers, valueFileSuffix, isNeeded))
}
