package generator

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
)

// maxQueuedSegmentCount bounds the segments that were sent and are not yet consumed. Beyond it requests lag.
const maxQueuedSegmentCount = 12

// TakeOperations returns the history so far, and removes it from the generator.
func (g *Generator) TakeOperations() (operations []history.Operation) {
	operations, g.operations = g.operations, nil
	return operations
}

// DrawSegments yields the schedule of BuildSchedule in segments of segmentDuration, each drawn while an
// earlier one is sent. It requires an empty history, and excludes other methods except RunSegments until
// the channel is closed.
func (g *Generator) DrawSegments(ctx context.Context, segmentDuration time.Duration) <-chan *Segment {
	segments := make(chan *Segment, 1)
	go func() {
		defer close(segments)
		segment := &Segment{EndTime: segmentDuration}
		endSegment := func() {
			segment.Operations = g.TakeOperations()
			next := &Segment{EndTime: segment.EndTime + segmentDuration, Requests: make([]Request, 0, cap(segment.Requests))}
			g.operations = make([]history.Operation, 0, cap(segment.Operations))
			select {
			case segments <- segment:
			case <-ctx.Done():
			}
			segment = next
		}
		g.drawRequests(func(request Request, kind history.Kind, keys []uint32) bool {
			for request.IntendedTime >= segment.EndTime {
				endSegment()
			}
			segment.Requests = append(segment.Requests, g.scheduleRequest(request, kind, keys))
			return ctx.Err() == nil
		})
		for endSegment(); segment.EndTime-segmentDuration < g.definition.GetDuration(); {
			endSegment()
		}
	}()
	return segments
}

// RunSegments is RunSchedule for the result of DrawSegments. On another goroutine, it passes each
// segment to consume once all its requests have ended, with a time before which no later one was sent.
func (g *Generator) RunSegments(ctx context.Context, log *progress.Log, segments <-chan *Segment, start time.Time, consume func(segment *Segment, horizonNs int64)) error {
	sent, isConsumed := make(chan *Segment, maxQueuedSegmentCount), make(chan struct{})
	go func() {
		defer close(isConsumed)
		for segment := range sent {
			segment.outstanding.Wait()
			consume(segment, g.convertTime(start.Add(segment.EndTime)))
		}
	}()
	err := g.sendSegments(ctx, log, func(yield func(*Segment) bool) {
		for segment := range segments {
			if !yield(segment) {
				return
			}
			sent <- segment
		}
	}, start)
	close(sent)
	<-isConsumed
	return err
}
