package connpool

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/quorum"
)

// A write without a queue takes writeRoundTrips with its read (S4), and writeDuration in the replicas.
const (
	writeRoundTrips = 4
	writeDuration   = 10 * time.Millisecond
)

// concurrencyLimit applies a quorum.Limiter to one kind of operation. It is safe for concurrent use.
type concurrencyLimit struct {
	activeCount atomic.Int64
	// isLimiting spares an operation the mutex while the limiter admits everything.
	isLimiting atomic.Bool
	mutex      sync.Mutex
	limiter    quorum.Limiter
	// collapseLimiter learns only from reads, since large writes can take seconds. A write begins with a read (S4).
	collapseLimiter quorum.CollapseLimiter
}

// acquireSlot reports whether an operation may start. If so, the caller must call releaseSlot.
func (l *concurrencyLimit) acquireSlot() bool {
	if l.isLimiting.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if activeCount := int(l.activeCount.Load()); !l.collapseLimiter.AdmitRead(activeCount) || !l.limiter.AdmitOperation(activeCount) {
			return false
		}
	}
	l.activeCount.Add(1)
	return true
}

func (l *concurrencyLimit) releaseSlot() { l.activeCount.Add(-1) }

// recordCompletion precedes the releaseSlot of an operation that the replicas have answered.
func (l *concurrencyLimit) recordCompletion(now time.Time, duration, minDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateLimiter(now, duration, minDuration)
}

// recordRead is recordCompletion for a read.
func (l *concurrencyLimit) recordRead(now time.Time, duration, roundTrip time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.collapseLimiter.RecordRead(now, duration, roundTrip)
	l.updateLimiter(now, duration, roundTrip)
}

// updateLimiter requires l.mutex.
func (l *concurrencyLimit) updateLimiter(now time.Time, duration, minDuration time.Duration) {
	l.limiter.RecordOperation(now, duration, minDuration, int(l.activeCount.Load()))
	if isLimiting := l.limiter.IsLimiting() || l.collapseLimiter.IsLimiting(); isLimiting != l.isLimiting.Load() {
		l.isLimiting.Store(isLimiting)
	}
}

// LimitWrite calls write, which reports whether the replicas answered it. It returns false instead
// while the host starts such writes faster than they complete.
func (s *Session) LimitWrite(write func() (isAnswered bool)) bool {
	pool := s.pool
	if !pool.writeLimit.acquireSlot() {
		return false
	}
	defer pool.writeLimit.releaseSlot()
	if startTime := time.Now(); write() {
		pool.selectorMutex.Lock()
		roundTrip := pool.selector.GetMinRoundTrip()
		pool.selectorMutex.Unlock()
		now := time.Now()
		pool.writeLimit.recordCompletion(now, now.Sub(startTime), writeDuration+writeRoundTrips*roundTrip)
	}
	return true
}
