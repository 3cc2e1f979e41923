package connpool

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// WatchValue starts a watch that reads no changes. Its owner calls WaitUntilDue, reads the key with ReadThrough,
// and calls MarkRead. It is due from the start.
func (s *Session) WatchValue(key string) (*Watch, error) {
	watch := &Watch{
		session: s, keyOrPrefix: key, wakeup: make(chan struct{}, 1), valuePacer: &quorum.Pacer{BurstCount: watchReadBurstCount},
	}
	return watch, s.subscribeWatch(watch)
}

// ReadThrough is Read as of sequence or later. A correct member must have executed that block.
func (s *Session) ReadThrough(ctx context.Context, query *wire.Query, sequence uint64) (ReadResult, error) {
	return s.pool.runRead(ctx, readRequest{session: s, query: query, throughSequence: sequence})
}

// WaitUntilDue returns a block through which the key of a value watch may have changed. Its errors are those of Next.
func (w *Watch) WaitUntilDue(ctx context.Context) (sequence uint64, err error) {
	for {
		sequence, delay, err := w.takeDueSequence()
		if delay == 0 || err != nil {
			return sequence, err
		}
		var pacerTimer <-chan time.Time
		if delay != notDue {
			pacerTimer = time.After(delay)
		}
		select {
		case <-pacerTimer:
		case <-w.wakeup:
		case <-ctx.Done():
			return 0, DescribeContextEnd(ctx)
		}
	}
}

// RunRead calls read, which follows WaitUntilDue. If the watch ends or an outage is reported meanwhile, it cancels the
// context of read, and returns that error of Next.
func (w *Watch) RunRead(ctx context.Context, read func(context.Context)) error {
	ctx, cancel := context.WithCancel(ctx)
	_, _ = w.takeErrors() // An earlier outage may be over.
	failure := make(chan error, 1)
	go func() {
		failure <- w.waitForFailure(ctx)
		cancel()
	}()
	read(ctx)
	cancel()
	return <-failure
}

// waitForFailure returns nil when ctx ends. It ignores an outage during a transfer, which each call would start again.
func (w *Watch) waitForFailure(ctx context.Context) error {
	for startTime := time.Now(); ; {
		switch finalErr, outageErr := w.takeErrors(); {
		case finalErr != nil:
			return finalErr
		case outageErr != nil && !w.session.pool.HasReadInTransit(startTime):
			return outageErr
		}
		select {
		case <-w.wakeup:
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *Watch) takeErrors() (finalErr, outageErr error) {
	set := &w.session.pool.watches
	set.mutex.Lock()
	defer set.mutex.Unlock()
	outageErr, w.outageErr = w.outageErr, nil
	return w.finalErr, outageErr
}

// notDue is the delay of a watch that needs no read.
const notDue time.Duration = -1

func (w *Watch) takeDueSequence() (sequence uint64, delay time.Duration, err error) {
	set, now := &w.session.pool.watches, time.Now()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	sequence = w.getTarget()
	switch {
	case w.finalErr != nil:
		return 0, notDue, w.finalErr
	case sequence < w.readCursor.Sequence:
		err, w.outageErr = w.outageErr, nil
		return 0, notDue, err
	case w.valuePacer.GetDelay(now) > 0:
		return 0, w.valuePacer.GetDelay(now), nil
	}
	w.valuePacer.Interval = set.intervals.GetReadInterval(set.pool.GetMembers())
	w.valuePacer.RecordEvent(now)
	return sequence, 0, nil
}

func (w *Watch) markDue() {
	set := &w.session.pool.watches
	set.mutex.Lock()
	defer set.mutex.Unlock()
	w.readCursor = Cursor{}
	signalWakeup(w.wakeup)
}

// MarkRead records that the owner of a value watch has the key's value as of sequence or later.
func (w *Watch) MarkRead(sequence uint64) {
	set := &w.session.pool.watches
	set.mutex.Lock()
	defer set.mutex.Unlock()
	w.readCursor.Sequence, w.outageErr = max(w.readCursor.Sequence, sequence+1), nil
}
