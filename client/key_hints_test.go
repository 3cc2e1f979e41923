package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/buildinfo"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildDataKeyHint(version uint64) *wire.ReplicaMessage {
	hint := &wire.DataKeyHint{Namespace: "org1/default", Version: version}
	return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_DataKeyHint{DataKeyHint: hint}}
}

func TestS5HintedKeyIsFetchedBesideTheRead(t *testing.T) {
	if buildinfo.UsesExchange {
		t.Skip("members send no data key hints beside independent requests")
	}
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openOperator(0)
	c.requirePut(owner, "earlier")
	c.requireValue(reader, "earlier")
	c.putUnderNewDataKey(owner, testKey)
	for _, member := range allMembers { // A hint replaces each member's next reply, so the repeated read follows it.
		var hasHinted atomic.Bool
		c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
			isAbsentKey := func(query *wire.Query) bool { return query.GetGet().GetKey() == testKey+"-absent" }
			if !replicatest.HasQuery(request, isAbsentKey) || hasHinted.Swap(true) {
				return reply
			}
			return buildDataKeyHint(2)
		}, member)
	}
	_, err := reader.Get(c.ctx, testKey+"-absent")
	require.ErrorIs(t, err, client.ErrNotFound)
	var hasFetched atomic.Bool
	// The get has no answer until the issuer has read.
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetWraps() != nil }) {
			hasFetched.Store(true)
		}
		if !hasFetched.Load() && replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetGet() != nil }) {
			return nil
		}
		return reply
	}, allMembers...)
	c.requireValue(reader, "value")
}

func TestS5FalseHintsFailNoReadAndAreThenIgnored(t *testing.T) {
	if buildinfo.UsesExchange {
		t.Skip("members send no data key hints beside independent requests")
	}
	c := startCluster(t)
	reader := c.openOperator(0)
	c.requirePut(reader, "value")
	const absentVersion = 1000
	var fetchCount atomic.Int64
	c.refuseForRate(func(query *wire.Query) bool {
		if query.GetWraps().GetDataKeyVersion() == absentVersion {
			fetchCount.Add(1)
		}
		return false
	})
	c.SetScript(func(_ *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
		return buildDataKeyHint(absentVersion)
	}, 1)
	require.Eventually(t, func() bool {
		initialCount := fetchCount.Load()
		for range 20 {
			c.requireValue(reader, "value")
			time.Sleep(10 * time.Millisecond)
		}
		return initialCount > 0 && fetchCount.Load() == initialCount
	}, testTimeout, time.Millisecond)
}

func TestS4CheckReturnsWhatAWriteNeedsForAnotherKey(t *testing.T) {
	c := startCluster(t)
	owner, writer := c.openOperator(0), c.openOperator(0)
	var hasReadNamespace atomic.Bool
	c.runBeforeReply(func(query *wire.Query) bool { return query.GetNamespace() != nil }, func() { hasReadNamespace.Store(true) })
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
