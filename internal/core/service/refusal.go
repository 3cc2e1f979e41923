package service

import (
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxRefusalDetailBytes = 512

// Reasons for a refusal.
var (
	ErrInvalidMessage     = errors.New("invalid message")
	ErrOverloaded         = errors.New("the replica is overloaded")
	ErrNoSession          = evaluation.ErrNoSession
	ErrSessionNotAdmitted = errors.New("the session's certificate is not admitted")
	ErrCertificateExpired = errors.New("the replica's certificate has expired; its issuer may be down")
	ErrRateLimited        = errors.New("the company has exceeded its quota of requests per second")
	// ErrUnavailable reports a temporary failure in the process.
	ErrUnavailable = errors.New("unavailable")

	ErrWaitTimeout    = errors.New("the replica has stopped waiting")
	ErrHistoryChanged = errors.New("history changed")
	ErrLeaving        = fmt.Errorf("%w: it is shutting down", node.ErrNotServing)
	ErrTooManyPending = fmt.Errorf("%w: the identity or its company has too many requests in progress", ErrOverloaded)
	ErrNotQueued      = fmt.Errorf("%w: the request queue is full or not ready", ErrOverloaded)
)

var refusalReasons = []struct {
	cause  error
	reason wire.RefusalReason
}{
	{ErrHistoryChanged, wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED},
	{node.ErrCheckpointPending, wire.RefusalReason_REFUSAL_REASON_OVERLOADED},
	{node.ErrCheckpointReleased, wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE},
	{ErrOverloaded, wire.RefusalReason_REFUSAL_REASON_OVERLOADED},
	{node.ErrReadHeld, wire.RefusalReason_REFUSAL_REASON_OVERLOADED},
	{wire.ErrMalformedFrame, wire.RefusalReason_REFUSAL_REASON_INVALID},
	{ErrRateLimited, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED},
	{ErrUnavailable, wire.RefusalReason_REFUSAL_REASON_TIMEOUT},
	{node.ErrNotServing, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING},
	{ErrCertificateExpired, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING},
	{ErrNoSession, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED},
	{ErrWaitTimeout, wire.RefusalReason_REFUSAL_REASON_TIMEOUT},
	{mvcc.ErrHistoryUnavailable, wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE},
	{state.ErrUnknownSigner, wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER},
	{state.ErrNotAdmitted, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED},
	{ErrSessionNotAdmitted, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED},
	{state.ErrPastDeadline, wire.RefusalReason_REFUSAL_REASON_PAST_DEADLINE},
	{state.ErrDeadlineTooFar, wire.RefusalReason_REFUSAL_REASON_DEADLINE_TOO_FAR},
	{evaluation.ErrInvalidRead, wire.RefusalReason_REFUSAL_REASON_INVALID},
	{ErrInvalidMessage, wire.RefusalReason_REFUSAL_REASON_INVALID},
	{operation.ErrInvalidRequest, wire.RefusalReason_REFUSAL_REASON_INVALID},
	{channel.ErrInvalidSession, wire.RefusalReason_REFUSAL_REASON_INVALID},
}

// FindRefusalReason returns what a client is told of cause.
func FindRefusalReason(cause error) wire.RefusalReason {
	for _, entry := range refusalReasons {
		if errors.Is(cause, entry.cause) {
			return entry.reason
		}
	}
	return wire.RefusalReason_REFUSAL_REASON_INTERNAL_ERROR
}

// BuildRefusal leaves out the text of an internal error, such as a failed disk read, which is for the
// log and not for another company's client.
func BuildRefusal(cause error) *wire.Refusal {
	refusal, detail := &wire.Refusal{Reason: FindRefusalReason(cause)}, cause.Error()
	if refusal.Reason == wire.RefusalReason_REFUSAL_REASON_INTERNAL_ERROR {
		detail = "see the replica's log"
	}
	refusal.Detail = strings.ToValidUTF8(detail[:min(len(detail), maxRefusalDetailBytes)], "")
	if failed, isWriteError := errors.AsType[state.WriteError](cause); isWriteError {
		refusal.WriteIndex = uint32(failed.Index)
	}
	return refusal
}
