package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/rivenmoor/heptad/internal/state/layered"
)

// PebbleStore implements layered.Store on Pebble. On a full disk its writes wait until there is space.
type PebbleStore struct {
	directory *Directory
	guard     *guardedFS
	database  *pebble.DB
	staging   rangeStaging

	// userCount counts the calls that are using database, which panics once it is closed.
	userCount atomic.Int64
	isClosed  atomic.Bool

	snapshotMutex sync.Mutex
	snapshots     map[*pebble.Snapshot]struct{}

	corruptionOnce sync.Once
}

var _ layered.Store = (*PebbleStore)(nil)

// OpenPebbleStore opens the state store. It returns ErrCorrupt if the store's metadata is damaged or an
// earlier process found a damaged block.
func (d *Directory) OpenPebbleStore(options StoreOptions) (*PebbleStore, error) {
	if _, err := d.fileSystem.Stat(d.joinPath(corruptionFileName)); err == nil {
		return nil, fmt.Errorf("%w: an earlier run found damage, see %s", ErrCorrupt, d.joinPath(corruptionFileName))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := &PebbleStore{directory: d, guard: newGuardedFS(d.fileSystem, options.Logger), snapshots: map[*pebble.Snapshot]struct{}{}}
	pebbleOptions := buildPebbleOptions(options, s.guard)
	pebbleOptions.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = s.recordCorruption(info.Details) },
	}
	pebbleOptions.EnsureDefaults()
	if err := s.initializeStaging(pebbleOptions.MakeWriterOptions(0, sstable.TableFormatPebblev7)); err != nil {
		return nil, err
	}
	err := s.guard.runUntilFailure(func() (err error) {
		s.database, err = pebble.Open(d.joinPath(stateDirectoryName), pebbleOptions)
		if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || isSizeMismatch(err) {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return err
	})
	if err != nil {
		s.guard.stopModifications()
		return nil, fmt.Errorf("open state store: %w", err)
	}
	return s, nil
}

// isSizeMismatch recognizes a truncated table, for which Pebble has no error value.
func isSizeMismatch(err error) bool {
	return err != nil && strings.Contains(err.Error(), "size mismatch")
}

// recordCorruption fails the store, now and at the next start, and returns cause as an ErrCorrupt.
func (s *PebbleStore) recordCorruption(cause error) error {
	err := fmt.Errorf("%w: %w", ErrCorrupt, cause)
	s.corruptionOnce.Do(func() {
		markerError := writeFileAtomically(s.directory.fileSystem, s.directory.joinPath(corruptionFileName), []byte(cause.Error()+"\n"))
		s.guard.recordFailure(errors.Join(err, markerError))
	})
	return err
}

func (s *PebbleStore) classifyReadError(err error) error {
	if !pebble.IsCorruptionError(err) {
		return err
	}
	return s.recordCorruption(err)
}

// beginUse must be paired with endUse if it succeeds.
func (s *PebbleStore) beginUse() error {
	s.userCount.Add(1)
	if s.isClosed.Load() {
		s.endUse()
		return ErrClosed
	}
	return nil
}

func (s *PebbleStore) endUse() { s.userCount.Add(-1) }

func (s *PebbleStore) runWrite(write func() error) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	return s.guard.runUntilFailure(write)
}

// IsDiskFull reports whether a write is waiting for disk space, or for a file descriptor.
func (s *PebbleStore) IsDiskFull() bool { return s.guard.waitingWriteCount.Load() > 0 }

// ApplyWrites implements layered.Store. The batch becomes durable in one flush, which is atomic.
func (s *PebbleStore) ApplyWrites(writes []layered.Write) error {
	return s.runWrite(func() error {
		const batchHeaderBytes, recordOverheadBytes = 12, 11
		byteCount := batchHeaderBytes
		for _, write := range writes {
			byteCount += len(write.Key) + len(write.Value) + recordOverheadBytes
		}
		batch := s.database.NewBatchWithSize(byteCount)
		defer batch.Close()
		for _, write := range writes {
			var err error
			if write.Value == nil {
				err = batch.Delete(write.Key, nil)
			} else {
				err = batch.Set(write.Key, write.Value, nil)
			}
			if err != nil {
				return err
			}
		}
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		return s.database.Flush()
	})
}

// Close releases all snapshots and closes the store; later calls return ErrClosed. It waits for
// calls in progress, but not for disk space. After a failure, Pebble's memory and file descriptors
// are freed only when the process exits.
func (s *PebbleStore) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	defer s.guard.stopModifications()
	closed := make(chan error, 1)
	go func() { closed <- s.guard.runUntilFailure(s.closeDatabase) }()
	for {
		select {
		case err := <-closed:
			if s.guard.getFailure() != nil {
				return nil // The failed call has reported it, and no durable data is at stake.
			}
			return err
		case <-time.After(writeRetryInterval):
			if s.IsDiskFull() {
				s.guard.recordFailure(ErrClosed)
			}
		}
	}
}

func (s *PebbleStore) closeDatabase() error {
	for s.userCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	if err := s.guard.getFailure(); err != nil {
		return err // An abandoned write may still be inside Pebble.
	}
	s.staging.waitForWriters()
	var err error
	for snapshot := range s.snapshots {
		err = errors.Join(err, snapshot.Close())
	}
	return errors.Join(err, s.database.Close())
}
