package connpool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Errors of watches.
var (
	// ErrFutureCursor reports a cursor that this cluster's history cannot have produced.
	ErrFutureCursor   = errors.New("the cursor is ahead of the cluster's log")
	ErrTooManyWatches = fmt.Errorf("the client has %d watches, which is the limit", wire.MaxSubscriptionsPerConnection)
)

// CodeError is a verified answer that refuses or ends a watch.
type CodeError struct{ Code wire.Code }

func (e CodeError) Error() string { return "the watch ended with " + e.Code.String() }

// Cursor is a position in the change log of one namespace.
type Cursor struct {
	Sequence uint64
	Offset   uint32
}

// Watch follows a key or prefix (R6). It has no goroutine of its own: the pool's watchSet reads for it.
type Watch struct {
	session     *Session
	id          uint32
	keyOrPrefix string
	wakeup      chan struct{}

	// watchSet.mutex guards the rest.
	hints quorum.HintTally
	// valuePacer is set only by WatchValue. The watchSet does not read for such a watch.
	valuePacer *quorum.Pacer
	// isDue is set from the scheduling of a read until its end. Hints are only recorded meanwhile.
	isDue bool
	// readCursor follows the last verified read, and deliveredCursor what Next has returned.
	readCursor, deliveredCursor Cursor
	// verifiedSequence is a block that q replicas have executed, and through which the watch must read.
	verifiedSequence uint64
	// pages hold the changeCount changes that Next has not returned.
	pages       []*wire.ChangePage
	changeCount int
	// limitedTime is since when its reads have been refused for their rate without a report, or zero.
	limitedTime time.Time
	// outageErr is returned once. finalErr ends the watch, after its changes.
	outageErr, finalErr error
}

// Watch starts to follow keyOrPrefix at from, or after every saved write if from is zero.
func (s *Session) Watch(ctx context.Context, keyOrPrefix string, from Cursor) (*Watch, error) {
	sequence, err := s.readWatchStart(ctx, keyOrPrefix, false)
	if err != nil {
		return nil, err
	}
	if from == (Cursor{}) {
		from.Sequence = sequence + 1
	}
	if from.Sequence > sequence+1 {
		return nil, fmt.Errorf("%w: sequence=%d, last executed %d", ErrFutureCursor, from.Sequence, sequence)
	}
	watch := &Watch{
		session: s, keyOrPrefix: keyOrPrefix, wakeup: make(chan struct{}, 1),
		readCursor: from, deliveredCursor: from, verifiedSequence: sequence,
	}
	return watch, s.subscribeWatch(watch)
}

func (s *Session) subscribeWatch(watch *Watch) error {
	if err := s.pool.watches.addWatch(watch); err != nil {
		return err
	}
	added := []subscription{{session: s, id: watch.id, keyOrPrefix: watch.keyOrPrefix}}
	s.pool.driver.subscribe(added)
	if !s.pool.watches.isActive(watch) { // Its first read may have ended it, and a surplus subscription fails every check.
		s.pool.driver.unsubscribe(added)
	}
	return nil
}

// readWatchStart returns a block that q replicas have executed and that no saved write follows.
func (s *Session) readWatchStart(ctx context.Context, keyOrPrefix string, isBackground bool) (sequence uint64, err error) {
	query := &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: keyOrPrefix, IsStart: true}}}
	if isBackground {
		var cancel context.CancelFunc
		ctx, cancel = s.pool.withTransferTimeout(ctx, watchReadTimeout)
		defer cancel()
	}
	answer, err := s.pool.runRead(ctx, readRequest{session: s, query: query, isBackground: isBackground})
	if err != nil {
		return 0, err
	}
	if answer.Result.Code != wire.Code_CODE_OK {
		return 0, CodeError{answer.Result.Code}
	}
	return answer.Result.GetChanges().GetNext().GetSequence() - 1, nil
}

// Next waits for changes and returns all that have been read, in pages that are not empty. After
// ErrNoQuorum or the end of ctx the watch continues without a gap; any other error is final.
func (w *Watch) Next(ctx context.Context) ([]*wire.ChangePage, error) {
	for {
		if pages, err := w.takePages(); len(pages) > 0 || err != nil {
			return pages, err
		}
		select {
		case <-w.wakeup:
		case <-ctx.Done():
			return nil, DescribeContextEnd(ctx)
		}
	}
}

func (w *Watch) takePages() (pages []*wire.ChangePage, err error) {
	set := &w.session.pool.watches
	set.mutex.Lock()
	defer set.mutex.Unlock()
	pages, changeCount := w.pages, w.changeCount
	w.pages, w.changeCount, w.deliveredCursor = nil, 0, w.readCursor
	switch {
	case changeCount >= maxBufferedChangeCount:
		set.scheduleRead(w) // Its reads were suspended.
	case changeCount > 0:
	case w.finalErr != nil:
		err = w.finalErr
		signalWakeup(w.wakeup) // For a concurrent Next.
	default:
		err, w.outageErr = w.outageErr, nil
	}
	return pages, err
}

// getTarget returns the block through which the watch must read. It requires watchSet.mutex.
func (w *Watch) getTarget() uint64 {
	return max(w.verifiedSequence, w.hints.GetSequence(w.session.pool.GetMembers()))
}

// GetCursor returns the position that follows the changes that Next has returned.
func (w *Watch) GetCursor() Cursor {
	set := &w.session.pool.watches
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if w.changeCount == 0 {
		return w.readCursor
	}
	return w.deliveredCursor
}

// Close ends the watch with ErrClosed. It may be repeated.
func (w *Watch) Close() { w.session.pool.watches.endWatch(w, hostapi.ErrClosed) }
