package generator

import (
	"context"
	"sync"
	"time"
)

const (
	// maxWorkerCount bounds the outstanding requests. It covers a stall of 3 s at 33,000 requests/s.
	maxWorkerCount = 100_000
	// deadlineTolerance is how much earlier than its deadline a request may time out.
	deadlineTolerance = 100 * time.Millisecond
)

// deadlineCache reuses one context for consecutive requests of one goroutine, which saves a timer and
// three allocations per request. Goroutines do not share one, since a select locks the Done channel.
type deadlineCache struct {
	ctx      context.Context
	cancel   context.CancelFunc
	deadline time.Time
}

func (c *deadlineCache) getContext(parent context.Context, deadline time.Time) context.Context {
	if offset := deadline.Sub(c.deadline); offset < 0 || offset > deadlineTolerance {
		c.releaseContext()
		c.ctx, c.cancel = context.WithDeadline(parent, deadline)
		c.deadline = deadline
	}
	return c.ctx
}

func (c *deadlineCache) releaseContext() {
	if c.cancel != nil {
		c.cancel()
	}
}

// task is one request of a segment.
type task struct {
	segment *Segment
	request *Request
}

// workerPool runs each task on the goroutine that became idle last. Its stack has the size that a
// request needs and is still in the CPU cache, however many goroutines an earlier stall has started.
type workerPool struct {
	runTask     func(next task, deadlines *deadlineCache)
	workerCount int
	goroutines  sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan task
	isClosed bool
}

// startTask returns false if maxWorkerCount tasks are running. Only one goroutine may call it.
func (p *workerPool) startTask(next task) bool {
	var tasks chan task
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
		created := make(chan task, 1)
		p.goroutines.Go(func() { p.runWorker(created) })
		tasks = created
	}
	tasks <- next
	return true
}

func (p *workerPool) runWorker(tasks chan task) {
	var deadlines deadlineCache
	defer deadlines.releaseContext()
	for next := range tasks {
		p.runTask(next, &deadlines)
		p.mutex.Lock()
		if p.isClosed {
			close(tasks)
		} else {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
	}
}

// stopWorkers returns when every task has ended.
func (p *workerPool) stopWorkers() {
	p.mutex.Lock()
	p.isClosed = true
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}
