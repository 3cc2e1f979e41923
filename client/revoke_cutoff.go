package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// RevokeWorkloadsIssuedBefore permanently revokes every workload certificate of the session's company whose series of
// renewals began before cutoff, or was renewed by v0.3.0 or earlier. Their IDs can enroll or log in again. Certificates
// are backdated by the allowed clock skew, so one that was issued that long after cutoff is revoked too.
//
// It needs an operator, and also works when the company's revocations fill their quota. It returns ErrInvalid if
// cutoff is in the future.
func (s *Session) RevokeWorkloadsIssuedBefore(ctx context.Context, cutoff time.Time) (WriteResult, error) {
	return s.writeCutoff(ctx, "workloads", cutoff, &wire.Revoke{WorkloadsBeforeS: roundUpToSeconds(cutoff)})
}

// RevokeOperatorsIssuedBefore is RevokeWorkloadsIssuedBefore for the operators that a root has created before cutoff.
// It returns ErrDenied if cutoff covers the session's own certificate, or under protocol version 2 if an issuer has
// renewed that.
func (s *Session) RevokeOperatorsIssuedBefore(ctx context.Context, cutoff time.Time) (WriteResult, error) {
	// The cluster compares the NotBefore of an operator's first certificate, which a root has backdated.
	beforeS := max(1, roundUpToSeconds(cutoff.Add(-restore.RootBackdating)))
	result, err := s.writeCutoff(ctx, "operators", cutoff, &wire.Revoke{OperatorsBeforeS: beforeS})
	if errors.Is(err, ErrDenied) {
		err = fmt.Errorf("%w; use an operator that `heptad company create-operator` has created after that time, "+
			"and that was not renewed", err)
	}
	return result, err
}

func roundUpToSeconds(instant time.Time) int64 { return instant.Add(time.Second - 1).Unix() }

func (s *Session) writeCutoff(
	ctx context.Context, holders string, cutoff time.Time, revoke *wire.Revoke,
) (WriteResult, error) {
	subject := fmt.Sprintf("%s issued before %s", holders, cutoff.UTC().Format(time.RFC3339))
	if cutoff.Unix() <= 0 || cutoff.After(time.Now()) {
		return WriteResult{}, fmt.Errorf("%s: %w: expected a time between 1970 and now", subject, ErrInvalid)
	}
	return s.writeOperations(ctx, subject, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
}
