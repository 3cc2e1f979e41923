package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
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

// workerPool runs the client path's jobs.
type workerPool struct {
	// starts has space for one element per worker.
	starts            chan struct{}
	saturationEndTime atomic.Pointer[time.Time]
}

// jobWorker is one worker's state in the core.
type jobWorker struct {
	*scheduling.Worker
	runNextJob func(now time.Time) bool
	flush      func()
}

func newWorkerPool(workerCount int) *workerPool {
	return &workerPool{starts: make(chan struct{}, workerCount)}
}

func (p *workerPool) StartWorker() { p.starts <- struct{}{} }

func (p *workerPool) runWorker(ctx context.Context, worker jobWorker) {
	for {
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

func (p *workerPool) runJobs(ctx context.Context, worker jobWorker) {
	defer worker.flush()
	clock := newThreadClock()
	startTime := clock.wallTime
	for now, flushTime := clock.wallTime, clock.wallTime; worker.runNextJob(now) && ctx.Err() == nil; {
		jobStartTime := now
		if now = time.Now(); now.Sub(jobStartTime) > minPreemptedDuration {
			worker.UnchargedTime = clock.takePreemptedTime()
		}
		if now.Sub(flushTime) < workerFlushInterval {
			continue
		}
		worker.flush()
		p.recordBusyWorker(now.Sub(startTime), now)
		clock = newThreadClock()
		worker.UnchargedTime += clock.wallTime.Sub(now)
		now, flushTime = clock.wallTime, clock.wallTime
	}
}
