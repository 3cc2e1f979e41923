package client_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// errgroup.WithContext makes the first goroutine's error the cause of the context.
func TestAppliedWriteDoesNotMatchErrRejected(t *testing.T) {
	const newKey = "org1/default/new"
	c := startCluster(t)
	session, other := c.openOperator(0), c.openOperator(0) // After a slow write, one host would send only one frame at a time.
	c.requirePut(session, "value")
	executions := make(chan struct{}, 1)
	isNewKeyWrite := func(body *wire.RequestBody) bool { return bytes.Contains(body.Transaction, []byte(newKey)) }
	c.SetScript(c.EditWrites(isNewKeyWrite, func(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage {
		select {
		case executions <- struct{}{}:
		default:
		}
		return nil
	}), allMembers...)
	group, groupContext := errgroup.WithContext(c.ctx)
	group.Go(func() error {
		<-executions
		_, err := other.CompareAndSwap(groupContext, testKey, 0, nil)
		return err
	})
	_, err := session.CompareAndSwap(groupContext, newKey, 0, nil)
	require.ErrorIs(t, group.Wait(), client.ErrConflict)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, client.ErrRejected)
	_, err = session.Get(c.ctx, newKey)
	require.NoError(t, err)
}

func TestExistingKeyDoesNotMatchErrNotFound(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requirePut(session, "value")
	group, groupContext := errgroup.WithContext(c.ctx)
	group.Go(func() error {
		_, err := session.Get(groupContext, testKey+"-absent")
		return err
	})
	require.ErrorIs(t, group.Wait(), client.ErrNotFound)
	_, err := session.Get(groupContext, testKey)
	require.ErrorIs(t, err, client.ErrNoQuorum)
	require.NotErrorIs(t, err, client.ErrRejected)
}

var errForeignOutcome = errors.Join(client.ErrNotFound, client.ErrDenied, client.ErrOutcomeUnknown)

func TestNoMethodMatchesCauseOfItsContext(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	receipt := c.requirePut(session, "value").Receipt
	watcher, err := session.Watch(c.ctx, testKey, client.WatchOptions{})
	require.NoError(t, err)
	getError := func(_ any, err error) error { return err }
	for name, call := range map[string]func(context.Context) error{
		"Get":    func(ctx context.Context) error { return getError(session.Get(ctx, testKey)) },
		"Put":    func(ctx context.Context) error { return getError(session.Put(ctx, testKey, nil)) },
		"Delete": func(ctx context.Context) error { return getError(session.Delete(ctx, testKey)) },
		"ReadSnapshot": func(ctx context.Context) error {
			return getError(session.ReadSnapshot(ctx, "org1/default", client.SnapshotOptions{}))
		},
		"Watch":          func(ctx context.Context) error { return getError(session.Watch(ctx, testKey, client.WatchOptions{})) },
		"Next":           func(ctx context.Context) error { return getError(watcher.Next(ctx)) },
		"MarshalReceipt": func(ctx context.Context) error { return getError(session.MarshalReceipt(ctx, receipt)) },
		"Prefetch":       func(ctx context.Context) error { return session.Prefetch(ctx) },
		"ListAuditReads": func(ctx context.Context) error {
			return getError(session.ListAuditReads(ctx, client.AuditReadOptions{}, func(client.AuditRead) error { return nil }))
		},
		"LogIn": func(ctx context.Context) error {
			return getError(session.GetClient().LogIn(ctx, client.LoginConfig{Company: "org1", IssuerAddress: c.getIssuerAddress(0), GetJWT: func() (string, error) { return "jwt", nil }}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancelCause(c.ctx)
			cancel(errForeignOutcome)
			err := call(ctx)
			require.ErrorIs(t, err, context.Canceled)
			require.NotErrorIs(t, err, client.ErrRejected)
			require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		})
	}
}

// A later login happens inside a read or a write, whose error it becomes.
func TestLoginDoesNotMatchErrorOfGetJWT(t *testing.T) {
	c := startCluster(t)
	_, err := c.openOperator(0).GetClient().LogIn(c.ctx, client.LoginConfig{
		Company: "org1", IssuerAddress: c.getIssuerAddress(0), GetJWT: func() (string, error) { return "", errForeignOutcome },
	})
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, errForeignOutcome.Error())
	for _, outcome := range []error{client.ErrNotFound, client.ErrDenied, client.ErrOutcomeUnknown} {
		require.NotErrorIs(t, err, outcome)
	}
}
