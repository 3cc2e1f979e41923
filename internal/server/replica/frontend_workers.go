package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
)

const (
	// A busy worker flushes every workerFlushInterval, so that its jobs share their system calls.
	workerFlushInterval = 2 * time.Millisecond
	// A job that took minPreemptedDuration may have been preempted, which only a system call can tell.
	minPreemptedDuration = 200 * time.Microsecond
	// A replica is saturated once a worker has not been idle for minSaturationTime. That lasts four times as long again, up to
	// maxSaturationHoldTime, because the primary's backlog is the longest.
	maxSaturationHoldTime = time.Second
	minSaturationTime     = 20 * time.Millisecond
)

// workerPool runs the front end's jobs.
type workerPool struct {
	server *frontend.Server
	// starts has space for one element per worker.
	starts            chan struct{}
	saturationEndTime atomic.Pointer[time.Time]
}

func newWorkerPool(workerCount int) *workerPool {
	return &workerPool{starts: make(chan struct{}, workerCount)}
}

func (p *workerPool) StartWorker() { p.starts <- struct{}{} }

func (p *workerPool) runWorker(ctx context.Context) {
	for worker := (&frontend.Worker{}); ; {
		select {
		case <-p.starts:
			p.runJobs(ctx, worker)
		case <-ctx.Done():
			return
		}
	}
}

// recordBusyWorker takes how long a worker has run jobs without a pause.
func (p *workerPool) recordBusyWorker(busyDuration time.Duration, now time.Time) {
	if endTime := now.Add(min(4*busyDuration, maxSaturationHoldTime)); busyDuration > minSaturationTime && !p.isSaturated(endTime) {
		p.saturationEndTime.Store(&endTime)
	}
}

func (p *workerPool) isSaturated(now time.Time) bool {
	endTime := p.saturationEndTime.Load()
	return endTime != nil && now.Before(*endTime)
}

func (p *workerPool) runJobs(ctx context.Context, worker *frontend.Worker) {
	defer worker.Flush(nil)
	clock := newThreadClock()
	startTime := clock.wallTime
	for now, flushTime := clock.wallTime, clock.wallTime; p.server.RunNextJob(worker, now) && ctx.Err() == nil; {
		if now = time.Now(); now.Sub(worker.Now) > minPreemptedDuration {
			worker.UnchargedTime = clock.takePreemptedTime()
		}
		if now.Sub(flushTime) < workerFlushInterval {
			continue
		}
		worker.Flush(nil)
		p.recordBusyWorker(now.Sub(startTime), now)
		clock = newThreadClock()
		worker.UnchargedTime += clock.wallTime.Sub(now)
		now, flushTime = clock.wallTime, clock.wallTime
	}
}
