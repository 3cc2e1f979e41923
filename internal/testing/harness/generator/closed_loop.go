package generator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
)

// ErrScheduleExhausted reports a closed loop that ended early. Its requests are still returned.
var ErrScheduleExhausted = errors.New("the closed loop sent all scheduled requests")

// RunClosedLoop keeps workerCount requests outstanding for the workload's duration, and returns those
// that it sent. Their intended times become their send times, so latencies exclude queueing.
func (g *Generator) RunClosedLoop(ctx context.Context, requests []Request, start time.Time, workerCount int) ([]Request, error) {
	defer g.finishObservations()
	retry.SleepFor(ctx, time.Until(start))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadlines := deadlineCache{parent: ctx}
	duration := g.definition.GetDuration()
	var startedCount atomic.Int64
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for now := time.Since(start); now < duration && ctx.Err() == nil; now = time.Since(start) {
				index := int(startedCount.Add(1)) - 1
				if index >= len(requests) {
					return
				}
				request := &requests[index]
				_, err := g.sendScheduledRequest(deadlines.getContext(index, start.Add(now+requestTimeout)), request, g.operations)
				request.IntendedTime, request.SendTime, request.EndTime, request.IsAnswered = now, now, time.Since(start), err == nil
				if request.IsRefused = errors.Is(err, ErrRefused); request.IsRefused {
					retry.SleepFor(ctx, refusalBackoff)
				}
			}
		})
	}
	group.Wait()
	sent := requests[:min(int(startedCount.Load()), len(requests))]
	slices.SortFunc(sent, func(a, b Request) int { return cmp.Compare(a.IntendedTime, b.IntendedTime) })
	if int(startedCount.Load()) > len(requests) {
		return sent, fmt.Errorf("%w, %d, in less than %v: increase --rate-scale", ErrScheduleExhausted, len(requests), duration)
	}
	return sent, ctx.Err()
}
