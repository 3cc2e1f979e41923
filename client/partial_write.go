package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/heptad/internal/wire"
)

// PartialWriteError is the error of a method of several writes that has failed after one of them. Repeat the call.
// It matches ErrOutcomeUnknown, and never a rejection or ErrNoQuorum, which say that nothing has changed.
type PartialWriteError struct {
	// Cause is the error of the step that has failed.
	Cause error
}

func (e *PartialWriteError) Error() string { return e.Cause.Error() + "; earlier writes may be saved" }

// Is implements the matching of errors.Is.
func (e *PartialWriteError) Is(target error) bool {
	return errors.Is(ErrOutcomeUnknown, target) || (!isDefinite(target) && errors.Is(e.Cause, target))
}

// isDefinite reports whether err matches an error that says that nothing has changed.
func isDefinite(err error) bool { return errors.Is(err, ErrRejected) || errors.Is(err, ErrNoQuorum) }

// WriteTracker observes the writes of all sessions under one context.
type WriteTracker struct {
	outer          *WriteTracker
	mayHaveWritten atomic.Bool
}

type writeTrackerKey struct{}

// TrackWrites returns a context whose writes, and those of contexts derived from it, the tracker observes.
func TrackWrites(ctx context.Context) (context.Context, *WriteTracker) {
	tracker := &WriteTracker{outer: getWriteTracker(ctx)}
	return context.WithValue(ctx, writeTrackerKey{}, tracker), tracker
}

func getWriteTracker(ctx context.Context) *WriteTracker {
	tracker, _ := ctx.Value(writeTrackerKey{}).(*WriteTracker)
	return tracker
}

// MayHaveWritten reports that a write has changed something, or has an unknown outcome.
func (t *WriteTracker) MayHaveWritten() bool { return t.mayHaveWritten.Load() }

// recordOutcome tells the trackers of ctx of a write that has ended with recorded or err.
func recordOutcome(ctx context.Context, recorded *wire.Result, err error) {
	if errors.Is(err, ErrOutcomeUnknown) || (err == nil && hasEffect(recorded)) {
		for tracker := getWriteTracker(ctx); tracker != nil; tracker = tracker.outer {
			tracker.mayHaveWritten.Store(true)
		}
	}
}

func hasEffect(recorded *wire.Result) bool {
	if recorded.Code != wire.Code_CODE_OK {
		return recorded.Code == wire.Code_CODE_APPROVAL_PENDING
	}
	isChange := func(result *wire.OperationResult) bool { return !result.IsUnchanged }
	return len(recorded.Operations) == 0 || slices.ContainsFunc(recorded.Operations, isChange)
}

// runWrites runs the body of a method of several writes. It returns a PartialWriteError in place of any error that
// would hide a saved write.
func runWrites[Result any](ctx context.Context, run func(ctx context.Context) (Result, error)) (Result, error) {
	ctx, tracker := TrackWrites(ctx)
	result, err := run(ctx)
	if err != nil && tracker.MayHaveWritten() && (isDefinite(err) || !errors.Is(err, ErrOutcomeUnknown)) {
		err = &PartialWriteError{Cause: err}
	}
	return result, err
}
