// Package wal is a replica's write-ahead log. docs/internals/storage.md describes the format.
package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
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
	spareSuffix   = segmentSuffix + diskfile.TemporarySuffix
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

// WAL is the write-ahead log. Scrub and TakeRepairedPaths may run concurrently with its other methods.
type WAL struct {
	fileSystem         vfs.FS
	path               string
	preallocationBytes int

	mutex sync.Mutex
	// segments lists the segments, oldest first.
	segments      []segmentExtent
	sparePaths    []string
	repairedPaths []string
	// creationTimes has, by current path, the files that this process has created.
	creationTimes map[string]time.Time
	// active is the last segment, or nil in an empty WAL.
	active    *segmentWriter
	lastIndex uint64
	// isSealed makes the next frame start a segment, because the mirror of active may still have an end marker.
	isSealed bool
	// isRetryExpected reports that the last Append returned ErrDiskFull, perhaps after syncing a prefix.
	isRetryExpected bool
	failure         error
	buffer          []byte
	pendingCloses   sync.WaitGroup
}

// segmentExtent names a segment, and has the end of its synced frames.
type segmentExtent struct {
	firstIndex uint64
	endOffset  int
	// wasTruncated is that of the loadedSegment, until its file is rewritten.
	wasTruncated bool
}

type segmentWriter struct {
	file          vfs.File
	mirror        mirrorWriter
	salt          segmentSalt
	endOffset     int64
	fileBytes     int64
	hasFailedSync bool
}

// Open returns the WAL in the existing directory at path and its records, oldest first, all of which are durable. It
// drops a torn final write, and repairs a damaged segment from its mirror. It returns ErrCorrupt for other damage to
// anything that was synced (C4).
func Open(fileSystem vfs.FS, path string) (*WAL, []*wire.Record, error) {
	w := &WAL{fileSystem: fileSystem, path: path, preallocationBytes: defaultPreallocationBytes, creationTimes: map[string]time.Time{}}
	segments, obsoletePaths, err := w.loadSegments()
	if err != nil {
		return nil, nil, err
	}
	for _, obsoletePath := range obsoletePaths {
		if _, err := w.discardFile(obsoletePath); err != nil {
			return nil, nil, err
		}
	}
	if len(segments) == 0 {
		return w, nil, nil
	}
	if err := w.resumeSegments(segments); err != nil {
		return nil, nil, errors.Join(err, w.Close())
	}
	var records []*wire.Record
	for _, segment := range segments {
		records = append(records, segment.records...)
	}
	w.lastIndex = records[len(records)-1].Index
	return w, records, nil
}

func (w *WAL) getSegmentPath(firstIndex uint64) string { return w.getPath(firstIndex, segmentSuffix) }

func (w *WAL) getPath(firstIndex uint64, suffix string) string {
	return w.fileSystem.PathJoin(w.path, fmt.Sprintf("%020d%s", firstIndex, suffix))
}

// listFiles returns the first indexes of the segments and of the mirrors, in ascending order, and sets sparePaths.
func (w *WAL) listFiles() (segmentIndexes, mirrorIndexes []uint64, err error) {
	names, err := w.fileSystem.List(w.path)
	slices.Sort(names)
	for _, name := range names {
		path := w.fileSystem.PathJoin(w.path, name)
		digits, _, _ := strings.Cut(name, ".")
		index, _ := strconv.ParseUint(digits, 10, 64) // After an error, path equals neither path of index.
		switch {
		case path == w.getSegmentPath(index):
			segmentIndexes = append(segmentIndexes, index)
		case path == w.getMirrorPath(index):
			mirrorIndexes = append(mirrorIndexes, index)
		case strings.HasSuffix(name, spareSuffix):
			w.sparePaths = append(w.sparePaths, path)
		}
	}
	return segmentIndexes, mirrorIndexes, err
}

// resumeSegments repairs the files of segments, and reopens the last one. On a full disk it leaves a repair to Scrub.
func (w *WAL) resumeSegments(segments []*loadedSegment) error {
	var unmirroredSegments []*loadedSegment
	for _, segment := range segments {
		hasStaleMirror, err := w.repairSegment(segment)
		if errors.Is(err, diskfile.ErrDiskFull) {
			hasStaleMirror, err = true, w.syncMirror(segment.firstIndex)
		}
		if err != nil {
			return err
		}
		if !hasStaleMirror {
			unmirroredSegments = append(unmirroredSegments, segment)
		}
		w.isSealed = hasStaleMirror // That of the last segment remains.
		extent := segmentExtent{firstIndex: segment.firstIndex, endOffset: segment.endOffset}
		extent.wasTruncated = segment.wasTruncated && segment.isDamaged
		w.segments = append(w.segments, extent)
	}
	// Its sync of the directory also makes the removal of a mirror's end marker durable.
	if err := w.resumeSegment(segments[len(segments)-1]); err != nil {
		return err
	}
	for _, segment := range unmirroredSegments {
		if err := w.restoreMirror(segment); err != nil {
			return err
		}
	}
	return nil
}

func (w *WAL) getLastSegment() *segmentExtent { return &w.segments[len(w.segments)-1] }

// resumeSegment reopens the last segment. A killed process may have left its name or its last frame
// in the page cache only, so both are synced. After a failed sync Linux keeps that frame in clean pages,
// which no later sync writes, so it is first written again.
func (w *WAL) resumeSegment(content *loadedSegment) (err error) {
	if w.active, err = openSegmentWriter(w.fileSystem, w.getSegmentPath(w.getLastSegment().firstIndex)); err != nil {
		return err
	}
	w.active.salt = content.salt
	if err := diskfile.SyncDirectory(w.fileSystem, w.path); err != nil {
		return err
	}
	frameOffset := int64(content.endOffset - len(content.unmarkedFrame))
	if _, err := w.active.file.WriteAt(content.unmarkedFrame, frameOffset); err != nil {
		return diskfile.ClassifyWriteError(err)
	}
	if content.isDamaged { // The marker's page may be unreadable.
		w.active.endOffset = int64(content.endOffset)
		return diskfile.ClassifyFatalError(w.active.file.SyncData())
	}
	return w.active.syncUpTo(int64(content.endOffset))
}

// Append writes records, whose indexes continue the WAL's, and syncs them. A crash keeps a prefix;
// that prefix ends only before a record that starts a segment, or after 16 MiB.
//
// After ErrDiskFull, call Append again with the same records, which more may follow. After ErrFatal,
// every call fails.
func (w *WAL) Append(records []*wire.Record) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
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
	if w.active == nil || w.isSealed || records[0].StartsSegment {
		err = w.startSegment(records)
	} else {
		err = w.writeRecords(w.active, nil, records)
	}
	if err != nil {
		return err
	}
	extent := w.getLastSegment()
	startOffset := extent.endOffset
	w.lastIndex, extent.endOffset = records[len(records)-1].Index, int(w.active.endOffset)
	return w.writeMirror(&w.active.mirror, w.buffer[:extent.endOffset-startOffset], startOffset)
}

// startSegment writes the header and the first frame to a spare or new file, then renames it.
func (w *WAL) startSegment(records []*wire.Record) error {
	path := w.getSegmentPath(records[0].Index)
	segment, err := w.writeSpare(path, records)
	if err != nil {
		return err
	}
	if err := w.renameFile(w.sparePaths[0], path); err != nil {
		return errors.Join(err, segment.file.Close())
	}
	previous := w.active
	w.active, w.sparePaths, w.isSealed = segment, w.sparePaths[1:], false
	w.segments = append(w.segments, segmentExtent{firstIndex: records[0].Index})
	return errors.Join(w.openMirror(&segment.mirror, records[0].Index), w.closeFiles(previous))
}

// writeSpare writes the start of the segment at path to sparePaths[0], which it creates if there is no spare. It
// discards each damaged spare, so that no later start meets it again.
func (w *WAL) writeSpare(path string, records []*wire.Record) (*segmentWriter, error) {
	for {
		isNewFile := len(w.sparePaths) == 0
		if isNewFile {
			w.sparePaths = append(w.sparePaths, path+diskfile.TemporarySuffix)
			w.creationTimes[w.sparePaths[0]] = time.Now()
		}
		sparePath, hasFailedSync := w.sparePaths[0], false
		segment, err := openSegmentWriter(w.fileSystem, sparePath)
		if err == nil {
			_, _ = rand.Read(segment.salt[:]) // crypto/rand.Read never fails.
			envelope := diskfile.EncodeEnvelope(segmentMagic, diskfile.FormatVersion, segment.salt[:])
			if err = w.writeRecords(segment, envelope, records); err == nil {
				return segment, nil
			}
			err, hasFailedSync = errors.Join(err, segment.file.Close()), segment.hasFailedSync
		}
		if isNewFile || !diskfile.IsDamageReport(err) {
			return nil, err
		}
		w.reportDamage(sparePath)
		w.sparePaths = w.sparePaths[1:]
		delete(w.creationTimes, sparePath)
		if _, removalErr := w.discardFile(sparePath); removalErr != nil || hasFailedSync {
			return nil, errors.Join(err, removalErr)
		}
	}
}

// closeFiles accepts a nil segment.
func (w *WAL) closeFiles(segment *segmentWriter) error {
	if segment == nil {
		return nil
	}
	return errors.Join(w.closeMirror(&segment.mirror), diskfile.ClassifyFatalError(segment.file.Close()))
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

// writeRecords writes prefix and one frame at the segment's end, and syncs them. w.buffer then starts with them.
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
		s.hasFailedSync = true
		return diskfile.ClassifyFatalError(err)
	}
	s.endOffset = endOffset
	if _, err := s.file.WriteAt(encodeSyncMarker(s.salt), endOffset); !diskfile.IsDiskFull(err) {
		return diskfile.ClassifyFatalError(err)
	}
	return nil
}

// Truncate removes the segments whose records are all below index, but never the last one. It also
// works on a full disk.
func (w *WAL) Truncate(index uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Each removal is synced before the next, or a crash could leave a gap.
	for w.failure == nil && len(w.segments) > 1 && w.segments[1].firstIndex <= index {
		w.failure = w.removeSegment(w.segments[0].firstIndex)
		w.segments = w.segments[1:]
	}
	return w.failure
}

func (w *WAL) removeSegment(firstIndex uint64) error {
	if _, err := w.discardFile(w.getMirrorPath(firstIndex)); err != nil {
		return err
	}
	path := w.getSegmentPath(firstIndex)
	if len(w.sparePaths) < maxSpareCount && !w.isRetryExpected && time.Since(w.creationTimes[path]) < maxReusedFileAge {
		err := w.renameFile(path, path+diskfile.TemporarySuffix)
		if !errors.Is(err, diskfile.ErrDiskFull) && !errors.Is(err, fs.ErrNotExist) {
			w.sparePaths = append(w.sparePaths, path+diskfile.TemporarySuffix)
			return err
		}
	}
	delete(w.creationTimes, path)
	if err := w.removeFile(path); err != nil {
		return err
	}
	return diskfile.SyncDirectory(w.fileSystem, w.path)
}

// removeFile removes a file, if it exists, without syncing the directory.
func (w *WAL) removeFile(path string) error {
	// The kernel frees the pages and blocks at the last close, which takes milliseconds that no append should wait for.
	if file, err := w.fileSystem.Open(path); err == nil {
		defer func() { w.pendingCloses.Go(func() { _ = file.Close() }) }()
	}
	if err := w.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return diskfile.ClassifyFatalError(err)
	}
	return nil
}

// Close closes the WAL. Every appended record is already durable.
func (w *WAL) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingCloses.Wait()
	active := w.active
	if active != nil { // Even after a failure, no later frame was acknowledged. The mirror may lack anything.
		_ = w.writeMirror(&active.mirror, encodeSyncMarker(active.salt), int(active.endOffset))
	}
	w.active, w.failure = nil, diskfile.ErrClosed
	return w.closeFiles(active)
}
