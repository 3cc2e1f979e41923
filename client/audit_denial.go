package client

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

// denialRecordTimeout bounds how long a denial waits for a cluster that answers reads but commits no write.
const denialRecordTimeout = 5 * time.Second

// recordDenial returns checkErr, the result of a check that precedes the write of operations on scope. If that is a
// denial, the cluster first executes them as a dry run, because replicas record only the denied writes that they see.
// operations must hold no wraps.
func (s *Session) recordDenial(ctx context.Context, checkErr error, scope string, operations ...*wire.Operation) error {
	if errors.Is(checkErr, ErrDenied) {
		ctx, cancel := context.WithTimeout(ctx, denialRecordTimeout)
		defer cancel()
		_ = s.executeDryRun(ctx, scope, operations) // It changes nothing, and checkErr has the better explanation.
	}
	return checkErr
}
