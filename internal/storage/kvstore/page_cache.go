package kvstore

import (
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Together these bound the bytes behind which a WAL sync or a get can queue at the disk.
const (
	preloadReadBytes   = 1 << 20
	preloadReaderCount = 4
)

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
