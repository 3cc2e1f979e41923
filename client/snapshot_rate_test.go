package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSnapshotShrinksMultiGetsThatExceedTheRate(t *testing.T) {
	t.Parallel()
	const keyCount, maxAdmittedKeyCount = 80, 50
	c := startCluster(t)
	session := c.openOperator(0)
	c.putKeys(session, keyCount)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return len(query.GetMultiGet().GetGets()) > maxAdmittedKeyCount }) {
			answer := reply.GetReadReply().Answers[0]
			*answer.GetStatement(0), answer.Results = wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED), nil
		}
		return reply
	}, allMembers...)
	snapshot, err := session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, snapshot.Secrets, keyCount)
}
