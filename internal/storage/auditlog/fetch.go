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

// Fetch returns frames of a company's log, which includes all that was recorded before the call. It
// reads the disk on the caller's goroutine.
func (r *Recorder) Fetch(ctx context.Context, company string, request *wire.AuditFetch) (*wire.AuditPage, error) {
	log, encode, fetch := r.changeLog, r.encodeChanges, fetchChanges
	if request.IsReadLog {
		log, encode, fetch = r.readLog, func() { r.encodeReadsAndMarker(company) }, fetchReads
	}
	encode()
	if err := log.waitForQueue(ctx, false); err != nil {
		return nil, err
	}
	files := log.segments.Load()
	page, err := fetch(files.ListSegments(company), request, func(segment Segment) ([]Frame, error) {
		frames, err := files.ReadFrames(company, segment)
		if errors.Is(err, fs.ErrNotExist) { // The budget has displaced it since it was listed.
			return nil, nil
		}
		return frames, err
	})
	if err == nil && request.IsReadLog {
		markDeletedReads(page, files, company, request)
	}
	return page, err
}

// markDeletedReads prepends a gap if the budget has deleted segments that follow the previous page.
func markDeletedReads(page *wire.AuditPage, files *Segments, company string, request *wire.AuditFetch) {
	oldest := Segment{Serial: math.MaxUint64, FirstKey: uint64(time.Now().UnixNano())}
	if segments := files.ListSegments(company); len(segments) > 0 {
		oldest = segments[0]
	}
	if request.AfterSegment < oldest.Serial && int64(oldest.FirstKey) >= request.SinceNs && files.hasDeletedBetween(request.AfterSegment, oldest.Serial) {
		var encoder audit.ReadEncoder
		encoder.Append(&audit.Read{Kind: audit.KindGap, TimeMs: time.Unix(0, int64(oldest.FirstKey)).UnixMilli()})
		page.Frames = slices.Insert(page.Frames, 0, audit.CompressFrame(encoder.Output))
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

func fetchReads(segments []Segment, request *wire.AuditFetch, readFrames frameReader) (*wire.AuditPage, error) {
	sinceNs := uint64(max(request.SinceNs, 0))
	for index, segment := range segments {
		if segment.Serial <= request.AfterSegment || index+1 < len(segments) && segments[index+1].FirstKey+uint64(maxReadDisorder) < sinceNs {
			continue
		}
		frames, err := readFrames(segment)
		page := &wire.AuditPage{Segment: segment.Serial, NewestSegment: segments[len(segments)-1].Serial}
		for _, frame := range frames {
			if frame.LastKey >= sinceNs {
				page.Frames = append(page.Frames, frame.Content)
			}
		}
		return page, err
	}
	return &wire.AuditPage{}, nil
}
