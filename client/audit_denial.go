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

// DeniedWrite is a write that a caller has not sent, because its own check of permissions has failed. The first field
// that is set applies.
type DeniedWrite struct {
	// PutKey is the key of a put, RewrapScope the argument of RewrapDataKeys, and Namespace that of CreateNamespace.
	PutKey, RewrapScope, Namespace string
	// Grant is the grant to set, or to remove if IsRemoval is set.
	Grant     ScopedGrant
	IsRemoval bool
}

// RecordDenial returns checkErr. If that matches ErrDenied, it first sends write in a form that cannot take effect, so
// that the replicas record it if they deny it too. It waits for at most 5 s, and the session's SettleTimeout.
func (s *Session) RecordDenial(ctx context.Context, checkErr error, write DeniedWrite) error {
	scope, step, err := s.buildDeniedOperation(write)
	if err != nil {
		return checkErr // The cluster would reject write as invalid, which it does not record.
	}
	return s.recordDenial(ctx, checkErr, scope, step)
}

// buildDeniedOperation returns the operation of write, and the scope of its dry run.
func (s *Session) buildDeniedOperation(write DeniedWrite) (scope string, step *wire.Operation, err error) {
	switch {
	case write.PutKey != "":
		return write.PutKey, &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: write.PutKey}}}, nil
	case write.RewrapScope != "":
		return write.RewrapScope, s.buildEmptyRepair(write.RewrapScope), nil
	case write.Namespace != "":
		return write.Namespace, buildNamespaceCreation(write.Namespace), nil
	}
	if scope, err = NormalizeScope(write.Grant.Scope); err != nil {
		return "", nil, err
	}
	if write.IsRemoval {
		step, err = s.client.trust.buildGrantRemoval(scope, write.Grant.Grantee)
		return scope, step, err
	}
	operations, _, err := s.client.trust.buildGrantOperations(scope, []Grant{write.Grant.Grant})
	if err != nil {
		return "", nil, err
	}
	return scope, operations[0], nil
}

// buildEmptyRepair returns a rewrap of scope without wraps.
func (s *Session) buildEmptyRepair(scope string) *wire.Operation {
	repair := &wire.RepairWraps{Namespace: scope, CompletedCompanies: []string{s.company}}
	return &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}}
}
