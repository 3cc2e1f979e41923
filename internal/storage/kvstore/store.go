// Package kvstore implements mvcc.Store on a disk. docs/internals/storage.md describes the formats.
package kvstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxBackgroundWriteCount staged ranges are written at a time, each to another file, because the kernel
// serializes the writes to one.
const maxBackgroundWriteCount = 4

// Options configures a Store.
type Options struct {
	// Logger receives a warning when a write starts to wait. If it is nil, that is discarded.
	Logger *slog.Logger
	// IsTemporary makes a write fail instead of waiting for disk space or a file descriptor.
	IsTemporary bool
	// KeepsEarlierVersions makes Open leave the files of earlier versions until ReleaseEarlierVersions.
	KeepsEarlierVersions bool
}

// Store implements mvcc.Store with an index of all keys in memory and the values in append-only
// files. On a full disk its writes wait until there is space.
type Store struct {
	guard writeGuard
	files storeFiles

	// A background write holds one of writeSlots, and any other holds all.
	writeSlots *semaphore.Weighted
	// writeMutex guards the fields below it.
	writeMutex sync.Mutex
	values     valueLog
	// indexHeaders describes the index files that are needed, oldest first. It is not empty.
	indexHeaders []indexHeader
	// obsoleteIndexNumbers lists the index files that current does not need, and that are not removed yet.
	obsoleteIndexNumbers []uint64
	staged               map[wire.Digest]stagedRange
	// unloaded is not nil from a start with a damaged index until the next commit.
	unloaded *unloadedFiles
	// olderVersions holds the predecessors of current that may still have snapshots.
	olderVersions []*storeVersion

	// versionMutex makes loading current and counting its snapshot atomic. Writers hold both mutexes.
	versionMutex sync.Mutex
	current      *storeVersion
	// earlier is nil once nothing pins it. earlierRemoval then waits for the removal of its files.
	earlier        *earlierFiles
	earlierRemoval sync.WaitGroup

	// readMutex is held for reading while a snapshot reads a file, so that Close can wait for that.
	readMutex sync.RWMutex
	isClosed  atomic.Bool

	indexRepairCount atomic.Uint64
	// readaheadCount, if positive, is how many more values prefetchValues assumes to be on the disk.
	readaheadCount atomic.Int64
}

var _ mvcc.Store = (*Store)(nil)

// Open opens the store in the existing directory at path. If the index is damaged, the store is empty, and its first
// commit replaces the files. A temporary store returns ErrCorrupt instead.
func Open(fileSystem vfs.FS, path string, options Options) (*Store, error) {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return nil, fmt.Errorf("open state store: %w", err)
	}
	s := &Store{staged: map[wire.Digest]stagedRange{}}
	s.writeSlots = semaphore.NewWeighted(maxBackgroundWriteCount)
	s.guard.logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s.guard.isTemporary = options.IsTemporary
	s.files = storeFiles{fileSystem: fileSystem, path: path, guard: &s.guard, directory: directory}
	s.values = valueLog{directory: &s.files, targetFileBytes: defaultValueFileBytes, files: map[uint64]*valueFile{}}
	if err := s.loadFiles(options.KeepsEarlierVersions); err != nil {
		return nil, errors.Join(fmt.Errorf("open state store: %w", err), s.Close())
	}
	return s, nil
}

// runWrite makes any error of write final, because write may leave the bookkeeping half updated.
func (s *Store) runWrite(write func() error) error {
	defer s.acquireWriteSlots(maxBackgroundWriteCount)()
	return s.lockAndWrite(write)
}

// startWrite runs write in the background, beside other such writes but no call of runWrite. write must use
// lockAndWrite for shared state and for errors, which later writes return.
func (s *Store) startWrite(write func()) error {
	release := s.acquireWriteSlots(1)
	err := s.guard.getFailure()
	go func() {
		defer release()
		write()
	}()
	return err
}

func (s *Store) acquireWriteSlots(count int64) (release func()) {
	_ = s.writeSlots.Acquire(context.Background(), count) // It fails only if the context ends.
	return func() { s.writeSlots.Release(count) }
}

func (s *Store) lockAndWrite(write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.guard.getFailure(); err != nil {
		return err
	}
	if err := write(); err != nil {
		return s.guard.recordFailure(err)
	}
	return nil
}

// IsDiskFull reports whether a write is waiting for disk space, or for a file descriptor.
func (s *Store) IsDiskFull() bool { return s.guard.waitingCount.Load() > 0 }

// commitIndex makes index durable through file, publishes it, and removes the files that it obsoletes.
func (s *Store) commitIndex(index keyindex.Tree, file indexFile) error {
	if err := s.values.committing.syncValues(); err != nil {
		return err
	}
	if err := s.files.writeIndexFile(file); err != nil {
		return err
	}
	for s.indexHeaders = append(s.indexHeaders, file.indexHeader); file.supersedes(s.indexHeaders[0]); s.indexHeaders = s.indexHeaders[1:] {
		s.obsoleteIndexNumbers = append(s.obsoleteIndexNumbers, s.indexHeaders[0].number)
	}
	s.publishIndex(index)
	return errors.Join(s.removeUnloadedFiles(), s.removeUnusedFiles())
}

// removeUnusedFiles spares the index files of a version with snapshots too, so that a later process can open it.
func (s *Store) removeUnusedFiles() error {
	s.olderVersions = slices.DeleteFunc(s.olderVersions, func(version *storeVersion) bool { return version.snapshotCount.Load() == 0 })
	var keptNumbers []uint64
	for _, number := range s.obsoleteIndexNumbers {
		if slices.ContainsFunc(s.olderVersions, func(version *storeVersion) bool { return version.hasIndexFile(number) }) {
			keptNumbers = append(keptNumbers, number)
		} else if err := s.files.removeFile(number, indexFileSuffix); err != nil {
			return err
		}
	}
	s.obsoleteIndexNumbers = keptNumbers
	return s.values.removeUnusedFiles(func(number uint64) bool {
		hasFile := func(version *storeVersion) bool { return version.files[number] != nil }
		return hasFile(s.current) || slices.ContainsFunc(s.olderVersions, hasFile)
	})
}

func (s *Store) publishIndex(index keyindex.Tree) {
	version := &storeVersion{store: s, index: index, files: make(map[uint64]*valueFile, len(s.values.files))}
	version.firstIndexNumber, version.lastIndexNumber = s.indexHeaders[0].number, s.getLastHeader().number
	for number, file := range s.values.files {
		if file.liveBytes > 0 {
			version.files[number] = file
		}
	}
	if s.current != nil {
		s.olderVersions = append(s.olderVersions, s.current)
	}
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	s.current = version
}

// Close closes the store; later calls, also of its snapshots, return ErrClosed. It waits for calls in
// progress, but not for disk space.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	_ = s.guard.recordFailure(diskfile.ErrClosed)
	defer s.acquireWriteSlots(maxBackgroundWriteCount)()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.closeEarlierFiles()
	return errors.Join(s.values.closeFiles(), s.files.directory.Close())
}
