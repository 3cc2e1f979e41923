package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

func TestWaitingWriteReleasesItsQuotaHoweverItEnds(t *testing.T) {
	for name, endWrite := range map[string]func(*testClient, *operation.Request){
		"executed": func(c *testClient, request *operation.Request) {
			c.server.HandleOutcomes([]*node.SignedBlock{c.executeBlock(request)}, nil, c.newEffects())
			_, err := operation.VerifyRangeProof(request, c.receiveReply().GetWriteReply().GetProof())
			require.NoError(c.t, err)
		},
		"executed without a key": func(c *testClient, request *operation.Request) {
			c.node.serving.ActiveKey = nil
			c.server.HandleOutcomes([]*node.SignedBlock{c.executeBlock(request)}, nil, c.newEffects())
			c.requireRefusal(reasonNotServing)
		},
		"refused": func(c *testClient, request *operation.Request) {
			c.server.HandleOutcomes(nil, []*operation.Request{request}, c.newEffects())
			c.requireRefusal(reasonOverloaded)
		},
		"expired": func(c *testClient, _ *operation.Request) {
			c.advanceTime(submission.WaitTimeout)
			require.Empty(c.t, c.messages)
			c.advanceTime(submission.SweepInterval)
			c.requireRefusal(reasonTimeout)
		},
		"closed": func(c *testClient, request *operation.Request) {
			c.closeConnection()
			c.server.HandleOutcomes([]*node.SignedBlock{c.executeBlock(request)}, nil, c.newEffects())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			client, request := f.connectClient(f.Companies[0].Operator), f.signRequest(f.Companies[0].Operator, buildPut([]byte(testValue)))
			client.sendMessage(wrapWrite(request))
			client.sendMessage(wrapWrite(request))
			require.Len(t, f.submitted, 1)
			require.EqualValues(t, submission.ComputeWaitingCost(request), client.connection.account.WaitingWriteCost.GetUsed())
			endWrite(client, request)
			require.Empty(t, client.messages)
			f.requireIdle()
		})
	}
}

func TestWriteBeyondLimitIsRefusedAndHoldsNothing(t *testing.T) {
	f := newFixture(t)
	client, request := f.connectClient(f.Companies[0].Operator), f.signRequest(f.Companies[0].Operator, buildPut([]byte(testValue)))
	padded := wrapWrite(request)
	require.NoError(t, padded.UnmarshalVT(append([]byte{0xfa, 0x01, maxWriteEnvelopeBytes}, make([]byte, maxWriteEnvelopeBytes)...))) // An unknown field.
	client.sendMessage(padded)
	client.requireRefusal(reasonInvalid)

	f.isQueueFull = true
	client.sendMessage(wrapWrite(request))
	client.requireRefusal(reasonOverloaded)
	require.Empty(t, f.submitted)
	f.requireIdle()
}

// The second worker runs within the first one's admission, so a lock held across that would deadlock the test.
func TestSlowAdmissionDelaysNoWriteOfAnotherConnection(t *testing.T) {
	f := newFixture(t)
	key := f.Companies[0].Operator
	slow, other := f.connectClient(key), f.connectClient(key)
	slow.queueMessage(wrapWrite(f.signRequest(key, buildPut(make([]byte, maxInlineBytes)))))
	f.node.beforeAdmission = func() {
		other.queueMessage(wrapWrite(f.signRequest(key, buildPut([]byte(testValue)))))
		require.True(t, f.server.RunNextJob(&Worker{}, f.now))
		require.Len(t, f.submitted, 1)
	}
	f.runJobs()
	require.Len(t, f.submitted, 2)
}
