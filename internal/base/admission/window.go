package admission

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// minSourceCount sources can always hold a slot of a Window, and as many again that are not slow.
	minSourceCount = 16
	// A source is slow for slowSourceRetention after it has held a slot for longer than WindowConfig.TargetDuration.
	slowSourceRetention = 10 * time.Minute
	maxSlowSourceCount  = 1 << 16
)

// WindowConfig describes a Window.
type WindowConfig struct {
	MinSize, InitialSize, MaxSize int
	// The window grows by one for each holder that completes within TargetDuration while others wait, and shrinks by one
	// for each that takes longer.
	TargetDuration time.Duration
	// MaxDuration ends the slot of a holder that has not released it.
	MaxDuration time.Duration
	// PrefersNewest selects the order of a Queue, for waiters with a timeout that a lasting excess would reach.
	PrefersNewest bool
}

// Window admits work whose cost falls on other processes, and infers their capacity from its duration. Sources take
// turns, each in the order of arrival unless WindowConfig.PrefersNewest is set. It is safe for concurrent use.
type Window[Source comparable] struct {
	config WindowConfig
	queue  *Queue[Source]

	mutex        sync.Mutex
	size         int
	holderCounts map[Source]int
	// slowTimes has the last time at which each source was slow.
	slowTimes *simplelru.LRU[Source, time.Time]
}

// NewWindow returns an empty Window.
func NewWindow[Source comparable](config WindowConfig) *Window[Source] {
	queue := NewQueue[Source](config.InitialSize)
	queue.keepsOrder = !config.PrefersNewest
	slowTimes, _ := simplelru.NewLRU[Source, time.Time](maxSlowSourceCount, nil) // The size is positive.
	return &Window[Source]{
		config: config, queue: queue, size: config.InitialSize, holderCounts: map[Source]int{}, slowTimes: slowTimes,
	}
}

// Acquire waits for a slot, or returns the error of ctx. Only the first call of release counts. Abandoned work says
// nothing about spare capacity, so its isCompleted is false.
func (w *Window[Source]) Acquire(ctx context.Context, source Source) (release func(isCompleted bool), err error) {
	isAdmitted, isExtra := w.admitNewSource(source)
	if !isAdmitted {
		if err := w.queue.Acquire(ctx, source); err != nil {
			return nil, err
		}
		w.mutex.Lock()
		w.holderCounts[source]++
		w.mutex.Unlock()
	}
	startTime := time.Now()
	var once sync.Once
	releaseOnce := func(isCompleted bool) {
		once.Do(func() { w.releaseSlot(source, time.Since(startTime), isCompleted, isExtra) })
	}
	expiry := time.AfterFunc(w.config.MaxDuration, func() { releaseOnce(false) })
	return func(isCompleted bool) {
		expiry.Stop()
		releaseOnce(isCompleted)
	}, nil
}

// admitNewSource admits a source without a slot at once if fewer than minSourceCount sources hold one. A source that is
// not slow disregards the slow ones, so silent sources delay it only until their first slots end. An extra slot is
// outside the queue, whose waiters it could otherwise starve.
func (w *Window[Source]) admitNewSource(source Source) (isAdmitted, isExtra bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.holderCounts[source] > 0 {
		return false, false
	}
	isSourceSlow, sourceCount := w.isSlow(source), 0
	for holder := range w.holderCounts {
		if isSourceSlow || !w.isSlow(holder) {
			sourceCount++
		}
		if sourceCount == minSourceCount {
			return false, false
		}
	}
	w.holderCounts[source]++
	return true, !w.queue.tryAcquire()
}

// isSlow needs the mutex.
func (w *Window[Source]) isSlow(source Source) bool {
	slowTime, isKnown := w.slowTimes.Peek(source)
	return isKnown && time.Since(slowTime) < slowSourceRetention
}

func (w *Window[Source]) releaseSlot(source Source, duration time.Duration, isCompleted, isExtra bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.holderCounts[source]--
	if w.holderCounts[source] == 0 {
		delete(w.holderCounts, source)
	}
	isSlow := duration > w.config.TargetDuration
	if isSlow {
		w.slowTimes.Add(source, time.Now())
	}
	switch {
	case isSlow && w.size > w.config.MinSize:
		w.size--
		w.queue.takeSlot()
	case !isSlow && isCompleted && w.size < w.config.MaxSize && w.queue.CountWaiters() > 0:
		w.size++
		w.queue.Release()
	}
	if !isExtra {
		w.queue.Release()
	}
}

// CountWaiters returns the number of calls of Acquire that wait.
func (w *Window[Source]) CountWaiters() int { return w.queue.CountWaiters() }
