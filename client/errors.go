package client

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ErrRejected matches every error with which the cluster, the issuer or this package definitely
// turned a request down. The request changed nothing.
var ErrRejected = errors.New("rejected")

// Rejections. Each also matches ErrRejected.
var (
	ErrNotFound error = rejectionError("not found")
	// ErrConflict reports a failed compare-and-swap or another failed condition.
	ErrConflict error = rejectionError("conflict")
	// ErrDenied reports a missing grant or role, or a certificate that is expired or revoked.
	ErrDenied      error = rejectionError("denied")
	ErrInvalid     error = rejectionError("invalid request")
	ErrRateLimited error = rejectionError("rate limit exceeded")
	// ErrQuotaExceeded reports a write that would add bytes or keys above the quota of their owner.
	ErrQuotaExceeded error = rejectionError("storage quota exceeded")
)

// Rejections that have a more general one, which each also matches.
var (
	// ErrCASRequired reports a put without an expected version to a key that requires one.
	ErrCASRequired = fmt.Errorf("%w: the key requires an expected version", ErrConflict)
	// ErrResultTooLarge reports a GetMany whose values exceed 4 MiB, or whose namespaces have about 15 MB of grants.
	ErrResultTooLarge = fmt.Errorf("%w: the result exceeds %d bytes, or the namespaces have too many grants; read fewer keys at once", ErrInvalid, wire.MaxQueryResultBytes)
	// ErrTooMuchWork reports a transaction whose execution would delay other writes for too long.
	ErrTooMuchWork = fmt.Errorf("%w: the transaction exceeds the limit of execution work; split it into smaller ones", ErrInvalid)
	// ErrOverloaded reports a request that had no effect, because the Client has for some time started
	// reads or writes faster than they complete.
	ErrOverloaded = fmt.Errorf("%w: %w", ErrRateLimited, hostapi.ErrOverloaded)
	// ErrCursorTooOld reports that the change log no longer reaches back to a watch's cursor.
	ErrCursorTooOld = fmt.Errorf("%w: the cursor is older than the change log; start a new watch and read the keys again", ErrRejected)
)

// Other errors.
var (
	// ErrOutcomeUnknown reports a write that was sent and got no recorded outcome. It may have been
	// applied, or may still be applied. A read that begins two minutes after it was first sent shows its final
	// outcome, or waits until that is decided.
	ErrOutcomeUnknown = connpool.ErrOutcomeUnknown
	// ErrNoQuorum reports that the context ended without a verified answer. A write that returns it
	// was never sent.
	ErrNoQuorum = connpool.ErrNoQuorum
	// ErrHistoryChanged accompanies ErrNoQuorum when a quorum states that the cluster was restored.
	// The client needs the new trust file, and must discard what it has read.
	ErrHistoryChanged = hostapi.ErrHistoryChanged
	// ErrDeferred reports that a release up to v0.3.0 recorded the revocation of a member's last key. It takes effect
	// when that member installs new keys, or at once if the key is revoked again.
	ErrDeferred = errors.New("revocation deferred: it is the member's last key")
	// ErrDataKey reports that the issuer gave no usable data key, or that a value does not decrypt.
	ErrDataKey = errors.New("data key unavailable")
	// ErrClosed reports a closed Client or Session.
	ErrClosed = hostapi.ErrClosed
	// ErrInvalidReceipt reports a receipt that does not prove its result.
	ErrInvalidReceipt = operation.ErrInvalidReceipt
)

// errStaleDataKey makes a write read the namespace again and retry (S4).
var errStaleDataKey = fmt.Errorf("%w: the namespace's data key or access changed", ErrConflict)

var errRevoked = fmt.Errorf("%w: the certificate is revoked", ErrDenied)

// isNotAdmitted reports that the cluster refuses the session's certificate, and not merely the request.
func isNotAdmitted(err error) bool {
	return errors.Is(err, errRevoked) || errors.Is(err, hostapi.ErrNotAdmitted)
}

type rejectionError string

func (e rejectionError) Error() string        { return string(e) }
func (e rejectionError) Is(target error) bool { return errors.Is(ErrRejected, target) }

// convertCode returns the error for a verified code. subject names the key, namespace or member.
func convertCode(code wire.Code, subject string) error {
	var err error
	switch code {
	case wire.Code_CODE_OK, wire.Code_CODE_APPROVAL_PENDING:
		return nil
	case wire.Code_CODE_NOT_FOUND:
		err = ErrNotFound
	case wire.Code_CODE_NAMESPACE_NOT_FOUND:
		err = fmt.Errorf("namespace %w", ErrNotFound)
	case wire.Code_CODE_CONFLICT:
		err = ErrConflict
	case wire.Code_CODE_CAS_REQUIRED:
		err = ErrCASRequired
	case wire.Code_CODE_CURSOR_TOO_OLD:
		err = ErrCursorTooOld
	case wire.Code_CODE_STALE_DATA_KEY:
		err = errStaleDataKey
	case wire.Code_CODE_DENIED:
		err = ErrDenied
	case wire.Code_CODE_NOT_ADMITTED:
		err = errRevoked
	case wire.Code_CODE_INVALID:
		err = ErrInvalid
	case wire.Code_CODE_PRINCIPAL_REVOKED:
		err = fmt.Errorf("%w: the identity is revoked, which is permanent; use another name", ErrDenied)
	case wire.Code_CODE_RATE_LIMITED:
		err = ErrRateLimited
	case wire.Code_CODE_QUOTA_EXCEEDED:
		err = ErrQuotaExceeded
	case wire.Code_CODE_DEFERRED:
		err = ErrDeferred
	default:
		if err = limitErrors[code]; err == nil {
			err = fmt.Errorf("%w: code=%s", ErrRejected, code)
		}
	}
	return fmt.Errorf("%s: %w", subject, err)
}

// convertReadError returns the error for a read that got no verified answer.
func convertReadError(err error, subject string) error {
	switch {
	case errors.Is(err, hostapi.ErrOverloaded):
		return ErrOverloaded // Unwrapped, because a refusal must be cheap.
	case errors.Is(err, hostapi.ErrRateLimited):
		err = fmt.Errorf("%w: %w", ErrRateLimited, err)
	case errors.Is(err, hostapi.ErrNotAdmitted):
		err = fmt.Errorf("%w: %w", ErrDenied, err)
	}
	return fmt.Errorf("%s: %w", subject, err)
}

func convertIssuerError(err error) error {
	switch {
	case errors.Is(err, issuerapi.ErrDenied):
		return fmt.Errorf("%w: %w", ErrDenied, err)
	case errors.Is(err, issuerapi.ErrInvalid):
		return newInvalidError(err)
	default:
		return err
	}
}

func newInvalidError(cause error) error { return fmt.Errorf("%w: %w", ErrInvalid, cause) }
