package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// refuseForRate takes a selection of queries that have a frame of their own.
func (c *testCluster) refuseForRate(isSelected func(*wire.Query) bool) {
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, isSelected) {
			answer := reply.GetReadReply().Answers[0]
			*answer.GetStatement(0), answer.Results = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED), nil
		}
		return reply
	}, allMembers...)
}

func TestSnapshotShrinksMultiGetsThatExceedTheRate(t *testing.T) {
	t.Parallel()
	const keyCount, maxAdmittedKeyCount = 80, 50
	c := startCluster(t)
	session := c.openOperator(0)
	c.putKeys(session, keyCount)
	c.refuseForRate(func(query *wire.Query) bool { return len(query.GetMultiGet().GetGets()) > maxAdmittedKeyCount })
	snapshot, err := session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, keyCount)
}

func TestSnapshotWaitsForCommitmentsBeyondTimeoutWhileItMayBeInDebt(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	c := startCluster(t)
	c.putKeys(c.openOperator(0), client.MaxGetManyKeys)
	getDebtEndTime := sync.OnceValue(func() time.Time { return time.Now().Add(timeout) })
	c.refuseForRate(func(query *wire.Query) bool {
		return query.GetCommitments() != nil && time.Now().Before(getDebtEndTime())
	})
	snapshot, err := c.openOperator(0).ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{RequestTimeout: timeout})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, client.MaxGetManyKeys)
}
