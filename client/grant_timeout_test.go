package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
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

func TestRepeatedFirstGrantSendsOnlyMissingWraps(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	var grants []client.Grant
	for _, company := range c.Companies[1:] {
		grants = append(grants, client.Grant{Grantee: "spiffe://" + company.Name + ".example/", Permission: client.PermissionRead})
	}
	batchSize := min(issuerapi.MaxBatchSize, wire.MaxPageCount/len(grants))
	c.requirePut(owner, "oldest")
	for range batchSize {
		c.putUnderNewDataKey(owner, "org1/default/newest")
	}
	// The first call is canceled when the replicas have saved the first of its two batches.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.SetScript(c.EditWrites(func(body *wire.RequestBody) bool {
		var transaction wire.Transaction
		if transaction.UnmarshalVT(body.Transaction) == nil && transaction.Operations[0].GetRepairWraps() != nil {
			cancel()
		}
		return false
	}, nil), allMembers...)
	_, err := owner.Grant(ctx, "org1/default", grants...)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, batchSize, c.countSentWraps("org2"))

	c.requireWritten(owner.Grant(c.ctx, "org1/default", grants...))
	c.requireValue(c.openWorkload(1), "oldest")
	require.Equal(t, batchSize+1, c.countSentWraps("org2"))
}

func TestRewrapThatSkipsVersionsLeavesFirstGrantIncomplete(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "value")
	// The grant is canceled before its wraps.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetWrapDigests() != nil }) {
			cancel()
			return nil
		}
		return reply
	}, allMembers...)
	_, err := owner.Grant(ctx, "org1/default", companyGrant)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Zero(t, c.countSentWraps("org2"))
	c.SetScript(nil, allMembers...)

	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", c.Companies[1].RecoveryWrappingKey.Encode())
	require.ErrorIs(t, err, client.ErrDataKey)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", companyGrant))
	c.requireValue(c.openWorkload(1), "value")
}
