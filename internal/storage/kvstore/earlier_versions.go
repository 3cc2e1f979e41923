package kvstore

import (
	"fmt"
	"maps"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// earlierFiles holds the files of the versions from before Open. Its snapshotCount includes the store's own pin.
type earlierFiles struct {
	// storeVersion has no index. It pins the files that those versions share with later ones.
	storeVersion
	// The writer does not know the other files, so their removal does not wait for a commit on a full disk.
	ownValueFiles   []*valueFile
	ownIndexNumbers []uint64
	// isReleased reports that the store's own pin has ended.
	isReleased bool
}

// keepEarlierFiles pins every index file, and each of valueNumbers that can be opened.
func (s *Store) keepEarlierFiles(valueNumbers []uint64) {
	earlier := &earlierFiles{ownIndexNumbers: s.obsoleteIndexNumbers}
	earlier.files, earlier.lastIndexNumber = maps.Clone(s.values.files), s.current.lastIndexNumber
	for _, number := range valueNumbers {
		if s.values.lastNumber = max(s.values.lastNumber, number); s.values.files[number] != nil {
			continue
		}
		opener := valueLog{directory: &s.files, files: map[uint64]*valueFile{}}
		if opener.openFile(number, 0, 0) != nil {
			_ = opener.closeFiles() // The caller removes the file.
			continue
		}
		earlier.files[number] = opener.files[number]
		earlier.ownValueFiles = append(earlier.ownValueFiles, opener.files[number])
	}
	earlier.snapshotCount.Add(1)
	s.earlier, s.obsoleteIndexNumbers = earlier, nil
	s.olderVersions = append(s.olderVersions, &earlier.storeVersion)
}

func (e *earlierFiles) hasValueFile(number uint64) bool { return e != nil && e.files[number] != nil }

// closeFiles does nothing if e is nil. The files were only read, so no error matters.
func (e *earlierFiles) closeFiles() {
	if e != nil {
		for _, file := range e.ownValueFiles {
			_ = file.closeFile()
		}
	}
}

// unpinEarlierFiles requires versionMutex. A file that cannot be removed stays until the next process releases it.
func (s *Store) unpinEarlierFiles() {
	earlier := s.earlier
	if earlier == nil || earlier.snapshotCount.Add(-1) > 0 {
		return
	}
	s.earlier = nil
	s.earlierRemoval.Go(func() {
		earlier.closeFiles()
		for _, number := range earlier.ownIndexNumbers {
			_ = diskfile.RemoveIfPresent(s.files.fileSystem, s.files.getPath(number, indexFileSuffix))
		}
		for _, file := range earlier.ownValueFiles {
			_ = diskfile.RemoveIfPresent(s.files.fileSystem, s.files.getPath(file.number, valueFileSuffix))
		}
	})
}

// closeEarlierFiles leaves the files that are still pinned on the disk.
func (s *Store) closeEarlierFiles() {
	s.versionMutex.Lock()
	s.earlier.closeFiles()
	s.earlier = nil
	s.versionMutex.Unlock()
	s.earlierRemoval.Wait()
}

// earlierSnapshot is a version from before Open. It counts as a snapshot of the store's earlierFiles.
type earlierSnapshot struct{ *storeVersion }

func (e earlierSnapshot) Release() {
	e.store.versionMutex.Lock()
	defer e.store.versionMutex.Unlock()
	e.store.unpinEarlierFiles()
}

// OpenEarlierSnapshot implements mvcc.Store. It rebuilds that version's index, which shares no memory with another.
func (s *Store) OpenEarlierSnapshot(versionNumber uint64) (mvcc.StoreSnapshot, error) {
	s.versionMutex.Lock()
	if s.earlier == nil || s.earlier.isReleased {
		s.versionMutex.Unlock()
		return nil, fmt.Errorf("store version %d is released", versionNumber)
	}
	s.earlier.snapshotCount.Add(1)
	snapshot := earlierSnapshot{&storeVersion{store: s, files: s.earlier.files, lastIndexNumber: versionNumber}}
	s.versionMutex.Unlock()
	if err := snapshot.loadIndex(); err != nil {
		snapshot.Release()
		return nil, fmt.Errorf("open store version %d: %w", versionNumber, err)
	}
	return snapshot, nil
}

func (e earlierSnapshot) loadIndex() error {
	ranges, _, err := e.store.files.rebuildRanges(e.lastIndexNumber)
	if err != nil {
		return err
	}
	var usages valueFileUsages
	e.index, usages = joinRanges(ranges)
	for number := range usages {
		if e.files[number] == nil {
			return fmt.Errorf("value file %d is removed", number)
		}
	}
	return nil
}

// ReleaseEarlierVersions implements mvcc.Store.
func (s *Store) ReleaseEarlierVersions() {
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	if s.earlier != nil && !s.earlier.isReleased {
		s.earlier.isReleased = true
		s.unpinEarlierFiles()
	}
}
