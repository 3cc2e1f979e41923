package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// excessiveRecordCount exceeds the records that the execution of one deletion may visit.
const excessiveRecordCount = 31_000

// executeForEachIndex executes the operations of excessiveRecordCount indexes as org1's operator.
func (c *testCluster) executeForEachIndex(buildOperations func(index int) []*wire.Operation) {
	const batchSize = 500
	for start := 0; start < excessiveRecordCount; start += batchSize {
		var operations []*wire.Operation
		for index := start; index < start+batchSize; index++ {
			operations = append(operations, buildOperations(index)...)
		}
		require.NoError(c.t, c.ExecuteBlock(time.Second/4, c.signOperation(c.Companies[0].Operator, operations...)))
	}
}

const purgedNamespace = "org1/purged"

// purgeManyKeys creates purgedNamespace with grants and excessiveRecordCount tombstones.
func (c *testCluster) purgeManyKeys(owner *client.Session) {
	c.requireWritten(owner.CreateNamespace(c.ctx, purgedNamespace, buildGrants(3)...))
	c.executeForEachIndex(func(index int) []*wire.Operation {
		key := fmt.Sprintf("%s/%d", purgedNamespace, index)
		return []*wire.Operation{
			{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: &wire.UpdateMetadata{Key: key}}},
			{Kind: &wire.Operation_Purge{Purge: &wire.Purge{Key: key}}},
		}
	})
}

// advanceTimeAtEachWrite lets the company earn work, which it does by log time.
func (c *testCluster) advanceTimeAtEachWrite() {
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetWrite() != nil {
			assert.NoError(c.t, c.ExecuteBlock(time.Second/4))
		}
		return reply
	}, 0)
}

func TestDeletionAfterManyPurgesSucceeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner := c.openOperator(0)
	c.purgeManyKeys(owner)
	c.advanceTimeAtEachWrite()
	c.requireWritten(owner.DeleteNamespace(c.ctx, purgedNamespace))
	require.Empty(t, c.describeNamespace(owner, purgedNamespace, ""))
}

func TestDeletionAfterManyPurgesSucceedsBesideAnotherOne(t *testing.T) {
	t.Parallel()
	const otherNamespace = "org1/other"
	c := startCluster(t)
	owner := c.openOperator(0)
	c.purgeManyKeys(owner)
	c.requireWritten(owner.CreateNamespace(c.ctx, otherNamespace))
	// A step of the other namespace's deletion runs between any two writes.
	check := &wire.Operation_DeleteScope{DeleteScope: &wire.DeleteScope{Scope: otherNamespace, ChecksKeysOnly: true}}
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetWrite() != nil {
			step := c.signOperation(c.Companies[0].Operator, &wire.Operation{Kind: check})
			assert.NoError(t, c.ExecuteBlock(time.Second/4, step))
		}
		return reply
	}, 0, 1, 2, 3)
	_, err := owner.DeleteNamespace(c.ctx, purgedNamespace)
	knownbugtest.ExpectFailure(t, `too many of its keys were purged recently`, func(t require.TestingT) {
		require.NoError(t, err)
	})
}

func TestDeletionCoversManyInnerScopes(t *testing.T) {
	t.Parallel()
	const namespace = "org1/divided"
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requireWritten(owner.CreateNamespace(c.ctx, namespace, buildGrants(3)...))
	c.executeForEachIndex(func(index int) []*wire.Operation {
		scope := fmt.Sprintf("%s/%d/", namespace, index/2)
		if index%2 == 1 {
			scope += "key"
		}
		return []*wire.Operation{{Kind: &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: scope}}}}
	})
	c.requireWritten(owner.Grant(c.ctx, namespace+"/7/", buildGrants(1)...))
	c.advanceTimeAtEachWrite()
	c.requireWritten(owner.DeleteNamespace(c.ctx, namespace))
	require.Empty(t, c.describeNamespace(owner, namespace, ""))
}

func TestPutOutlastsDeletionOfItsEmptyScope(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, writer := c.openOperator(0), c.openWorkload(0)
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(writer, client.PermissionReadWrite)))
	for _, hasDataKey := range []bool{false, true} {
		for stepIndex, isReached := int64(0), true; isReached; stepIndex++ {
			scope := fmt.Sprintf("%s/%d-%t/", scopeNamespace, stepIndex, hasDataKey)
			creation := &wire.Operation_CreateScope{CreateScope: &wire.CreateScope{Scope: scope}}
			c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: creation})
			if hasDataKey {
				c.requireWritten(owner.Commit(c.ctx, client.NewPut(scope+"old", nil), client.NewPurge(scope+"old")))
			}
			stop := c.runAtStep(stepIndex, func() {
				deletion := &wire.Operation_DeleteScope{DeleteScope: &wire.DeleteScope{Scope: scope}}
				c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: deletion})
			})
			_, err := writer.Put(c.ctx, scope+"key", []byte("value"))
			isReached = stop()
			require.NoError(t, err, scope)
			secret, err := owner.Get(c.ctx, scope+"key")
			require.NoError(t, err, scope)
			require.Equal(t, "value", string(secret.Value))
		}
	}
}
