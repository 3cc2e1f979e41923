package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/frontend"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A busy worker flushes and polls every workerPollInterval, so that its jobs share their system calls.
	workerPollInterval = time.Millisecond
	// A poll runs jobs itself for maxInlineDuration. Later ones wait for their turn, on any worker.
	maxInlineDuration = 200 * time.Microsecond
	// A message that is read within maxPipelineGap of the previous one's return was already buffered.
	maxPipelineGap = 20 * time.Microsecond
)

// workerPool runs the front end's jobs and its timer, and reads its connections. One idle worker waits in the
// poller and runs what arrives, so a light load wakes one thread. If none is idle, the busy ones poll between jobs.
type workerPool struct {
	server *frontend.Server
	poller *transport.Poller
	// readGroups is by company.
	readGroups [wire.MaxMemberCount]sync.Mutex
	// starts has space for one element per worker.
	starts chan struct{}
	// timerDeadline is nil unless HandleTimer is scheduled.
	timerDeadline atomic.Pointer[time.Time]

	// The worker that has taken the element of pollToken owns the other fields.
	pollToken   chan struct{}
	pollEffects frontend.Effects
	// pollTime is that of the current poll's first message, or zero.
	pollTime time.Time
}

func newWorkerPool(workerCount int) (*workerPool, error) {
	poller, err := transport.NewPoller()
	pool := &workerPool{poller: poller, starts: make(chan struct{}, workerCount), pollToken: make(chan struct{}, 1)}
	pool.pollToken <- struct{}{}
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
			for isIdle() {
				p.pollConnections(getTimeout)
			}
			p.pollToken <- struct{}{}
		case <-ctx.Done():
			return
		}
	}
}

func (p *workerPool) runJobs(ctx context.Context, worker *frontend.Worker) {
	defer worker.Flush(nil)
	now := time.Now()
	for pollTime := now; p.server.RunNextJob(worker, now) && ctx.Err() == nil; {
		if now = time.Now(); now.Sub(pollTime) < workerPollInterval {
			continue
		}
		worker.Flush(nil)
		select {
		case <-p.pollToken:
			p.pollConnections(func() time.Duration { return 0 })
			p.pollToken <- struct{}{}
		default:
		}
		now = time.Now()
		pollTime = now
	}
}

func (p *workerPool) pollConnections(getTimeout func() time.Duration) {
	p.pollTime, p.pollEffects.IsBusy = time.Time{}, false
	p.poller.Poll(getTimeout)
	if deadline := p.timerDeadline.Load(); deadline != nil && time.Until(*deadline) <= 0 && p.timerDeadline.CompareAndSwap(deadline, nil) {
		p.pollEffects.Now = time.Now()
		p.server.HandleTimer(&p.pollEffects)
	}
	p.pollEffects.Flush(nil)
}

// serveMessages is transport.Poller.Serve for the front end. handle must not block.
func (p *workerPool) serveMessages(conn *transport.Conn, handle func(frame []byte, effects *frontend.Effects) (canContinue bool)) error {
	var ownEffects frontend.Effects
	var returnTime time.Time
	return p.poller.Serve(conn, func(frame []byte, isPolled bool) bool {
		now := time.Now()
		if !isPolled {
			// A job that runs here is not charged, so a pipelined message must wait for its turn.
			ownEffects.Now, ownEffects.IsBusy = now, now.Sub(returnTime) < maxPipelineGap
			defer func() { returnTime = time.Now() }()
			defer ownEffects.Flush(conn)
			return handle(frame, &ownEffects)
		}
		if p.pollTime.IsZero() {
			p.pollTime = now
		}
		p.pollEffects.Now, p.pollEffects.IsBusy = now, now.Sub(p.pollTime) > maxInlineDuration
		return handle(frame, &p.pollEffects)
	})
}
