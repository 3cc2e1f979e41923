package kvstore

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/kvstore/keyindex"
)

// Together these bound the bytes behind which a WAL sync or a get can queue at the disk.
const (
	preloadReadBytes   = 1 << 20
	preloadReaderCount = 4
)

// readaheadsPerMiss cost about as much CPU time as a few misses take.
const readaheadsPerMiss = 1024

// maxReadaheadEntryCount index entries take about as long to scan as one read from the disk.
const maxReadaheadEntryCount = 4096

// PreloadValues reads up to maxBytes of the value files into the kernel's page cache, the newest first. After
// a reboot each get and each executed write would otherwise wait for a random read, for minutes. It returns
// early when the store is closed.
func (s *Store) PreloadValues(maxBytes uint64) {
	snapshot, err := s.OpenSnapshot()
	if err != nil {
		return
	}
	defer snapshot.Release()
	files := snapshot.(*storeVersion).files
	var readBytes atomic.Uint64
	var readers errgroup.Group
	readers.SetLimit(preloadReaderCount)
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		if files[number].file == nil {
			continue
		}
		readers.Go(func() (err error) {
			buffer := make([]byte, preloadReadBytes)
			for offset := int64(0); err == nil && readBytes.Load() < maxBytes; offset += preloadReadBytes {
				err = s.runRead(func() error {
					byteCount, err := files[number].file.ReadAt(buffer, offset)
					readBytes.Add(uint64(byteCount))
					return err
				})
			}
			return err
		})
	}
	_ = readers.Wait() // Each file ends in io.EOF. A get reports any other error, if it affects a live value.
}

// readCachedValue is readValue, but returns mvcc.ErrNotCached instead of waiting for the disk.
func (f *valueFile) readCachedValue(buffer []byte, location valueLocation) ([]byte, error) {
	if f.file != nil {
		value := takeSpareBytes(buffer, location.length)
		switch err := readCachedBytes(f.file, value, int64(location.offset)); {
		case errors.Is(err, mvcc.ErrNotCached):
			return nil, err
		case err == nil && location.verifyValue(value) == nil:
			return value, nil
		}
	}
	return f.readValue(buffer, location)
}

// prefetchValues starts the disk reads of all keys at once. That costs a system call per key, so it only follows a
// miss of the page cache, for which it tests one value per call.
func (v *storeVersion) prefetchValues(keys [][]byte) {
	remainingCount, isTested := &v.store.readaheadCount, false
	for _, key := range keys {
		reference := v.index.Get(key)
		if reference == nil && remainingCount.Load() <= 0 {
			return
		} else if reference == nil {
			continue
		}
		location, isInFile := decodeLocation(reference)
		if !isInFile || v.files[location.fileNumber].file == nil {
			continue
		}
		file := v.files[location.fileNumber].file
		if !isTested && errors.Is(readCachedBytes(file, make([]byte, 1), int64(location.offset)), mvcc.ErrNotCached) {
			remainingCount.Store(readaheadsPerMiss)
		}
		isTested = true
		if remainingCount.Add(-1) < 0 {
			return
		}
		startReadahead(file, int64(location.offset), int64(location.length))
	}
}

// relocationReader reads the values that a sweep moves. They are the least used ones, so they are often on the disk.
type relocationReader struct {
	values *valueLog
	index  keyindex.Tree
	buffer []byte
	// startedCount is the number of further values whose reads have started.
	startedCount int
}

// readValue takes the keys in ascending order, and returns a value that is valid until the next call.
func (r *relocationReader) readValue(key []byte, location valueLocation) (_ []byte, err error) {
	file := r.values.files[location.fileNumber]
	if r.startedCount == 0 {
		if r.buffer, err = file.readCachedValue(r.buffer[:0], location); !errors.Is(err, mvcc.ErrNotCached) {
			return r.buffer, err
		}
		r.startReads(key)
	}
	r.startedCount = max(0, r.startedCount-1)
	r.buffer, err = file.readValue(r.buffer[:0], location)
	return r.buffer, err
}

// startReads starts the disk reads of the next values to move, from startKey on.
func (r *relocationReader) startReads(startKey []byte) {
	entryCount := 0
	r.index.Scan(startKey, nil, func(_, reference []byte) bool {
		if location, isInFile := decodeLocation(reference); isInFile && r.values.isSparse(location.fileNumber) {
			if file := r.values.files[location.fileNumber].file; file != nil {
				startReadahead(file, int64(location.offset), int64(location.length))
			}
			r.startedCount++
		}
		entryCount++
		return r.startedCount < mvcc.MaxPrefetchCount && entryCount < maxReadaheadEntryCount
	})
}
