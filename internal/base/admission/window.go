package admission

import (
	"context"
	"sync"
	"time"
)

// WindowConfig describes a Window.
type WindowConfig struct {
	MinSize, InitialSize, MaxSize int
	// The window grows by one for each holder that ends within TargetDuration while others wait, and shrinks by one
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

// Acquire waits for a slot, or returns the error of ctx. release may be called repeatedly.
func (w *Window[Source]) Acquire(ctx context.Context, source Source) (release func(), err error) {
	if !w.admitNewSource(source) {
		if err := w.queue.Acquire(ctx, source); err != nil {
			return nil, err
		}
		w.mutex.Lock()
		w.holderCounts[source]++
		w.mutex.Unlock()
	}
	startTime := time.Now()
	releaseOnce := sync.OnceFunc(func() { w.releaseSlot(source, time.Since(startTime)) })
	expiry := time.AfterFunc(w.config.MaxDuration, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}, nil
}

// admitNewSource exceeds the window for a source without a slot if fewer than MinSize/2 sources hold all of them.
// So a few silent sources delay nobody else.
func (w *Window[Source]) admitNewSource(source Source) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.holderCounts[source] > 0 || len(w.holderCounts) >= w.config.MinSize/2 {
		return false
	}
	w.holderCounts[source]++
	w.queue.takeSlot()
	return true
}

func (w *Window[Source]) releaseSlot(source Source, duration time.Duration) {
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
	case !isSlow && w.size < w.config.MaxSize && w.queue.CountWaiters() > 0:
		w.size++
		w.queue.Release()
	}
	w.queue.Release()
}

// CountWaiters returns the number of calls of Acquire that wait.
func (w *Window[Source]) CountWaiters() int { return w.queue.CountWaiters() }
