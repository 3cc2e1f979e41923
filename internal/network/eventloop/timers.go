package eventloop

import (
	"container/heap"
	"time"
)

// timerHeap orders connections by deadline. A deadline may be too early, because traffic that postpones a timeout does
// not update the heap.
type timerHeap []*Conn

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(first, second int) bool {
	return (*h)[first].deadline.Before((*h)[second].deadline)
}

func (h *timerHeap) Swap(first, second int) {
	conns := *h
	conns[first], conns[second] = conns[second], conns[first]
	conns[first].timerIndex, conns[second].timerIndex = first, second
}

func (h *timerHeap) Push(item any) {
	conn := item.(*Conn)
	conn.timerIndex = len(*h)
	*h = append(*h, conn)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	conn := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return conn
}

// expireTimers calls handleTimer for each connection whose deadline has passed.
func (l *Loop) expireTimers() {
	for len(l.timers) > 0 && !l.timers[0].deadline.After(l.now) {
		conn := l.timers[0]
		conn.deadline = l.now.Add(maxWaitDuration)
		heap.Fix(&l.timers, 0)
		conn.handleTimer()
	}
}

// scheduleTimer makes the loop call handleTimer at deadline or earlier, but not in the current turn.
func (c *Conn) scheduleTimer(deadline time.Time) {
	if c.closeErr != nil || !deadline.Before(c.deadline) {
		return
	}
	c.deadline = deadline
	if !deadline.After(c.loop.now) {
		c.deadline = c.loop.now.Add(time.Nanosecond)
	}
	heap.Fix(&c.loop.timers, c.timerIndex)
}

// scheduleTimeout reports whether timeout has passed since startTime, and otherwise schedules the timer for that. It
// rounds the deadline up by at most a 32nd of timeout, so that the timers of many connections share a turn.
func (c *Conn) scheduleTimeout(startTime time.Time, timeout time.Duration) (hasExpired bool) {
	deadline := startTime.Add(timeout)
	if !deadline.After(c.loop.now) {
		return true
	}
	granularity := max(1, timeout/32)
	c.scheduleTimer(deadline.Add(granularity - 1 - time.Duration(deadline.UnixNano()-1)%granularity))
	return false
}

func getEarlierTime(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}
