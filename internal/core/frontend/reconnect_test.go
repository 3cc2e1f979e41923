package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyFirstResumedSessionsSkipTheQueue(t *testing.T) {
	f := newFixture(t)
	key := f.Companies[0].Operator
	first := f.acceptClient()
	first.sendMessage(first.buildOpenSession(1, key))
	token := first.receiveReply().GetResumptionToken()
	isQueued := func(client *testClient, token []byte) bool {
		message := client.buildOpenSession(2, key)
		message.GetOpenSession().ResumptionToken = token
		client.queueMessage(message)
		isBlocked := client.connection.IsBlocked()
		f.runJobs()
		require.Nil(t, client.receiveReply().GetRefusal())
		require.NotNil(t, client.connection.GetIdentity(2, f.now))
		return isBlocked
	}

	client := f.connectClient(key)
	for range maxUnqueuedResumptions {
		require.False(t, isQueued(client, token))
	}
	require.True(t, isQueued(client, token))
	for range resumptionsPerTurn {
		require.False(t, isQueued(client, token))
	}
	require.True(t, isQueued(client, token))
	require.True(t, isQueued(f.acceptClient(), token), "the first session of a connection")
	client = f.connectClient(key)
	require.True(t, isQueued(client, token[1:]))
	require.True(t, isQueued(client, token), "after an invalid token")
}

func TestSecondRoundOvertakesNewFrames(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	frame := client.buildFrame(buildGet())
	client.exchangeFrame(frame)
	var others [20]*testClient
	for index := range others {
		others[index] = f.connectClient(f.Companies[0].Operator)
	}
	for _, other := range others {
		other.queueMessage(wrapFrame(other.buildFrame(buildGet())))
	}
	client.queueMessage(wrapFrame(frame))
	jobCount := 0
	for worker := (&Worker{}); len(client.messages) == 0; jobCount++ {
		f.now = f.now.Add(time.Millisecond)
		require.True(t, f.server.RunNextJob(worker, f.now))
	}
	require.Less(t, jobCount, len(others)/2)
}
