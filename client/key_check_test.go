package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestS4CheckReturnsWhatAWriteNeedsForAnotherKey(t *testing.T) {
	c := startCluster(t)
	owner, writer := c.openOperator(0), c.openOperator(0)
	var hasReadNamespace atomic.Bool
	isNamespaceQuery := func(query *wire.Query) bool { return query.GetNamespace() != nil }
	c.runBeforeReply(isNamespaceQuery, func() { hasReadNamespace.Store(true) })
	c.requirePut(owner, "installs the first key")
	c.requirePut(writer, "verifies that key")
	c.putUnderNewDataKey(owner, testKey)
	c.requirePut(writer, "verifies its successor")
	require.False(t, hasReadNamespace.Load())
}

// The state's tests show that a revocation after the check does not reject such a put.
func TestS4PutStatesThatItsKeyWasChecked(t *testing.T) {
	c := startCluster(t)
	writer := c.openOperator(0)
	c.requirePut(writer, "installs the key")
	c.requirePut(writer, "only checks it")
	requests := c.ListExecutedRequests()
	var transaction wire.Transaction
	require.NoError(t, transaction.UnmarshalVT(requests[len(requests)-1].Body.Transaction))
	require.True(t, transaction.Operations[0].GetPut().GetIsDataKeyFresh())
}
