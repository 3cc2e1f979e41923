package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestO8IncrementalSnapshotNeedsListWhileLogTimeStands(t *testing.T) {
	c := startCluster(t)
	require.NoError(t, c.ExecuteBlock(0))
	session := c.openOperator(0)
	stallLogTime := replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		if read.Query.GetChanges().GetIsStart() {
			result.Code, result.Changes = wire.Code_CODE_OK, &wire.ChangePage{Next: &wire.ChangeCursor{Sequence: 2}, StartTimeNs: 1}
		}
		return read.Query.GetChanges().GetIsStart()
	})
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetList() != nil }) {
			return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_NOT_SERVING)
		}
		return stallLogTime(request, reply)
	}, allMembers...)
	_, err := session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{FromSequence: 2, RequestTimeout: time.Second})
	require.ErrorIs(t, err, client.ErrNoQuorum)

	c.SetScript(stallLogTime, allMembers...)
	_, err = session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{FromSequence: 2})
	require.NoError(t, err)
}
