package kvstore

import (
	"fmt"
	"maps"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// keepEarlierFiles pins every index file, and each of valueNumbers that can be opened. Value files after the last
// live one hold what a killed process had staged or not committed, so they are not pinned.
func (s *Store) keepEarlierFiles(valueNumbers []uint64) {
	for _, number := range valueNumbers {
		if s.values.files[number] != nil || number > s.values.lastNumber {
			continue
		}
		if s.values.openFile(number, 0, 0) != nil && s.values.files[number] != nil {
			_ = s.values.files[number].closeFile() // The caller removes the file.
			delete(s.values.files, number)
		}
	}
	s.earlierFiles = &storeVersion{files: maps.Clone(s.values.files), lastIndexNumber: s.current.lastIndexNumber}
	s.earlierFiles.snapshotCount.Add(1)
	s.olderVersions = append(s.olderVersions, s.earlierFiles)
}

// earlierSnapshot is a version from before Open. It counts as a snapshot of files.
type earlierSnapshot struct {
	*storeVersion
	files *storeVersion
}

func (e earlierSnapshot) Release() { e.files.Release() }

// OpenEarlierSnapshot implements mvcc.Store. It rebuilds that version's index, which shares no memory with another.
func (s *Store) OpenEarlierSnapshot(versionNumber uint64) (mvcc.StoreSnapshot, error) {
	s.versionMutex.Lock()
	files := s.earlierFiles
	if files != nil {
		files.snapshotCount.Add(1)
	}
	s.versionMutex.Unlock()
	if files == nil {
		return nil, fmt.Errorf("store version %d is released", versionNumber)
	}
	version, err := s.loadVersion(versionNumber, files.files)
	if err != nil {
		files.Release()
		return nil, fmt.Errorf("open store version %d: %w", versionNumber, err)
	}
	return earlierSnapshot{storeVersion: version, files: files}, nil
}

func (s *Store) loadVersion(versionNumber uint64, valueFiles map[uint64]*valueFile) (*storeVersion, error) {
	ranges, _, err := s.files.rebuildRanges(versionNumber)
	if err != nil {
		return nil, err
	}
	index, usages := joinRanges(ranges)
	for number := range usages {
		if valueFiles[number] == nil {
			return nil, fmt.Errorf("value file %d is removed", number)
		}
	}
	return &storeVersion{store: s, index: index, files: valueFiles, lastIndexNumber: versionNumber}, nil
}

// ReleaseEarlierVersions implements mvcc.Store. The next commit or step of the erasure removes the files.
func (s *Store) ReleaseEarlierVersions() {
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	if s.earlierFiles != nil {
		s.earlierFiles.Release()
		s.earlierFiles = nil
	}
}
