package simulator

import (
	"container/heap"
	"time"
)

// task is one event. Tasks with equal due times run in the order in which they were scheduled.
type task struct {
	dueTime time.Duration
	order   uint64
	run     func()
}

type taskHeap []task

func (h taskHeap) Len() int      { return len(h) }
func (h taskHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(x any)   { *h = append(*h, x.(task)) }

func (h taskHeap) Less(i, j int) bool {
	if h[i].dueTime != h[j].dueTime {
		return h[i].dueTime < h[j].dueTime
	}
	return h[i].order < h[j].order
}

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	(*h)[last] = task{}
	*h = (*h)[:last]
	return popped
}

// scheduler owns simulated time, which is the duration since the start of the simulation.
type scheduler struct {
	now       time.Duration
	tasks     taskHeap
	nextOrder uint64
	// simultaneousCount is the number of tasks that have run since now last advanced.
	simultaneousCount int
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) {
	s.nextOrder++
	heap.Push(&s.tasks, task{dueTime: s.now + max(delay, 0), order: s.nextOrder, run: run})
}

// scheduleEvery calls run after each interval, forever.
func (s *scheduler) scheduleEvery(interval time.Duration, run func()) {
	s.scheduleAfter(interval, func() {
		run()
		s.scheduleEvery(interval, run)
	})
}

// runNextTask runs the earliest task. If none is due by limit, it advances to limit and returns false.
func (s *scheduler) runNextTask(limit time.Duration) bool {
	if len(s.tasks) == 0 || s.tasks[0].dueTime > limit {
		s.now = max(s.now, limit)
		return false
	}
	next := heap.Pop(&s.tasks).(task)
	if s.simultaneousCount++; next.dueTime > s.now {
		s.now, s.simultaneousCount = next.dueTime, 0
	}
	next.run()
	return true
}

// clock is one machine's offset from simulated time. It slews, and so affects timeouts too.
type clock struct {
	startOffset, targetOffset time.Duration
	slewStartTime             time.Duration
}

// getOffset returns the offset at now. While it slews, the clock runs at 0.5 or 1.5 times real speed.
func (c *clock) getOffset(now time.Duration) time.Duration {
	slewed := (now - c.slewStartTime) / 2
	if c.targetOffset >= c.startOffset {
		return min(c.startOffset+slewed, c.targetOffset)
	}
	return max(c.startOffset-slewed, c.targetOffset)
}

func (c *clock) slewTo(now, targetOffset time.Duration) {
	*c = clock{startOffset: c.getOffset(now), targetOffset: targetOffset, slewStartTime: now}
}
