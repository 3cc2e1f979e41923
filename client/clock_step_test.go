package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// executeWriteAt executes a block with that time, and a write whose deadline is a minute later.
func (c *testCluster) executeWriteAt(logTime time.Time) {
	operator, head := c.Companies[0].Operator, c.Machine.GetHead()
	request := operation.SignRequest(c.Genesis.ClusterID, operator.Signer, &wire.RequestBody{
		SignerChain: operator.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: head.Sequence, DeadlineNs: logTime.Add(time.Minute).UnixNano(),
		Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{{}}}),
	})
	require.NoError(c.t, c.ExecuteBlockAt(logTime, request))
}

func TestO8WritesResumeAfterLongClockStepIsCorrected(t *testing.T) {
	c := startCluster(t)
	established := c.openOperator(0)
	c.requirePut(established, "before")
	// The clocks stay ahead until outcomes with deadlines in the next minutes have been removed.
	for minute := range 15 {
		c.executeWriteAt(time.Now().Add(time.Duration(minute) * time.Minute))
	}
	c.executeWriteAt(time.Now())

	c.requirePut(established, "after")
	c.requireWritten(c.openOperator(0).Delete(c.ctx, testKey)) // The first request of its client.
}
