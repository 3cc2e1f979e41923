package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestDenialWithoutWriteQuorumEndsAtBatchTimeout(t *testing.T) {
	const batchTimeout, denialRecordTimeout = time.Second, 5 * time.Second
	c := startCluster(t)
	c.requireWritten(c.openOperator(0).CreateNamespace(c.ctx, "org1/team"))
	outsider := c.openOperator(1)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetRead() == nil {
			return nil
		}
		return reply
	}, allMembers...)

	startTime := time.Now()
	_, err := outsider.DeleteNamespaceWithTimeout(c.ctx, "org1/team", batchTimeout)
	require.ErrorIs(t, err, client.ErrDenied)
	require.Less(t, time.Since(startTime), denialRecordTimeout)

	startTime = time.Now()
	_, err = outsider.RewrapDataKeysWithTimeout(c.ctx, "org1/team", nil, batchTimeout)
	require.ErrorIs(t, err, client.ErrDenied)
	require.Less(t, time.Since(startTime), denialRecordTimeout)
}
