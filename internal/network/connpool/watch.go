package connpool

import (
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/watcher"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of watches.
var (
	// ErrFutureCursor reports a cursor that this cluster's history cannot have produced.
	ErrFutureCursor   = errors.New("the cursor is ahead of the cluster's log")
	ErrTooManyWatches = watcher.ErrTooManyWatches
)

type (
	// CodeError is a verified answer that refuses or ends a watch.
	CodeError = watcher.CodeError
	// Cursor is a position in the change log of one namespace.
	Cursor = watcher.Cursor
)

// Watch follows a key or prefix (R6). It has no goroutine or timer: the pool's watchSet reads for it.
type Watch struct {
	set    *watchSet
	wakeup chan struct{}

	// watchSet.mutex guards the rest.
	core watcher.Watch
	// failRead is set during RunRead.
	failRead func(error)
	// handleValue is set while NextValueFunc waits.
	handleValue func(WatchedValue, error)
}

// Watch starts to follow keyOrPrefix at from, or after every saved write if from is zero.
func (s *Session) Watch(ctx context.Context, keyOrPrefix string, from Cursor) (*Watch, error) {
	start := readRequest{session: s, query: watcher.NewStartQuery(keyOrPrefix), startsWatch: true}
	outcome := convertOutcome(s.pool.runRead(ctx, start))
	sequence, err := outcome.GetStartSequence()
	if err != nil {
		return nil, err
	}
	if from == (Cursor{}) {
		from.Sequence = sequence + 1
	}
	if from.Sequence > sequence+1 {
		return nil, fmt.Errorf("%w: sequence=%d, last executed %d", ErrFutureCursor, from.Sequence, sequence)
	}
	return s.addWatch(keyOrPrefix, func(watch *watcher.Watch) error {
		return s.pool.watches.core.AddChangeWatch(watch, from, sequence)
	})
}

func (s *Session) addWatch(keyOrPrefix string, add func(*watcher.Watch) error) (*Watch, error) {
	watch := &Watch{set: &s.pool.watches, wakeup: make(chan struct{}, 1)}
	watch.core = watcher.Watch{Owner: watch, Session: &s.watches, KeyOrPrefix: keyOrPrefix}
	watch.set.lock()
	defer watch.set.unlock()
	if err := s.CheckOpen(); err != nil {
		return nil, err
	}
	if s.watches.Owner == nil {
		s.watches.Owner, s.watches.RateGroup = s, findRateGroup(s.GetCredential())
	}
	return watch, add(&watch.core)
}

// wake requires watchSet.mutex.
func (w *Watch) wake() {
	if w.handleValue != nil {
		w.pollValue()
		return
	}
	if w.failRead != nil {
		if err := w.set.core.TakeError(&w.core); err != nil {
			w.failRead(err)
		}
	}
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

// waitUntil calls poll under watchSet.mutex after each wake-up, until it is done or fails.
func (w *Watch) waitUntil(ctx context.Context, poll func() (isDone bool, err error)) error {
	for {
		w.set.lock()
		isDone, err := poll()
		if err != nil {
			w.wake() // For a concurrent caller.
		}
		if w.set.unlock(); isDone || err != nil {
			return err
		}
		select {
		case <-w.wakeup:
		case <-ctx.Done():
			return DescribeContextEnd(ctx)
		}
	}
}

// Next waits for changes and returns all that have been read, in pages that are not empty. After
// ErrNoQuorum or the end of ctx the watch continues without a gap; any other error is final.
func (w *Watch) Next(ctx context.Context) (pages []*wire.ChangePage, err error) {
	err = w.waitUntil(ctx, func() (bool, error) {
		pages, err = w.set.core.TakePages(&w.core)
		return len(pages) > 0, err
	})
	return pages, err
}

// GetCursor returns the position that follows the changes that Next has returned.
func (w *Watch) GetCursor() Cursor {
	w.set.mutex.Lock()
	defer w.set.mutex.Unlock()
	return w.set.core.GetCursor(&w.core)
}

// Close ends the watch with ErrClosed. It may be repeated.
func (w *Watch) Close() {
	w.set.lock()
	defer w.set.unlock()
	w.set.core.End(&w.core, hostapi.ErrClosed)
}
