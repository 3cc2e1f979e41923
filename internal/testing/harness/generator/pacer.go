package generator

import (
	"context"
	"io"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// spinDuration exceeds the kernel's usual timer slack and wake-up latency.
	spinDuration = 200 * time.Microsecond
	// maxSleepDuration bounds the reaction time to a canceled context.
	maxSleepDuration = 50 * time.Millisecond
	// runnablePerCore is how long the scheduler's queues may be before further requests wait.
	runnablePerCore = 4
	// requestsPerCheck spaces the checks of those queues, each of which takes the scheduler's lock.
	requestsPerCheck = 16
	// maxHoldDuration is the lag at which a request is released in any case, so that the clients see an
	// overload and can refuse it.
	maxHoldDuration = 10 * time.Millisecond
	// With fewer than minSpinCoreCount cores, a spin would keep the runtime from polling the sockets. The
	// pacer then uses a timer, and wakes at most once per minWakeInterval.
	minSpinCoreCount = 4
	minWakeInterval  = 100 * time.Microsecond
)

// pacer releases requests at their intended times. One goroutine uses it.
type pacer struct {
	start time.Time
	// now is the last reading of the clock, which is not read again while requests are overdue.
	now time.Duration
	// overdueCount is the number of consecutive requests that were released without a wait.
	overdueCount  int
	samples       [1]metrics.Sample
	runnableLimit uint64
	// timer is nil if the pacer spins, and spinTimes holds how long it did in each second.
	timer     sleepTimer
	spinTimes []time.Duration
}

// newPacer returns a pacer whose times count from start. The caller closes it.
func newPacer(start time.Time) (created *pacer, err error) {
	created = newSleepingPacer(start)
	if created.timer = nil; runtime.GOMAXPROCS(0) < minSpinCoreCount {
		created.timer, err = newPreciseTimer()
	}
	return created, err
}

// newSleepingPacer returns a pacer on a goTimer, which needs no closing.
func newSleepingPacer(start time.Time) *pacer {
	return &pacer{
		start: start, now: time.Since(start), runnableLimit: uint64(runnablePerCore * runtime.GOMAXPROCS(0)),
		samples: [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}, timer: goTimer{},
	}
}

type sleepTimer interface {
	// sleepFor requires a positive duration.
	sleepFor(duration time.Duration) error
	io.Closer
}

// goTimer has a resolution of a millisecond on Linux. It makes no system call of its own, each of which would wake the
// runtime's monitor thread.
type goTimer struct{}

func (goTimer) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (goTimer) Close() error { return nil }

func (p *pacer) closeTimer() {
	if p.timer != nil {
		_ = p.timer.Close() // It holds no data.
	}
}

// waitUntil returns the current time, which is at least intendedTime.
func (p *pacer) waitUntil(ctx context.Context, intendedTime time.Duration) (time.Duration, error) {
	previousTime := p.now
	if p.now < intendedTime {
		p.now = time.Since(p.start)
	}
	if p.now >= intendedTime {
		if p.overdueCount++; p.overdueCount%requestsPerCheck == 0 {
			p.waitForProcessors(intendedTime + maxHoldDuration)
		}
		return p.now, ctx.Err()
	}
	p.overdueCount = 0
	if p.timer == nil {
		p.spinUntil(ctx, intendedTime)
	}
	for ; p.now < intendedTime && ctx.Err() == nil; p.now = time.Since(p.start) {
		if err := p.timer.sleepFor(min(max(intendedTime, previousTime+minWakeInterval)-p.now, maxSleepDuration)); err != nil {
			return p.now, err
		}
	}
	return p.now, ctx.Err()
}

// spinUntil sleeps in the kernel and then spins, because waking a thread takes longer than a request.
func (p *pacer) spinUntil(ctx context.Context, intendedTime time.Duration) {
	// The goroutine that the caller has just woken is queued on this processor. Another processor would
	// take it only after a sleep of about 50 µs, so it runs here, and the pacer continues on any.
	runtime.Gosched()
	p.now = time.Since(p.start)
	spinStart := p.now
	for p.now < intendedTime && ctx.Err() == nil {
		remaining := intendedTime - p.now - spinDuration
		if remaining > 0 {
			timeout := unix.NsecToTimeval(int64(min(remaining, maxSleepDuration)))
			_, _ = unix.Select(0, nil, nil, nil, &timeout) // After EINTR the loop repeats.
		}
		if p.now = time.Since(p.start); remaining > 0 {
			spinStart = p.now
		}
	}
	second := int(intendedTime / time.Second)
	for len(p.spinTimes) <= second {
		p.spinTimes = append(p.spinTimes, 0)
	}
	p.spinTimes[second] += max(0, min(p.now, intendedTime)-spinStart)
}

// waitForProcessors keeps a generator that is short of CPU from queueing its requests inside the Go
// scheduler. There they would delay the replies to earlier requests, which the clients would take for
// slow replicas and answer with further requests. A request that waits here is still timed from its
// intended send time, and the wait is reported as generator lag.
func (p *pacer) waitForProcessors(deadline time.Duration) {
	for p.now = time.Since(p.start); p.now < deadline; p.now = time.Since(p.start) {
		if metrics.Read(p.samples[:]); p.samples[0].Value.Uint64() <= p.runnableLimit {
			return
		}
		runtime.Gosched()
	}
}
