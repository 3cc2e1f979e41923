package auditlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

const (
	auditMagic = "HEPTADAU"
	// A segment's name holds its serial number, the key of its first frame and its company.
	auditNameFormat      = "%020d-%020d-%s"
	auditKeyRangeBytes   = 16
	frameOverheadBytes   = diskfile.EnvelopeHeaderBytes + auditKeyRangeBytes + diskfile.ChecksumBytes
	maxAuditSegmentBytes = 2 << 20
	minAuditSegmentCount = 32
)

// Frame is an opaque part of one company's audit log, which covers a range of indexes or times.
type Frame struct {
	FirstKey, LastKey uint64
	Content           []byte
}

// Segment describes one file of frames.
type Segment struct {
	Serial, FirstKey         uint64
	byteCount, exportedBytes int64
}

type segmentStream struct {
	company   string
	segments  []Segment // By serial number.
	byteCount int64
	// file is the last segment while this process appends to it.
	file       vfs.File
	isUnsynced bool
	// submittedBytes of that file have been handed to the disk.
	submittedBytes int64
	// lastKey is the LastKey of the last frame that this process has appended.
	lastKey uint64
	// lastDeleted is the last segment that this process has deleted.
	lastDeleted Segment
	// mayHaveEarlierLoss reports that an earlier process deleted a segment, of any stream, before this stream's first.
	mayHaveEarlierLoss bool
}

// Segments is a directory of segment files within a byte budget. One goroutine calls Append, Sync
// and Close; the other methods are safe for concurrent use. A process never appends to the segment of
// an earlier one, so a torn tail needs no repair.
type Segments struct {
	fileSystem vfs.FS
	path       string
	maxBytes   int64
	byteCount  int64
	lastSerial uint64
	hasNewFile bool
	// keepsEmptiedStreams replaces a stream's last segment by an empty one, before which a fetch reports the gap.
	keepsEmptiedStreams bool
	// pendingError is a failed writeback or close since the last Sync.
	pendingError error
	encoded      []byte
	// unexportedBytes counts what the budget has deleted before markExported, last at lossTime.
	unexportedBytes atomic.Uint64
	lossTime        atomic.Pointer[time.Time]

	// mutex guards changes to streams and their segments, and is never held during I/O.
	mutex   sync.Mutex
	streams map[string]*segmentStream
}

// OpenSegments creates the directory at path if it is missing.
func OpenSegments(fileSystem vfs.FS, path string, maxBytes int64) (*Segments, error) {
	if err := diskfile.CreateDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	s := &Segments{fileSystem: fileSystem, path: path, maxBytes: maxBytes, streams: map[string]*segmentStream{}}
	for _, name := range names {
		var segment Segment
		var company string
		if _, err := fmt.Sscanf(name, auditNameFormat, &segment.Serial, &segment.FirstKey, &company); err != nil {
			continue
		}
		info, err := fileSystem.Stat(fileSystem.PathJoin(path, name))
		if err != nil {
			return nil, err
		}
		segment.byteCount = info.Size()
		s.addSegment(company, segment)
	}
	for _, stream := range s.streams {
		stream.mayHaveEarlierLoss = s.hasDeletedBefore(stream.segments[0].Serial)
	}
	return s, nil
}

func (s *Segments) buildPath(company string, segment Segment) string {
	return s.fileSystem.PathJoin(s.path, fmt.Sprintf(auditNameFormat, segment.Serial, segment.FirstKey, company))
}

func (s *Segments) addSegment(company string, segment Segment) *segmentStream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stream := cmp.Or(s.streams[company], &segmentStream{company: company})
	stream.segments, s.streams[company] = append(stream.segments, segment), stream
	stream.byteCount += segment.byteCount
	s.byteCount, s.lastSerial = s.byteCount+segment.byteCount, segment.Serial
	return stream
}

// Append writes a frame without syncing it, after deleting segments as the budget requires.
func (s *Segments) Append(company string, frame Frame) error {
	keyRange := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, frame.FirstKey), frame.LastKey)
	s.encoded = diskfile.EncodeEnvelopeInto(s.encoded, auditMagic, diskfile.FormatVersion, keyRange, frame.Content)
	for s.byteCount > 0 && s.byteCount+int64(len(s.encoded)) > s.maxBytes {
		if err := s.deleteOldestSegment(frame.LastKey); err != nil {
			return err
		}
	}
	stream, err := s.openStream(company, frame.FirstKey)
	if err != nil {
		return err
	}
	length, err := stream.file.Write(s.encoded)
	if length == 0 { // The segment is intact, and a full disk must not gain an empty file per frame.
		return err
	}
	s.mutex.Lock()
	segment := &stream.segments[len(stream.segments)-1]
	segment.byteCount += int64(length)
	s.mutex.Unlock()
	stream.byteCount, s.byteCount, stream.isUnsynced = stream.byteCount+int64(length), s.byteCount+int64(length), true
	stream.lastKey = frame.LastKey
	if err == nil && segment.byteCount-stream.submittedBytes >= diskfile.WritebackBytes {
		stream.submittedBytes = segment.byteCount
		if _, err = stream.file.SyncTo(segment.byteCount); err != nil {
			s.pendingError = errors.Join(s.pendingError, err) // The kernel reports a failed writeback only once.
		}
	}
	if err != nil || segment.byteCount >= min(maxAuditSegmentBytes, s.maxBytes/minAuditSegmentCount) {
		s.pendingError = errors.Join(s.pendingError, stream.closeFile())
	}
	return err
}

func (s *Segments) openStream(company string, firstKey uint64) (*segmentStream, error) {
	if stream := s.streams[company]; stream != nil && stream.file != nil {
		return stream, nil
	}
	segment := Segment{Serial: s.lastSerial + 1, FirstKey: firstKey}
	file, err := diskfile.OpenPrivateFile(s.fileSystem, s.buildPath(company, segment))
	if err != nil {
		return nil, err
	}
	stream := s.addSegment(company, segment)
	stream.file, stream.lastKey, stream.submittedBytes, s.hasNewFile = file, 0, 0, true
	return stream, nil
}

// deleteOldestSegment takes from the largest stream of a class, so that no company can displace the
// history of one that uses less. nextKey is the FirstKey of an empty replacement.
func (s *Segments) deleteOldestSegment(nextKey uint64) error {
	largest, evictedClass := &segmentStream{}, s.selectEvictedClass()
	for name, stream := range s.streams {
		if _, class := parseStreamName(name); class == evictedClass && stream.byteCount > largest.byteCount {
			largest = stream
		}
	}
	segments := s.ListSegments(largest.company)
	if s.keepsEmptiedStreams && len(segments) == 1 {
		_ = largest.closeFile() // The file is deleted next.
		if _, err := s.openStream(largest.company, nextKey); err != nil {
			return err
		}
	}
	oldest := segments[0]
	err := s.deleteFirstSegment(largest)
	if err == nil && oldest.exportedBytes < oldest.byteCount {
		s.unexportedBytes.Add(uint64(oldest.byteCount - oldest.exportedBytes))
		s.lossTime.Store(new(time.Now()))
	}
	return err
}

func (s *Segments) deleteFirstSegment(stream *segmentStream) error {
	s.mutex.Lock() // A fetch sets exportedBytes.
	oldest := stream.segments[0]
	s.mutex.Unlock()
	if len(stream.segments) == 1 {
		_ = stream.closeFile() // The file is deleted next.
	}
	if err := diskfile.RemoveIfPresent(s.fileSystem, s.buildPath(stream.company, oldest)); err != nil {
		return err
	}
	s.mutex.Lock()
	stream.segments, stream.lastDeleted = stream.segments[1:], oldest
	s.mutex.Unlock()
	stream.byteCount, s.byteCount = stream.byteCount-oldest.byteCount, s.byteCount-oldest.byteCount
	return nil
}

func (s *segmentStream) syncFile() error {
	if !s.isUnsynced {
		return nil
	}
	s.isUnsynced = false
	return s.file.SyncData()
}

func (s *segmentStream) closeFile() error {
	if s.file == nil {
		return nil
	}
	err := s.syncFile()
	diskfile.DropCachedPages(s.file)
	err = errors.Join(err, s.file.Close())
	s.file = nil
	return err
}

// Sync makes the appended frames durable. After an error, any frame since the previous Sync may be lost.
func (s *Segments) Sync() (err error) {
	err, s.pendingError = s.pendingError, nil
	for _, stream := range s.streams {
		if syncErr := stream.syncFile(); syncErr != nil {
			err = errors.Join(err, syncErr, stream.closeFile()) // Later frames would follow a damaged one.
		}
	}
	if s.hasNewFile {
		err = errors.Join(err, diskfile.SyncDirectory(s.fileSystem, s.path))
		s.hasNewFile = err != nil
	}
	return err
}

// Close syncs and closes the open segments. A later Append starts a new one.
func (s *Segments) Close() error {
	err := s.Sync()
	for _, stream := range s.streams {
		err = errors.Join(err, stream.closeFile())
	}
	return err
}

// getLastKey returns the last key of the company's open segment, or 0 if that is missing or empty.
func (s *Segments) getLastKey(company string) uint64 {
	if stream := s.streams[company]; stream != nil && stream.file != nil {
		return stream.lastKey
	}
	return 0
}

// findOldestStream returns the stream with the lowest serial number, or nil if there is no segment.
func (s *Segments) findOldestStream() (oldest *segmentStream) {
	for _, stream := range s.streams {
		if len(stream.segments) > 0 && (oldest == nil || stream.segments[0].Serial < oldest.segments[0].Serial) {
			oldest = stream
		}
	}
	return oldest
}

// ListSegments returns a company's segments, oldest first.
func (s *Segments) ListSegments(company string) []Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream := s.streams[company]; stream != nil {
		return slices.Clone(stream.segments)
	}
	return nil
}

// hasDeletedBefore reports whether a segment of any stream with a serial number below highSerial is gone.
func (s *Segments) hasDeletedBefore(highSerial uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nextSerial := uint64(1)
	for _, stream := range s.streams {
		for _, segment := range stream.segments {
			if segment.Serial < highSerial {
				nextSerial++
			}
		}
	}
	return nextSerial < min(highSerial, s.lastSerial+1)
}

// ReadFrames returns the frames of a segment up to the first that is incomplete or damaged.
func (s *Segments) ReadFrames(company string, segment Segment) (frames []Frame, err error) {
	data, err := diskfile.ReadFile(s.fileSystem, s.buildPath(company, segment))
	for err == nil {
		frame, length := decodeFrame(data)
		if length == 0 {
			break
		}
		frames, data = append(frames, frame), data[length:]
	}
	return frames, err
}

// decodeFrame returns the length 0 unless data starts with a complete and undamaged frame.
func decodeFrame(data []byte) (frame Frame, length int) {
	payload, length, err := diskfile.DecodeEnvelope(auditMagic, data)
	if err != nil || len(payload) < auditKeyRangeBytes {
		return frame, 0
	}
	frame.FirstKey, frame.LastKey = binary.LittleEndian.Uint64(payload), binary.LittleEndian.Uint64(payload[8:])
	frame.Content = payload[auditKeyRangeBytes:]
	return frame, length
}
