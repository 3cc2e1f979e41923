package replica

import (
	"time"

	"golang.org/x/sys/unix"
)

// threadClock measures for how long the calling thread was preempted. A company that is charged for that time
// would wait until every other has run as long.
type threadClock struct {
	wallTime time.Time
	cpuTime  time.Duration
}

func newThreadClock() threadClock {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // After a failure no time counts as preempted.
	return threadClock{wallTime: time.Now(), cpuTime: time.Duration(reading.Nano())}
}

// takePreemptedTime covers the time since the previous reading. It returns zero if the CPU times do not fit
// together, because the goroutine has moved to another thread.
func (c *threadClock) takePreemptedTime() time.Duration {
	previous := *c
	*c = newThreadClock()
	if usedTime := c.cpuTime - previous.cpuTime; usedTime > 0 {
		return max(0, c.wallTime.Sub(previous.wallTime)-usedTime)
	}
	return 0
}
