package generator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWorkerCount bounds the outstanding requests. It covers a wait of 500 ms at 400,000 requests/s.
	maxWorkerCount = 200_000
	// workerStackBytes is what a client needs for a read.
	workerStackBytes = 12 << 10
	// deadlineTolerance is how much earlier than its deadline a request may time out.
	deadlineTolerance = 100 * time.Millisecond
	// contextShardCount spreads the contention for a context's Done channel, which each select locks.
	contextShardCount = 64
)

// deadlineCache shares contexts between requests with nearly equal deadlines, which saves each a timer,
// three allocations and the parent's lock. It is safe for concurrent use.
type deadlineCache struct {
	// The end of parent releases the contexts that have not expired.
	parent context.Context
	shards [contextShardCount]atomic.Pointer[sharedContext]
}

type sharedContext struct {
	ctx      context.Context
	cancel   context.CancelFunc
	deadline time.Time
}

func (c *deadlineCache) getContext(requestIndex int, deadline time.Time) context.Context {
	shard := &c.shards[requestIndex%contextShardCount]
	shared := shard.Load()
	if shared == nil || deadline.Sub(shared.deadline) > deadlineTolerance {
		shared = &sharedContext{deadline: deadline}
		shared.ctx, shared.cancel = context.WithDeadline(c.parent, deadline)
		shard.Store(shared)
	}
	return shared.ctx
}

// growStack enlarges a new goroutine's stack in one step, while there are no frames to copy.
//
//go:noinline
func growStack(index int) byte {
	var frame [workerStackBytes]byte
	return frame[index]
}

// task is one request of a segment.
type task struct {
	segment *Segment
	index   int
}

// WorkerPool runs each task on the goroutine that became idle last. Its stack has the size that a
// request needs and is still in the CPU cache, however many goroutines an earlier stall has started.
type WorkerPool[Task any] struct {
	RunTask     func(next Task)
	workerCount int
	goroutines  sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan Task
	isClosed bool
}

// StartTask returns false if maxWorkerCount tasks are running. Only one goroutine may call it.
func (p *WorkerPool[Task]) StartTask(next Task) bool {
	var tasks chan Task
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if tasks == nil {
		if p.workerCount == maxWorkerCount {
			return false
		}
		p.workerCount++
		created := make(chan Task, 1)
		p.goroutines.Go(func() { p.runWorker(created) })
		tasks = created
	}
	tasks <- next
	return true
}

func (p *WorkerPool[Task]) runWorker(tasks chan Task) {
	growStack(0)
	for next := range tasks {
		p.RunTask(next)
		p.mutex.Lock()
		if p.isClosed {
			close(tasks)
		} else {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
	}
}

// StopWorkers returns when every task has ended.
func (p *WorkerPool[Task]) StopWorkers() {
	p.mutex.Lock()
	p.isClosed = true
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}
