package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A follower fetches ahead until a replica's frames span followLookahead, or reach followBufferBytes.
	followLookahead   = 5 * time.Second
	followBufferBytes = 8 << 20
	// A frame counts bufferedFrameOverheadBytes more than its content.
	bufferedFrameOverheadBytes = 512
	maxStreamNameBytes         = 128
	// These bound one replica's share of a step, because a frame can expand a thousandfold.
	maxStepDecodedBytes = 32 << 20
	maxStepMemoryBytes  = 128 << 20
)

var errMalformedAuditPage = errors.New("malformed page of the read log")

// followedLog is one replica's read log.
type followedLog struct {
	member int
	name   string
	// frames are fetched and not merged yet. merged and fetched are the positions before and after them, by stream.
	frames          []*wire.FollowedFrame
	bufferedBytes   int
	merged, fetched map[string]*wire.AuditPosition

	isPending, hasMore bool
	// fetchTime is when the last request started, and err is its failure.
	fetchTime time.Time
	err       error
	// waitBudget is how long the replica may still delay the others.
	waitBudget time.Duration
}

func newFollowedLog(member int, name string, saved []AuditReadPosition) *followedLog {
	log := &followedLog{member: member, name: name, merged: map[string]*wire.AuditPosition{}, waitBudget: maxWaitBudget}
	for _, position := range saved {
		log.merged[position.Stream] = &wire.AuditPosition{
			Stream: position.Stream, Segment: position.Segment, SegmentTimeNs: position.SegmentTimeNs,
			Offset: position.Offset,
		}
	}
	log.fetched = maps.Clone(log.merged)
	return log
}

func (l *followedLog) listMergedPositions() (positions []AuditReadPosition) {
	for _, stream := range slices.Sorted(maps.Keys(l.merged)) {
		end := l.merged[stream]
		positions = append(positions, AuditReadPosition{stream, end.Segment, end.SegmentTimeNs, end.Offset})
	}
	return positions
}

// needsPage reports whether the step that began at stepTime should ask the replica.
func (l *followedLog) needsPage(stepTime time.Time) bool {
	count := len(l.frames)
	coversLookahead := count > 0 && l.frames[count-1].TimeNs >= l.frames[0].TimeNs+uint64(followLookahead)
	isDue := l.hasMore || stepTime.Sub(l.fetchTime) >= followInterval/2
	return isDue && !l.isPending && !coversLookahead && l.bufferedBytes < followBufferBytes
}

func (l *followedLog) acceptReply(reply *auditReply) {
	frames := reply.page.GetFollowedFrames()
	l.isPending, l.hasMore, l.err = false, reply.page.GetHasMore() && len(frames) > 0, reply.err
	for _, frame := range frames {
		stream := frame.End.GetStream()
		hasSpace := l.fetched[stream] != nil || len(l.fetched) < audit.MaxStreamCount
		if stream == "" || len(stream) > maxStreamNameBytes || !hasSpace {
			l.hasMore, l.err = false, fmt.Errorf("%w: stream=%.40q", errMalformedAuditPage, stream)
			return
		}
		// Neither may alias the reply, which can be far larger than its frames.
		frame.End.Stream, frame.Content = strings.Clone(stream), slices.Clone(frame.Content)
		l.fetched[frame.End.Stream], l.frames = frame.End, append(l.frames, frame)
		l.bufferedBytes += len(frame.Content) + bufferedFrameOverheadBytes
	}
}

// mergeFrames passes on the frames up to horizonNs. A gap replaces what cannot be decoded.
func (l *followedLog) mergeFrames(merger *audit.ReadMerger, horizonNs uint64, sinceMs int64) {
	addRecord := func(read *audit.Read) {
		if read.TimeMs >= sinceMs || read.Kind == audit.KindGap {
			merger.AddRecord(uint8(l.member), read)
		}
	}
	maxMemoryBytes := merger.GetGenerationBytes() + maxStepMemoryBytes
	for decodedBytes := 0; decodedBytes < maxStepDecodedBytes && merger.GetGenerationBytes() < maxMemoryBytes; {
		if len(l.frames) == 0 || l.frames[0].TimeNs > horizonNs {
			return
		}
		frame := l.frames[0]
		l.frames[0], l.frames, l.merged[frame.End.Stream] = nil, l.frames[1:], frame.End
		l.bufferedBytes -= len(frame.Content) + bufferedFrameOverheadBytes
		content, err := audit.DecompressFrame(frame.Content)
		decodedBytes += len(content)
		if cmp.Or(err, audit.DecodeReads(content, addRecord)) != nil {
			addRecord(&audit.Read{Kind: audit.KindGap, TimeMs: time.Now().UnixMilli()})
			decodedBytes += audit.FullFrameBytes
		}
	}
}
