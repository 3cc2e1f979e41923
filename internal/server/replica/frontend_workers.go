package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A busy worker flushes and polls every workerPollInterval, so that its jobs share their system calls.
	workerPollInterval = 2 * time.Millisecond
	// A job that took minPreemptedDuration may have been preempted, which only a system call can tell.
	minPreemptedDuration = 200 * time.Microsecond
	// A replica is saturated once no worker has been idle for minSaturationTime. That lasts four times as long again, up to
	// maxSaturationHoldTime, because the primary's backlog is the longest.
	maxSaturationHoldTime = time.Second
	minSaturationTime     = 20 * time.Millisecond
)

// workerPool runs the front end's jobs and its timer, and reads its connections. One idle worker waits in the
// poller and runs what arrives, so a light load wakes one thread. If none is idle, the busy ones poll between jobs.
type workerPool struct {
	server *frontend.Server
	// relayPoller reads the relay links. With several workers it has a goroutine of its own, because one thread
	// cannot make all the system calls of the normal load.
	relayPoller *messagePoller
	// These are by company. Workloads cannot delay the operators who would revoke them.
	workloadReadGroups, operatorReadGroups [wire.MaxMemberCount]sync.Mutex
	// starts has space for one element per worker.
	starts chan struct{}
	// timerDeadline is nil unless HandleTimer is scheduled.
	timerDeadline atomic.Pointer[time.Time]
	// busyTime is when the last idle worker left the poller, or nil while one is there.
	busyTime          atomic.Pointer[time.Time]
	saturationEndTime atomic.Pointer[time.Time]

	// The goroutine that has taken the element of pollToken polls the client connections.
	pollToken chan struct{}
	messagePoller
}

func newWorkerPool(workerCount int) (*workerPool, error) {
	poller, err := transport.NewPoller()
	pool := &workerPool{messagePoller: messagePoller{poller: poller}, starts: make(chan struct{}, workerCount), pollToken: make(chan struct{}, 1)}
	if pool.relayPoller = &pool.messagePoller; workerCount > 1 && err == nil {
		pool.relayPoller = &messagePoller{}
		pool.relayPoller.poller, err = transport.NewPoller()
	}
	pool.pollToken <- struct{}{}
	pool.saturationEndTime.Store(&time.Time{})
	return pool, err
}

func (p *workerPool) StartWorker() {
	if p.starts <- struct{}{}; len(p.starts) > 0 { // No worker was waiting for it.
		p.poller.Interrupt()
	}
}

func (p *workerPool) ScheduleTimer(deadline time.Time) {
	p.timerDeadline.Store(&deadline)
	p.poller.Interrupt()
}

func (p *workerPool) runWorker(ctx context.Context) {
	defer context.AfterFunc(ctx, p.poller.Interrupt)()
	isIdle := func() bool { return len(p.starts) == 0 && ctx.Err() == nil }
	getTimeout := func() time.Duration {
		if !isIdle() {
			return 0
		}
		if deadline := p.timerDeadline.Load(); deadline != nil {
			return time.Until(*deadline)
		}
		return time.Hour
	}
	for worker := (&frontend.Worker{}); ; {
		select {
		case <-p.starts:
			p.runJobs(ctx, worker)
		case <-p.pollToken:
			p.recordIdleWorker(time.Now())
			for isIdle() {
				p.pollConnections(getTimeout)
			}
			p.busyTime.Store(new(time.Now()))
			p.pollToken <- struct{}{}
		case <-ctx.Done():
			return
		}
	}
}

func (p *workerPool) recordIdleWorker(now time.Time) {
	if busyTime := p.busyTime.Load(); busyTime != nil && now.Sub(*busyTime) > minSaturationTime {
		if endTime := now.Add(min(4*now.Sub(*busyTime), maxSaturationHoldTime)); endTime.After(*p.saturationEndTime.Load()) {
			p.saturationEndTime.Store(&endTime)
		}
	}
	p.busyTime.Store(nil)
}

func (p *workerPool) isSaturated(now time.Time) bool {
	busyTime := p.busyTime.Load()
	return busyTime != nil && now.Sub(*busyTime) > minSaturationTime || now.Before(*p.saturationEndTime.Load())
}

func (p *workerPool) runJobs(ctx context.Context, worker *frontend.Worker) {
	defer worker.Flush(nil)
	clock := newThreadClock()
	for now, pollTime := clock.wallTime, clock.wallTime; p.server.RunNextJob(worker, now) && ctx.Err() == nil; {
		if now = time.Now(); now.Sub(worker.Now) > minPreemptedDuration {
			worker.UnchargedTime = clock.takePreemptedTime()
		}
		if now.Sub(pollTime) < workerPollInterval {
			continue
		}
		worker.Flush(nil)
		p.tryPollConnections()
		clock = newThreadClock()
		worker.UnchargedTime += clock.wallTime.Sub(now)
		now, pollTime = clock.wallTime, clock.wallTime
	}
}

// runFallbackPolls keeps keepalives and pongs flowing while every worker is blocked in a job, as on a slow disk.
func (p *workerPool) runFallbackPolls(ctx context.Context) {
	for sleepFor(ctx, frontend.TickInterval) {
		p.tryPollConnections()
	}
}

// tryPollConnections polls without waiting, unless another goroutine is polling.
func (p *workerPool) tryPollConnections() {
	select {
	case <-p.pollToken:
		p.pollConnections(func() time.Duration { return 0 })
		p.pollToken <- struct{}{}
	default:
	}
}

func (p *workerPool) pollConnections(getTimeout func() time.Duration) {
	inlineDuration := maxInlineDuration
	if p.isSaturated(time.Now()) {
		inlineDuration = saturatedInlineDuration
	}
	p.pollMessages(getTimeout, inlineDuration)
	if deadline := p.timerDeadline.Load(); deadline != nil && time.Until(*deadline) <= 0 && p.timerDeadline.CompareAndSwap(deadline, nil) {
		p.pollEffects.Now = time.Now()
		p.server.HandleTimer(&p.pollEffects)
	}
	p.pollEffects.Flush(nil)
}
