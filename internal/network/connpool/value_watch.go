package connpool

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/watcher"
	"github.com/rivenmoor/heptad/internal/wire"
)

// WatchedValue is the outcome of a get for a watch, as Read would return it.
type WatchedValue struct {
	ReadResult
	Err error
	// Sequence is a block that the result is not older than.
	Sequence uint64
}

// WatchValue starts a watch of one key's value. Its owner calls NextValue and then MarkRead. It is due from the start.
func (s *Session) WatchValue(key string) (*Watch, error) {
	return s.addWatch(key, s.pool.watches.core.AddValueWatch)
}

// ReadThrough is Read as of sequence or later. A correct member must have executed that block.
func (s *Session) ReadThrough(ctx context.Context, query *wire.Query, sequence uint64) (ReadResult, error) {
	return s.pool.runRead(ctx, readRequest{session: s, query: query, throughSequence: sequence})
}

// NextValue waits until the key may have changed since MarkRead, unless isForced, and returns a get that has started
// during the call. Its errors are those of Next. Calls must not overlap.
func (w *Watch) NextValue(ctx context.Context, isForced bool) (WatchedValue, error) {
	var value *watcher.Value
	isRequested := false
	err := w.waitUntil(ctx, func() (_ bool, err error) {
		if !isRequested {
			isRequested = true
			w.set.core.RequestValue(&w.core, isForced)
		}
		value, err = w.set.core.TakeValue(&w.core)
		return value != nil, err
	})
	w.set.mutex.Lock()
	defer w.set.mutex.Unlock()
	return w.endWait(value, err)
}

// NextValueFunc is NextValue without a waiting goroutine. It calls handle once, in a new one.
func (w *Watch) NextValueFunc(handle func(WatchedValue, error)) {
	w.set.lock()
	defer w.set.unlock()
	w.handleValue = handle
	w.set.core.RequestValue(&w.core, false)
	w.pollValue()
}

// pollValue ends the wait of NextValueFunc if that has an outcome. It requires watchSet.mutex.
func (w *Watch) pollValue() {
	if value, err := w.set.core.TakeValue(&w.core); value != nil || err != nil {
		handle := w.handleValue
		w.handleValue = nil
		go handle(w.endWait(value, err))
	}
}

// endWait converts the outcome of a wait for a value. It requires watchSet.mutex.
func (w *Watch) endWait(value *watcher.Value, err error) (WatchedValue, error) {
	if w.set.core.CancelValue(&w.core); err != nil {
		return WatchedValue{}, err
	}
	result := ReadResult{Result: value.Result, LastChange: value.LastChange, Epoch: value.Epoch}
	return WatchedValue{ReadResult: result, Err: value.Err, Sequence: value.Sequence}, nil
}

// RunRead calls read, which follows NextValue. If the watch ends or an outage is reported meanwhile, it cancels the
// context of read, and returns that error of Next.
func (w *Watch) RunRead(ctx context.Context, read func(context.Context)) (failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.set.mutex.Lock()
	failure = w.set.core.TakeError(&w.core)
	if errors.Is(failure, hostapi.ErrClosed) {
		w.set.mutex.Unlock()
		return failure
	}
	failure = nil // An earlier outage may be over.
	w.failRead = func(err error) {
		failure = err
		cancel()
	}
	w.set.mutex.Unlock()
	read(ctx)
	w.set.mutex.Lock()
	defer w.set.mutex.Unlock()
	w.failRead = nil
	return failure
}

// MarkRead records that the owner of a value watch has the key's value as of sequence or later.
func (w *Watch) MarkRead(sequence uint64) {
	w.set.lock()
	defer w.set.unlock()
	w.set.core.MarkRead(&w.core, sequence)
}
