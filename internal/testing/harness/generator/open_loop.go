package generator

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
)

const (
	// requestTimeout counts from the intended send time, so an overloaded generator still ends on time.
	requestTimeout = 10 * time.Second
	// maxLag is the delay after which a request fails unsent. Sending requests that are about to time
	// out would keep an overloaded generator from ever catching up.
	maxLag      = requestTimeout / 2
	logInterval = 5 * time.Second
)

var errOverloaded = errors.New("not sent: the generator has too many outstanding requests, or lags by more than 5 s")

// RunSchedule sends each request at start plus its intended time, whether or not earlier requests
// have returned, and records the measurements in requests. It returns when all have ended.
func (g *Generator) RunSchedule(ctx context.Context, log *progress.Log, requests []Request, start time.Time) error {
	defer g.finishObservations()
	var rewriter sync.WaitGroup
	defer rewriter.Wait()
	if g.definition.RewriteWorkerCount > 0 {
		rewriter.Go(func() { g.rewrite = g.rewriteKeys(ctx, start) })
	}
	settingsErrors := make(chan error, 1)
	go func() { settingsErrors <- g.applyPhaseSettings(ctx, log, start) }()
	err := g.sendSegments(ctx, log, slices.Values([]*Segment{{Requests: requests, Operations: g.operations}}), start)
	return cmp.Or(err, <-settingsErrors)
}

// sendScheduledRequest returns the operation that holds the request's times.
func (g *Generator) sendScheduledRequest(ctx context.Context, request *Request, operations []history.Operation) (*history.Operation, error) {
	operations = operations[request.firstOperation:][:request.operationCount]
	if operations[0].Kind == history.List {
		return &operations[0], g.sendList(ctx, int(request.Session), &operations[0], int(request.listLimit))
	}
	return &operations[0], g.sendRequest(ctx, int(request.Session), operations)
}

func (g *Generator) sendSegments(ctx context.Context, log *progress.Log, segments iter.Seq[*Segment], start time.Time) error {
	startNs := g.convertTime(start)
	var failedCount atomic.Int64
	pacer, err := newPacer(start)
	if err != nil {
		return err
	}
	defer pacer.closeTimer()
	defer func() { g.spinTimes = pacer.spinTimes }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadlines := deadlineCache{parent: ctx}
	workers := &WorkerPool[task]{RunTask: func(next task) {
		defer next.segment.outstanding.Done()
		// A worker also sends the requests that are overdue when its own ends. That spares the pacer the
		// wake-ups that would limit its rate.
		for index, isClaimed := next.index, true; isClaimed; {
			request := &next.segment.Requests[index]
			operation, err := g.sendScheduledRequest(deadlines.getContext(index, start.Add(request.IntendedTime+requestTimeout)), request, next.segment.Operations)
			request.SendTime, request.EndTime = time.Duration(operation.InvokeNs-startNs), time.Duration(operation.ReturnNs-startNs)
			if request.IsAnswered = err == nil; err != nil {
				request.IsRefused = errors.Is(err, ErrRefused)
				failedCount.Add(1)
			}
			index, isClaimed = next.segment.claimOverdueRequest(request.EndTime)
		}
	}}
	defer workers.StopWorkers()
	var logWrites sync.WaitGroup
	defer logWrites.Wait()

	dueCount, nextLogTime := 0, logInterval
	for segment := range segments {
		for index := 0; index < len(segment.Requests); index = int(segment.claimedCount.Load()) {
			request := &segment.Requests[index]
			now, err := pacer.waitUntil(ctx, request.IntendedTime)
			if err != nil {
				return err
			}
			if !segment.claimedCount.CompareAndSwap(int64(index), int64(index+1)) {
				continue
			}
			segment.outstanding.Add(1)
			if now > request.IntendedTime+maxLag || !workers.StartTask(task{segment, index}) {
				request.SendTime, request.EndTime = now, now
				segment.outstanding.Done()
				failedCount.Add(1)
				g.countError(errOverloaded)
			}
			if now >= nextLogTime {
				nextLogTime = now + logInterval
				// A slow terminal must not delay the next request.
				count, lag := dueCount+index, (now - request.IntendedTime).Round(time.Microsecond)
				logWrites.Go(func() { log.Printf("requests: %d due, %d failed; lag %v", count, failedCount.Load(), lag) })
			}
		}
		dueCount += len(segment.Requests)
	}
	return nil
}

// GetSpinTimes returns how long the last schedule's pacing spun in each second. That is no cost of a request.
func (g *Generator) GetSpinTimes() []time.Duration { return g.spinTimes }
