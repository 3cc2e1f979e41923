package kvstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

// RunFileScrub verifies every index file within fileScrubPeriod, plus that time again for each
// fileScrubPeriodBytes of the index.
const (
	fileScrubPeriod      = time.Minute
	fileScrubPeriodBytes = 64 << 20
)

// RunFileScrub verifies what only the next start would read, until ctx ends or the store fails: the index files and the
// names of the value files. The open store has both contents, so their repair needs no peer.
func (s *Store) RunFileScrub(ctx context.Context) {
	for {
		var headers []indexHeader
		var period time.Duration
		err := s.runWrite(func() error {
			headers = slices.Clone(s.indexHeaders)
			period = fileScrubPeriod * time.Duration(1+s.current.index.GetByteCount()/fileScrubPeriodBytes)
			return s.expireUnlinkedFiles()
		})
		if err != nil {
			return // The next commit returns the same error.
		}
		for _, header := range headers {
			select {
			case <-time.After(period / time.Duration(len(headers))):
			case <-ctx.Done():
				return
			}
			if s.scrubIndexFile(header.number) != nil {
				return
			}
		}
	}
}

func (s *Store) expireUnlinkedFiles() error {
	for number, file := range s.values.files {
		if _, err := s.files.fileSystem.Stat(s.files.getPath(number, valueFileSuffix)); errors.Is(err, fs.ErrNotExist) {
			if err := s.values.expireFile(file); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) scrubIndexFile(number uint64) error {
	// The next start may follow a reboot, so the copy in the page cache proves nothing.
	diskfile.DropCachedFile(s.files.fileSystem, s.files.getPath(number, indexFileSuffix))
	_, damage := s.files.readIndexFile(number)
	if !errors.Is(damage, diskfile.ErrCorrupt) {
		return nil
	}
	return s.runWrite(func() error {
		if isNeeded := s.unloaded == nil && number >= s.indexHeaders[0].number; !isNeeded {
			return nil
		}
		s.guard.logger.Warn("an index file of the state is damaged, and is rewritten from memory", "error", damage)
		s.indexRepairCount.Add(1)
		return s.commitWholeIndex(copyRange(s.current.index, nil, nil))
	})
}

// GetIndexRepairCount returns how often the store has found its index files damaged.
func (s *Store) GetIndexRepairCount() uint64 { return s.indexRepairCount.Load() }
