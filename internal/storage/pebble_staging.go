package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/state/layered"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxStagingWriterCount bounds the ranges that are being written, and so their memory.
const maxStagingWriterCount = 8

// rangeStaging writes each staged range as one sorted table with a range deletion. Pebble ingests a
// set of such tables atomically and by hard link, so a restore writes its data once.
type rangeStaging struct {
	writerOptions sstable.WriterOptions
	// mutex serializes the staging calls, not the background writers.
	mutex sync.Mutex
	// writerSlots holds one element per background writer.
	writerSlots chan struct{}
	writers     sync.WaitGroup
}

func (r *rangeStaging) waitForWriters() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writers.Wait()
}

func (s *PebbleStore) initializeStaging(writerOptions sstable.WriterOptions) error {
	s.staging.writerOptions, s.staging.writerSlots = writerOptions, make(chan struct{}, maxStagingWriterCount)
	path := s.directory.joinPath(stagingDirectoryName)
	if err := s.directory.fileSystem.RemoveAll(path); err != nil {
		return classifyWriteError(err)
	}
	return createDirectory(s.directory.fileSystem, path)
}

func (s *PebbleStore) getStagedPath(id wire.Digest) string {
	return s.directory.joinPath(stagingDirectoryName, id.String()+".sst")
}

// StageRange implements layered.Store. It writes in the background, so that the disk works while the
// caller verifies the next chunk; a later call reports a failure.
func (s *PebbleStore) StageRange(id wire.Digest, content layered.Range) error {
	return s.runWrite(func() error {
		s.staging.mutex.Lock()
		defer s.staging.mutex.Unlock()
		s.staging.writerSlots <- struct{}{}
		s.staging.writers.Go(func() {
			if err := s.writeTable(s.getStagedPath(id), content); err != nil {
				s.guard.recordFailure(classifyFatalError(fmt.Errorf("stage range %s: %w", id, err)))
			}
			<-s.staging.writerSlots
		})
		return nil
	})
}

func (s *PebbleStore) writeTable(path string, content layered.Range) error {
	file, err := s.guard.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.staging.writerOptions)
	// The deletion gets the same sequence number as the records, so it covers only older data.
	err = writer.DeleteRange(content.Start, content.End)
	for index := 0; index < len(content.Records) && err == nil; index++ {
		err = writer.Set(content.Records[index].Key, content.Records[index].Value)
	}
	return errors.Join(err, writer.Close()) // Close syncs the file.
}

// DiscardRange implements layered.Store.
func (s *PebbleStore) DiscardRange(id wire.Digest) error {
	return s.runWrite(func() error {
		s.staging.waitForWriters()
		return removeIfPresent(s.guard, s.getStagedPath(id))
	})
}

// InstallRanges implements layered.Store.
func (s *PebbleStore) InstallRanges(ids []wire.Digest) error {
	paths := make([]string, len(ids))
	for index, id := range ids {
		paths[index] = s.getStagedPath(id)
	}
	return s.runWrite(func() error {
		s.staging.waitForWriters()
		if err := s.guard.getFailure(); err != nil {
			return err
		}
		return s.database.Ingest(context.Background(), paths)
	})
}
