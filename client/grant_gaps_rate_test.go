package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestGapSearchTimeoutExcludesWaitForRequestRate(t *testing.T) {
	t.Parallel()
	const batchTimeout = 5 * time.Second
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requireWritten(owner.Grant(c.ctx, testScope, companyGrant))
	grants, err := owner.ListGrants(c.ctx, client.GrantFilter{Scope: testScope})
	require.NoError(t, err)
	require.NotEmpty(t, grants)
	getRefillTime := sync.OnceValue(func() time.Time { return time.Now().Add(batchTimeout) })
	c.refuseForRate(func(query *wire.Query) bool { return query.GetList() != nil && time.Now().Before(getRefillTime()) })

	incomplete, err := owner.FindIncompleteGrants(c.ctx, grants, batchTimeout)
	require.NoError(t, err)
	require.Empty(t, incomplete)
}

func TestApplyWithdrawsAccessBeforeGapSearch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, writer, reader, key := c.openOperator(0), c.openWorkload(0), c.openWorkload(1), testScope+"a"
	c.putNames(owner, key)
	c.requireWritten(owner.Commit(c.ctx, client.NewDelete(key)))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(reader, client.PermissionRead)))
	removal := client.ScopedGrant{Scope: scopeNamespace, Grant: grantTo(writer, client.PermissionWrite)}
	applyRemoval := func(ctx context.Context) ([]client.ScopedGrant, error) {
		plan := c.buildUncheckedPlan(owner)
		plan.RemovedGrants = []client.ScopedGrant{removal}
		return plan.Apply(ctx, owner, testTimeout, func() error { return nil })
	}
	c.requireWritten(owner.Grant(c.ctx, removal.Scope, removal.Grant))
	c.requireWritten(writer.Commit(c.ctx, client.NewUndelete(key)))

	// The search's first list query cancels the call.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetList() != nil }) {
			cancel()
			return nil
		}
		return reply
	}, allMembers...)
	_, err := applyRemoval(ctx)
	require.ErrorIs(t, err, context.Canceled)
	c.SetScript(nil, allMembers...)
	_, err = writer.Commit(c.ctx, client.NewDelete(key))
	require.ErrorIs(t, err, client.ErrDenied)

	lateGrants, err := applyRemoval(c.ctx)
	require.NoError(t, err)
	require.Len(t, lateGrants, 1)
	c.requireNames(reader, key)
}
