package replica

import (
	"errors"
	"strings"

	"github.com/rivenmoor/heptad/internal/auditlog"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

const maxRefusalDetailBytes = 512

var (
	errInvalidMessage     = errors.New("invalid message")
	errOverloaded         = errors.New("the replica is overloaded")
	errNoSession          = errors.New("the session is not open on this connection")
	errSessionNotAdmitted = errors.New("the session's certificate is not admitted")
	errCertificateExpired = errors.New("the replica's certificate has expired; its issuer may be down")
	errWaitTimeout        = errors.New("the replica has stopped waiting")
)

var refusalReasons = []struct {
	cause  error
	reason wire.RefusalReason
}{
	{errHistoryChanged, wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED},
	{node.ErrCheckpointPending, wire.RefusalReason_REFUSAL_REASON_OVERLOADED},
	{node.ErrCheckpointReleased, wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE},
	{errOverloaded, wire.RefusalReason_REFUSAL_REASON_OVERLOADED},
	{errRateLimited, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED},
	{auditlog.ErrUnavailable, wire.RefusalReason_REFUSAL_REASON_TIMEOUT},
	{node.ErrNotServing, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING},
	{errCertificateExpired, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING},
	{errNoSession, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED},
	{errWaitTimeout, wire.RefusalReason_REFUSAL_REASON_TIMEOUT},
	{mvcc.ErrHistoryUnavailable, wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE},
	{state.ErrUnknownSigner, wire.RefusalReason_REFUSAL_REASON_UNKNOWN_SIGNER},
	{state.ErrNotAdmitted, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED},
	{errSessionNotAdmitted, wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED},
	{state.ErrPastDeadline, wire.RefusalReason_REFUSAL_REASON_PAST_DEADLINE},
	{state.ErrDeadlineTooFar, wire.RefusalReason_REFUSAL_REASON_DEADLINE_TOO_FAR},
	{errInvalidMessage, wire.RefusalReason_REFUSAL_REASON_INVALID},
	{operation.ErrInvalidRequest, wire.RefusalReason_REFUSAL_REASON_INVALID},
	{transport.ErrInvalidSession, wire.RefusalReason_REFUSAL_REASON_INVALID},
}

// buildRefusal leaves the reason unspecified for an internal error, such as a failed disk read,
// whose text is for the log and not for another company's client.
func buildRefusal(cause error) *wire.Refusal {
	for _, entry := range refusalReasons {
		if errors.Is(cause, entry.cause) {
			detail := cause.Error()
			return &wire.Refusal{Reason: entry.reason, Detail: strings.ToValidUTF8(detail[:min(len(detail), maxRefusalDetailBytes)], "")}
		}
	}
	return &wire.Refusal{Detail: "internal error; see the replica's log"}
}
