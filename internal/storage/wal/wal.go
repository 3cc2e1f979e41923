// Package wal is a replica's write-ahead log. docs/internals/storage.md describes the format.
package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	segmentSuffix = ".wal"
	// maxSpareCount bounds the truncated segment files that are kept for reuse. Overwriting allocated
	// blocks changes no metadata, which makes fdatasync cheap.
	maxSpareCount = 4
	// maxReusedFileAge bounds the life of old records in the part of a reused file that is not overwritten.
	maxReusedFileAge = 10 * time.Minute
	// A frame below smallFrameBytes that extends its file is followed by zeros that preallocate it,
	// for the same reason. Larger frames amortize the metadata write, and zeros would halve their
	// bandwidth.
	smallFrameBytes           = 32 << 10
	defaultPreallocationBytes = 256 << 10
	// fullFrameBytes is the size at which a batch continues in another frame.
	fullFrameBytes = 16 << 20
)

// WAL is the write-ahead log. It belongs to one goroutine at a time.
type WAL struct {
	fileSystem         vfs.FS
	path               string
	preallocationBytes int
	// firstIndexes names the segments, oldest first.
	firstIndexes []uint64
	sparePaths   []string
	// creationTimes has, by current path, the files that this process has created.
	creationTimes map[string]time.Time
	// active is the last segment, or nil in an empty WAL.
	active    *segmentWriter
	lastIndex uint64
	// isRetryExpected reports that the last Append returned ErrDiskFull, perhaps after syncing a prefix.
	isRetryExpected bool
	failure         error
	buffer          []byte
	pendingCloses   sync.WaitGroup
}

type segmentWriter struct {
	file      vfs.File
	salt      segmentSalt
	endOffset int64
	fileBytes int64
}

// Open returns the WAL in the existing directory at path and its records, oldest first, all of which are durable. It drops a torn
// final write, and returns ErrCorrupt for damage to anything that was synced (C4).
func Open(fileSystem vfs.FS, path string) (*WAL, []*wire.Record, error) {
	w := &WAL{fileSystem: fileSystem, path: path, preallocationBytes: defaultPreallocationBytes, creationTimes: map[string]time.Time{}}
	if err := w.listFiles(); err != nil {
		return nil, nil, err
	}
	var records []*wire.Record
	var content segmentContent
	for _, firstIndex := range w.firstIndexes {
		path := w.getSegmentPath(firstIndex)
		if len(records) > 0 && firstIndex != w.lastIndex+1 {
			return nil, nil, fmt.Errorf("%w: WAL segment %s follows record %d", diskfile.ErrCorrupt, path, w.lastIndex)
		}
		data, err := diskfile.ReadFile(w.fileSystem, path)
		if err == nil {
			content, err = decodeSegment(data, firstIndex)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("WAL segment %s: %w", path, err)
		}
		records = append(records, content.records...)
		w.lastIndex = records[len(records)-1].Index
	}
	if len(records) > 0 {
		if err := w.resumeSegment(content); err != nil {
			return nil, nil, errors.Join(err, w.Close())
		}
	}
	return w, records, nil
}

func (w *WAL) getSegmentPath(firstIndex uint64) string {
	return w.fileSystem.PathJoin(w.path, fmt.Sprintf("%020d%s", firstIndex, segmentSuffix))
}

func (w *WAL) listFiles() error {
	names, err := w.fileSystem.List(w.path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := w.fileSystem.PathJoin(w.path, name)
		if strings.HasSuffix(name, segmentSuffix+diskfile.TemporarySuffix) {
			w.sparePaths = append(w.sparePaths, path)
		} else if index, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); err == nil && path == w.getSegmentPath(index) {
			w.firstIndexes = append(w.firstIndexes, index)
		}
	}
	return nil
}

// resumeSegment reopens the last segment. A killed process may have left its name or its last frame
// in the page cache only, so both are synced. After a failed sync Linux keeps that frame in clean pages,
// which no later sync writes, so it is first written again.
func (w *WAL) resumeSegment(content segmentContent) (err error) {
	if w.active, err = openSegmentWriter(w.fileSystem, w.getSegmentPath(w.firstIndexes[len(w.firstIndexes)-1])); err != nil {
		return err
	}
	w.active.salt = content.salt
	if err := diskfile.SyncDirectory(w.fileSystem, w.path); err != nil {
		return err
	}
	if _, err := w.active.file.WriteAt(content.unmarkedFrame, int64(content.endOffset-len(content.unmarkedFrame))); err != nil {
		return diskfile.ClassifyWriteError(err)
	}
	return w.active.syncUpTo(int64(content.endOffset))
}

// Append writes records, whose indexes continue the WAL's, and syncs them. A crash keeps a prefix;
// that prefix ends only before a record that starts a segment, or after 16 MiB.
//
// After ErrDiskFull, call Append again with the same records, which more may follow. After ErrFatal,
// every call fails.
func (w *WAL) Append(records []*wire.Record) error {
	if w.failure != nil {
		return w.failure
	}
	for w.isRetryExpected && w.active != nil && len(records) > 0 && records[0].Index <= w.lastIndex {
		records = records[1:]
	}
	for position, record := range records {
		expectedIndex := w.lastIndex + 1 + uint64(position)
		if w.active == nil {
			expectedIndex = records[0].Index + uint64(position)
		}
		if record.Index != expectedIndex {
			return fmt.Errorf("WAL record has index %d, expected %d", record.Index, expectedIndex)
		}
	}
	var err error
	for len(records) > 0 && err == nil {
		count := countFrameRecords(records)
		err = w.writeFrame(records[:count])
		records = records[count:]
	}
	w.isRetryExpected = errors.Is(err, diskfile.ErrDiskFull)
	return w.recordFailure(err)
}

func (w *WAL) recordFailure(err error) error {
	if err != nil && !errors.Is(err, diskfile.ErrDiskFull) {
		w.failure = err
	}
	return err
}

func countFrameRecords(records []*wire.Record) int {
	count, byteCount := 1, records[0].SizeVT()
	for ; count < len(records) && !records[count].StartsSegment && byteCount < fullFrameBytes; count++ {
		byteCount += records[count].SizeVT()
	}
	return count
}

func (w *WAL) writeFrame(records []*wire.Record) (err error) {
	if w.active == nil || records[0].StartsSegment {
		err = w.startSegment(records)
	} else {
		err = w.writeRecords(w.active, nil, records)
	}
	if err == nil {
		w.lastIndex = records[len(records)-1].Index
	}
	return err
}

// startSegment writes the header and the first frame to a spare or new file, then renames it.
func (w *WAL) startSegment(records []*wire.Record) error {
	path := w.getSegmentPath(records[0].Index)
	if len(w.sparePaths) == 0 {
		w.sparePaths = append(w.sparePaths, path+diskfile.TemporarySuffix)
		w.creationTimes[w.sparePaths[0]] = time.Now()
	}
	segment, err := openSegmentWriter(w.fileSystem, w.sparePaths[0])
	if err != nil {
		return err
	}
	_, _ = rand.Read(segment.salt[:]) // crypto/rand.Read never fails.
	if err = w.writeRecords(segment, diskfile.EncodeEnvelope(segmentMagic, diskfile.FormatVersion, segment.salt[:]), records); err == nil {
		err = w.renameFile(w.sparePaths[0], path)
	}
	if err != nil {
		return errors.Join(err, segment.file.Close())
	}
	previous := w.active
	w.active, w.sparePaths, w.firstIndexes = segment, w.sparePaths[1:], append(w.firstIndexes, records[0].Index)
	if previous == nil {
		return nil
	}
	return diskfile.ClassifyFatalError(previous.file.Close())
}

func (w *WAL) renameFile(oldPath, newPath string) error {
	err := diskfile.RenameDurably(w.fileSystem, oldPath, newPath)
	if err == nil {
		w.creationTimes[newPath] = w.creationTimes[oldPath]
		delete(w.creationTimes, oldPath)
	}
	return err
}

func openSegmentWriter(fileSystem vfs.FS, path string) (*segmentWriter, error) {
	file, err := diskfile.OpenPrivateFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(diskfile.ClassifyFatalError(err), file.Close())
	}
	return &segmentWriter{file: file, fileBytes: info.Size()}, nil
}

// writeRecords writes prefix and one frame at the segment's end, and syncs them.
func (w *WAL) writeRecords(segment *segmentWriter, prefix []byte, records []*wire.Record) error {
	data := appendFrame(append(w.buffer[:0], prefix...), segment.salt, records)
	endOffset := segment.endOffset + int64(len(data))
	if endOffset+frameHeaderBytes > segment.fileBytes {
		zeroCount := frameHeaderBytes // The sync marker needs no allocation either.
		if len(data) < smallFrameBytes {
			zeroCount = w.preallocationBytes
		}
		data = append(data, make([]byte, zeroCount)...)
	}
	w.buffer = data
	if _, err := segment.file.WriteAt(data, segment.endOffset); err != nil {
		return diskfile.ClassifyWriteError(err)
	}
	segment.fileBytes = max(segment.fileBytes, segment.endOffset+int64(len(data)))
	return segment.syncUpTo(endOffset)
}

// syncUpTo syncs the file, whose frames end at endOffset, then writes the sync marker. The marker
// only improves the detection of damage, so it is not synced and a full disk may omit it.
func (s *segmentWriter) syncUpTo(endOffset int64) error {
	if err := s.file.SyncData(); err != nil {
		return diskfile.ClassifyFatalError(err)
	}
	s.endOffset = endOffset
	if _, err := s.file.WriteAt(encodeFrameHeader(s.salt, nil), endOffset); !diskfile.IsDiskFull(err) {
		return diskfile.ClassifyFatalError(err)
	}
	return nil
}

// Truncate removes the segments whose records are all below index, but never the last one. It also
// works on a full disk.
func (w *WAL) Truncate(index uint64) error {
	// Each removal is synced before the next, or a crash could leave a gap.
	for w.failure == nil && len(w.firstIndexes) > 1 && w.firstIndexes[1] <= index {
		w.failure = w.removeSegment(w.getSegmentPath(w.firstIndexes[0]))
		w.firstIndexes = w.firstIndexes[1:]
	}
	return w.failure
}

func (w *WAL) removeSegment(path string) error {
	if len(w.sparePaths) < maxSpareCount && !w.isRetryExpected && time.Since(w.creationTimes[path]) < maxReusedFileAge {
		err := w.renameFile(path, path+diskfile.TemporarySuffix)
		if !errors.Is(err, diskfile.ErrDiskFull) {
			w.sparePaths = append(w.sparePaths, path+diskfile.TemporarySuffix)
			return err
		}
	}
	delete(w.creationTimes, path)
	// The kernel frees the pages and blocks at the last close, which takes milliseconds that no append should wait for.
	if file, err := w.fileSystem.Open(path); err == nil {
		defer func() { w.pendingCloses.Go(func() { _ = file.Close() }) }()
	}
	if err := w.fileSystem.Remove(path); err != nil {
		return diskfile.ClassifyFatalError(err)
	}
	return diskfile.SyncDirectory(w.fileSystem, w.path)
}

// Close closes the WAL. Every appended record is already durable.
func (w *WAL) Close() error {
	w.pendingCloses.Wait()
	active := w.active
	w.active, w.failure = nil, diskfile.ErrClosed
	if active == nil {
		return nil
	}
	return active.file.Close()
}
