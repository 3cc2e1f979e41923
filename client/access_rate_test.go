package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestCreationOfNamespacesWaitsForRequestRate(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	c.refuseForRate(c.refuseFirstFrames(func(query *wire.Query) bool { return query.GetNamespaceList() != nil }))
	require.NoError(t, owner.ChangeAccess(c.ctx, client.AccessChange{CreateNamespaces: []string{"org1/new"}}))
	c.putNames(owner, "org1/new/a")
}

func TestGrantWaitsForRequestRate(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	c.putNames(owner, testKey)
	c.refuseForRate(c.refuseFirstFrames(func(query *wire.Query) bool { return query.GetNamespace() != nil }))
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, companyGrant))
	c.requireNames(c.openWorkload(1), testKey)
}

func TestTimeoutOfWrapsExcludesWaitForRequestRate(t *testing.T) {
	t.Parallel()
	const batchTimeout, key = 5 * time.Second, testScope + "a"
	c := startCluster(t)
	owner := c.openOperator(0)
	c.putNames(owner, key)
	// The list of the scopes that need wraps exhausts the rate.
	getRefillTime := sync.OnceValue(func() time.Time { return time.Now().Add(batchTimeout) })
	listed := make(chan struct{})
	markListed := sync.OnceFunc(func() { close(listed) })
	c.refuseForRate(func(query *wire.Query) bool {
		if query.GetNamespaceList() != nil {
			markListed()
		}
		select {
		case <-listed:
			return query.GetNamespace() != nil && time.Now().Before(getRefillTime())
		default:
			return false
		}
	})
	c.requireWritten(owner.GrantWithTimeout(c.ctx, testScope, batchTimeout, companyGrant))
	c.requireNames(c.openWorkload(1), key)
}
