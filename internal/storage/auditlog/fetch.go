package auditlog

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxCandidateCount bounds the segments that one fetch reads. Several can hold one index, because a
	// restart records the blocks after the last checkpoint again.
	maxCandidateCount = 4
	// maxReadDisorder bounds by how much a read can be later than the start of the next segment.
	maxReadDisorder = time.Minute
)

// Fetch returns frames of a company's log, which includes all that was recorded before the call, except
// for a follower the current interval's repeated reads. It reads the disk on the caller's goroutine.
func (r *Recorder) Fetch(ctx context.Context, company string, request *wire.AuditFetch) (*wire.AuditPage, error) {
	log, encode := r.changeLog, r.encodeChanges
	if request.IsReadLog {
		log, encode = r.readLog, func() { r.encodeReadsAndMarker(company) }
	}
	encode()
	if request.IsReadLog && !request.IsFollowing && request.AfterSegment == 0 {
		r.encodeRepeats(company)
	}
	if err := log.waitForQueue(ctx, false); err != nil {
		return nil, err
	}
	files := log.segments.Load()
	if !request.IsReadLog {
		return fetchChanges(files.ListSegments(company), request, func(segment Segment) ([]Frame, error) {
			return readListedFrames(files, company, segment)
		})
	}
	if request.IsFollowing {
		return followReads(files, company, request)
	}
	page, err := fetchReads(files, company, request)
	if err == nil {
		markDeletedReads(page, files, company, request)
		if page.Segment == page.NewestSegment && log.hasUnmarkedLoss(company) {
			page.Frames = append(page.Frames, buildGapFrame(Segment{FirstKey: uint64(time.Now().UnixNano())}, regularRecords))
		}
		files.markExported(company, request.AfterSegment, page.Segment)
	}
	return page, err
}

// readListedFrames returns no frame if the budget has displaced the segment since it was listed.
func readListedFrames(files *Segments, streamName string, segment Segment) ([]Frame, error) {
	frames, err := files.ReadFrames(streamName, segment)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return frames, err
}

// buildGapFrame returns the marker for deleted records that preceded a stream's oldest segment.
func buildGapFrame(oldest Segment, class recordClass) []byte {
	var encoder audit.ReadEncoder
	timeMs := time.Unix(0, int64(oldest.FirstKey)).UnixMilli()
	encoder.Append(&audit.Read{Kind: audit.KindGap, TimeMs: timeMs, IsRejected: class == deniedRecords})
	return audit.CompressFrame(encoder.Output)
}

// markDeletedReads prepends a gap if the budget has deleted segments that follow the previous page.
func markDeletedReads(page *wire.AuditPage, files *Segments, company string, request *wire.AuditFetch) {
	oldest := Segment{Serial: math.MaxUint64, FirstKey: uint64(time.Now().UnixNano())}
	if segments := files.ListSegments(company); len(segments) > 0 {
		oldest = segments[0]
	}
	// The gap precedes the oldest regular segment, or is on the last page if there is none.
	isLastPage := page.Segment == page.NewestSegment
	if page.Segment < oldest.Serial && !isLastPage {
		return
	}
	if request.AfterSegment < oldest.Serial && int64(oldest.FirstKey) >= request.SinceNs && files.hasDeletedBefore(oldest.Serial) {
		page.Frames = slices.Insert(page.Frames, 0, buildGapFrame(oldest, regularRecords))
	}
}

type frameReader func(segment Segment) ([]Frame, error)

func fetchChanges(segments []Segment, request *wire.AuditFetch, readFrames frameReader) (*wire.AuditPage, error) {
	page, candidateCount := &wire.AuditPage{}, 0
	for _, segment := range slices.Backward(segments) {
		if page.OldestIndex == 0 || segment.FirstKey < page.OldestIndex {
			page.OldestIndex = segment.FirstKey
		}
		if segment.FirstKey > request.LastIndex || page.Frames != nil || candidateCount == maxCandidateCount {
			continue
		}
		candidateCount++
		frames, err := readFrames(segment)
		if err != nil {
			return nil, err
		}
		frames = slices.DeleteFunc(frames, func(frame Frame) bool {
			return frame.FirstKey > request.LastIndex || frame.LastKey < request.FirstIndex
		})
		if len(frames) > 0 && frames[len(frames)-1].LastKey >= request.LastIndex {
			for _, frame := range frames {
				page.Frames = append(page.Frames, frame.Content)
			}
		}
	}
	return page, nil
}

// endsBefore reports whether all reads of a segment precede sinceNs. nextFirstKey is 0 if it has no successor.
func endsBefore(nextFirstKey, sinceNs uint64) bool {
	return nextFirstKey != 0 && nextFirstKey+uint64(maxReadDisorder) < sinceNs
}

func fetchReads(files *Segments, company string, request *wire.AuditFetch) (*wire.AuditPage, error) {
	segments, sinceNs := files.listCompanySegments(company), uint64(max(request.SinceNs, 0))
	for _, segment := range segments {
		if segment.Serial <= request.AfterSegment || endsBefore(segment.nextFirstKey, sinceNs) {
			continue
		}
		frames, err := readListedFrames(files, segment.streamName, segment.Segment)
		page := &wire.AuditPage{Segment: segment.Serial, NewestSegment: segments[len(segments)-1].Serial}
		_, class := parseStreamName(segment.streamName)
		if segment.streamName != company && segment.isFirst && files.hasDeletedBefore(segment.Serial) {
			page.Frames = append(page.Frames, buildGapFrame(segment.Segment, class))
		}
		intactBytes, lastKey := int64(0), segment.FirstKey
		for _, frame := range frames {
			intactBytes, lastKey = intactBytes+int64(frameOverheadBytes+len(frame.Content)), frame.LastKey
			if frame.LastKey >= sinceNs {
				page.Frames = append(page.Frames, frame.Content)
			}
		}
		if intactBytes < segment.byteCount { // The rest is damaged, or was deleted since it was listed.
			page.Frames = append(page.Frames, buildGapFrame(Segment{FirstKey: lastKey}, class))
		}
		return page, err
	}
	return &wire.AuditPage{}, nil
}
