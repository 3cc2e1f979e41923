package evaluation

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Causes of a refusal, besides node.ErrNotServing and mvcc.ErrHistoryUnavailable.
var (
	ErrInvalidRead = errors.New("invalid read")
	ErrNoSession   = errors.New("the session is not open on this connection, or its certificate has expired")
)

// These errors and node.ErrReadHeld leave a read undecided. The first two have recorded nothing, and cost nothing.
var (
	// ErrNeedsBulk asks for another evaluation with Request.AllowsBulk.
	ErrNeedsBulk = fmt.Errorf("%w: the query may be costly", errUndecided)
	// ErrNeedsDisk asks for another evaluation with Request.AllowsDisk, on a goroutine that may wait.
	ErrNeedsDisk = fmt.Errorf("%w: a value is not in the page cache", errUndecided)
	// ErrWatchesUnfinished asks for another call of EvaluateWatches after EndBatch.
	ErrWatchesUnfinished = fmt.Errorf("%w: the batch has used its share of watches", errUndecided)

	errUndecided = errors.New("the read is not evaluated yet")
)

// IsRetryable reports whether err leaves a read undecided. After node.ErrReadHeld, the caller waits for
// node.Effects.HasReadStateChanged, and selects the sequence number and the epoch again.
func IsRetryable(err error) bool {
	return errors.Is(err, errUndecided) || errors.Is(err, node.ErrReadHeld)
}

// refuse completes e.outcome for cause. A caller that does not repeat an undecided read can send that statement too.
func (e *Evaluator) refuse(cause error) (*Outcome, error) {
	if errors.Is(cause, mvcc.ErrNotCached) {
		cause, e.outcome.UsedBytes, e.outcome.WorkCount = ErrNeedsDisk, 0, 0
	}
	reason := wire.RefusalReason_REFUSAL_REASON_INTERNAL_ERROR
	switch {
	case IsRetryable(cause):
		reason = wire.RefusalReason_REFUSAL_REASON_OVERLOADED
	case errors.Is(cause, node.ErrNotServing):
		reason = wire.RefusalReason_REFUSAL_REASON_NOT_SERVING
	case errors.Is(cause, ErrNoSession):
		reason = wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
	case errors.Is(cause, mvcc.ErrHistoryUnavailable):
		reason = wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE
	case errors.Is(cause, ErrInvalidRead):
		reason = wire.RefusalReason_REFUSAL_REASON_INVALID
	}
	e.outcome.Statement = wire.NewRefusedStatement(reason)
	return &e.outcome, cause
}
