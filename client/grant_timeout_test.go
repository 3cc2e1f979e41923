package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestFirstGrantHasTimeoutForEachWrite(t *testing.T) {
	t.Parallel()
	const batchTimeout = 6 * time.Second
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "value")
	// The grant and its wraps each take just over half of the timeout.
	var replyTimes sync.Map
	delayWrite := func(body *wire.RequestBody) bool {
		replyTime, _ := replyTimes.LoadOrStore(string(body.Transaction), time.Now().Add(batchTimeout/2+time.Millisecond))
		time.Sleep(time.Until(replyTime.(time.Time)))
		return false
	}
	c.SetScript(c.EditWrites(delayWrite, nil), allMembers...)
	c.requireWritten(owner.GrantWithTimeout(c.ctx, "org1/default", batchTimeout, companyGrant))
	c.requireValue(reader, "value")

	c.SetScript(replicatest.DropReplies, allMembers...)
	_, err := owner.GrantWithTimeout(c.ctx, "org1/default", expiryTimeout, client.Grant{Grantee: "spiffe://org3.example/", Permission: client.PermissionRead})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, c.ctx.Err())
}
