package admission

import (
	"context"
	"sync"
	"time"
)

// minSourceCount sources can always hold a slot of a Window.
const minSourceCount = 16

// WindowConfig describes a Window.
type WindowConfig struct {
	MinSize, InitialSize, MaxSize int
	// The window grows by one for each holder that completes within TargetDuration while others wait, and shrinks by one
	// for each that takes longer.
	TargetDuration time.Duration
	// MaxDuration ends the slot of a holder that has not released it.
	MaxDuration time.Duration
}

// Window admits work whose cost falls on other processes, and infers their capacity from its duration. Sources take
// turns, each in the order of arrival, so waiters must have no timeout that a long queue exceeds. It is safe for
// concurrent use.
type Window[Source comparable] struct {
	config WindowConfig
	queue  *Queue[Source]

	mutex        sync.Mutex
	size         int
	holderCounts map[Source]int
}

// NewWindow returns an empty Window.
func NewWindow[Source comparable](config WindowConfig) *Window[Source] {
	queue := NewQueue[Source](config.InitialSize)
	queue.keepsOrder = true
	return &Window[Source]{config: config, queue: queue, size: config.InitialSize, holderCounts: map[Source]int{}}
}

// Acquire waits for a slot, or returns the error of ctx. Only the first call of release counts. Abandoned work says
// nothing about spare capacity, so its isCompleted is false.
func (w *Window[Source]) Acquire(ctx context.Context, source Source) (release func(isCompleted bool), err error) {
	if !w.admitNewSource(source) {
		if err := w.queue.Acquire(ctx, source); err != nil {
			return nil, err
		}
		w.mutex.Lock()
		w.holderCounts[source]++
		w.mutex.Unlock()
	}
	startTime := time.Now()
	var once sync.Once
	releaseOnce := func(isCompleted bool) { once.Do(func() { w.releaseSlot(source, time.Since(startTime), isCompleted) }) }
	expiry := time.AfterFunc(w.config.MaxDuration, func() { releaseOnce(false) })
	return func(isCompleted bool) {
		expiry.Stop()
		releaseOnce(isCompleted)
	}, nil
}

// admitNewSource exceeds the window for a source without a slot if fewer than minSourceCount sources hold all of them.
// So a few silent sources delay nobody else.
func (w *Window[Source]) admitNewSource(source Source) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.holderCounts[source] > 0 || len(w.holderCounts) >= minSourceCount {
		return false
	}
	w.holderCounts[source]++
	w.queue.takeSlot()
	return true
}

func (w *Window[Source]) releaseSlot(source Source, duration time.Duration, isCompleted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.holderCounts[source]--
	if w.holderCounts[source] == 0 {
		delete(w.holderCounts, source)
	}
	switch isSlow := duration > w.config.TargetDuration; {
	case isSlow && w.size > w.config.MinSize:
		w.size--
		w.queue.takeSlot()
	case !isSlow && isCompleted && w.size < w.config.MaxSize && w.queue.CountWaiters() > 0:
		w.size++
		w.queue.Release()
	}
	w.queue.Release()
}

// CountWaiters returns the number of calls of Acquire that wait.
func (w *Window[Source]) CountWaiters() int { return w.queue.CountWaiters() }
