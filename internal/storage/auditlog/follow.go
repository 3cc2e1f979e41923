package auditlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A follower's page ends with the frame that reaches one of these.
	fullPageBytes      = 2 << 20
	fullPageFrameCount = 2048
	// maxStoredFrameBytes exceeds any compressed frame, so a greater length is damage.
	maxStoredFrameBytes = 1 << 20
)

// streamReader reads one stream's frames from a position on, as far as they were written when it was created.
type streamReader struct {
	files *Segments
	name  string
	// segments starts with the one that offset refers to.
	segments []Segment
	offset   uint64
	// lastKey is that of the previous frame.
	lastKey uint64
	file    vfs.File
	input   *bufio.Reader
	// next is nil before the first call to advance, and at the end.
	next *wire.FollowedFrame
}

// followReads merges the company's streams by time, so that all replicas return a read at about the same point.
func followReads(files *Segments, company string, request *wire.AuditFetch) (*wire.AuditPage, error) {
	var readers []*streamReader
	files.visitCompanyStreams(company, func(stream *segmentStream) {
		readers = append(readers, newStreamReader(files, stream, request))
	})
	defer func() {
		for _, reader := range readers {
			reader.closeFile()
		}
	}()
	for page, byteCount := (&wire.AuditPage{}), 0; ; {
		oldest, err := selectOldestReader(readers)
		if oldest == nil || byteCount >= fullPageBytes || len(page.FollowedFrames) == fullPageFrameCount {
			page.HasMore = oldest != nil
			return page, err
		}
		byteCount += len(oldest.next.Content)
		page.FollowedFrames, oldest.next = append(page.FollowedFrames, oldest.next), nil
	}
}

// selectOldestReader returns nil if all readers are at their end.
func selectOldestReader(readers []*streamReader) (oldest *streamReader, err error) {
	for _, reader := range readers {
		if err := reader.advance(); err != nil {
			return nil, err
		}
		if reader.next != nil && (oldest == nil || reader.next.TimeNs < oldest.next.TimeNs) {
			oldest = reader
		}
	}
	return oldest, nil
}

// newStreamReader requires files.mutex. It marks all that precedes the follower's position as exported.
func newStreamReader(files *Segments, stream *segmentStream, request *wire.AuditFetch) *streamReader {
	position := &wire.AuditPosition{}
	for _, candidate := range request.Positions[:min(len(request.Positions), audit.MaxStreamCount)] {
		if candidate.GetStream() == stream.company {
			position = candidate
		}
	}
	isAtPosition := func(segment Segment) bool {
		return segment.Serial == position.Segment && segment.FirstKey == position.SegmentTimeNs
	}
	segments, sinceNs := stream.segments, uint64(max(request.SinceNs, 0))
	reader, hasGap := &streamReader{files: files, name: stream.company}, false
	firstIndex := slices.IndexFunc(segments, isAtPosition)
	switch {
	case len(segments) == 0:
		return reader
	case firstIndex >= 0:
		reader.offset = min(position.Offset, uint64(segments[firstIndex].byteCount))
		segments[firstIndex].exportedBytes = max(segments[firstIndex].exportedBytes, int64(reader.offset))
	case position.Segment == 0:
		firstIndex = 0
		for firstIndex+1 < len(segments) && endsBefore(segments[firstIndex+1].FirstKey, sinceNs) {
			firstIndex++
		}
		hasGap = (stream.lastDeleted.Serial != 0 || stream.mayHaveEarlierLoss) && segments[0].FirstKey >= sinceNs
	default: // The budget has deleted the follower's segment, or the disk has lost it.
		firstIndex = slices.IndexFunc(segments, func(segment Segment) bool {
			return segment.Serial >= position.Segment || segment.FirstKey > position.SegmentTimeNs
		})
		if firstIndex < 0 {
			return reader
		}
		hasGap = !isAtPosition(stream.lastDeleted) || position.Offset < uint64(stream.lastDeleted.byteCount)
	}
	for index := range firstIndex {
		segments[index].exportedBytes = segments[index].byteCount
	}
	reader.segments = slices.Clone(segments[firstIndex:])
	if hasGap {
		reader.setGap()
	}
	return reader
}

// advance sets next unless it is set or the stream has ended. A gap replaces the rest of a damaged or deleted segment.
func (r *streamReader) advance() error {
	for r.next == nil && len(r.segments) > 0 {
		endOffset := uint64(r.segments[0].byteCount)
		if r.offset >= endOffset {
			r.closeFile()
			r.segments, r.offset = r.segments[1:], 0
			continue
		}
		encoded, err := r.readEncodedFrame()
		isMissing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !isMissing {
			return err
		}
		if frame, length := decodeFrame(encoded); length > 0 {
			r.offset += uint64(length)
			r.setNext(frame.Content, frame.LastKey)
		} else {
			r.offset = endOffset
			r.setGap()
		}
	}
	return nil
}

func (r *streamReader) readEncodedFrame() (encoded []byte, err error) {
	if segment := r.segments[0]; r.file == nil {
		file, err := r.files.fileSystem.Open(r.files.buildPath(r.name, segment))
		if err != nil {
			return nil, err
		}
		r.file = file
		r.input = bufio.NewReader(io.NewSectionReader(file, int64(r.offset), segment.byteCount-int64(r.offset)))
	}
	header, err := r.input.Peek(diskfile.EnvelopeHeaderBytes)
	if err != nil {
		return nil, err
	}
	payloadBytes := min(binary.LittleEndian.Uint32(header[len(header)-4:]), maxStoredFrameBytes)
	encoded = make([]byte, diskfile.EnvelopeHeaderBytes+payloadBytes+diskfile.ChecksumBytes)
	length, err := io.ReadFull(r.input, encoded)
	return encoded[:length], err
}

func (r *streamReader) setGap() {
	_, class := parseStreamName(r.name)
	timeNs := max(r.lastKey, r.segments[0].FirstKey)
	r.setNext(buildGapFrame(Segment{FirstKey: timeNs}, class), timeNs)
}

func (r *streamReader) setNext(content []byte, timeNs uint64) {
	segment := r.segments[0]
	end := &wire.AuditPosition{Stream: r.name, Segment: segment.Serial, SegmentTimeNs: segment.FirstKey}
	end.Offset = r.offset
	r.next, r.lastKey = &wire.FollowedFrame{Content: content, TimeNs: timeNs, End: end}, timeNs
}

func (r *streamReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
		r.file = nil
	}
}
