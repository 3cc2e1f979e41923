package frontend

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildPing(*testClient) *wire.ClientMessage {
	return &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}
}

func buildSmallFrame(c *testClient) *wire.ClientMessage { return wrapFrame(c.buildFrame(buildGet())) }

// countDeliveredMessages has 16 workloads of one company each offer batchLength messages per millisecond, for a second.
func (f *fixture) countDeliveredMessages(buildMessage func(*testClient) *wire.ClientMessage, batchLength int) (count int) {
	var clients [16]*testClient
	for index := range clients {
		clients[index] = f.connectClient(f.issueWorkload(0, fmt.Sprint("flood", index)))
	}
	for range 1000 {
		f.now = f.now.Add(time.Millisecond)
		for _, client := range clients {
			for index := 0; index < batchLength && !client.connection.IsBlocked() && client.connection.GetReadDelay(f.now) <= 0; index++ {
				client.queueMessage(buildMessage(client))
				count++
			}
			f.runJobs()
			client.messages = nil
		}
	}
	return count
}

func TestMessagesBeyondWindowArePacedPerCompany(t *testing.T) {
	for name, buildMessage := range map[string]func(*testClient) *wire.ClientMessage{
		"frames": buildSmallFrame, "pings": buildPing,
		"messages without a body": func(*testClient) *wire.ClientMessage { return &wire.ClientMessage{RequestId: 1} },
		"invalid writes": func(*testClient) *wire.ClientMessage {
			return &wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: []byte("garbage")}}
		},
	} {
		f := newFixture(t)
		expected := int((time.Second + scheduling.BudgetWindow) / (messageOverhead * pacedBudgetDivisor))
		require.InEpsilon(t, expected, f.countDeliveredMessages(buildMessage, maxQueuedFrames), 0.15, name)

		workload, operator, foreign := f.connectClient(f.issueWorkload(0, "app")), f.connectClient(f.Companies[0].Operator), f.connectClient(f.issueWorkload(1, "app"))
		for client, pingCount := range map[*testClient]int{workload: 2, operator: 100, foreign: 100} {
			for range pingCount {
				client.sendMessage(buildPing(client))
			}
			require.Zero(t, client.connection.GetReadDelay(f.now), "%s beside %s", client.connection.firstIdentity.ID, name)
		}
	}
}

func TestFramesWithinWindowAndNewSessionsAreNotPaced(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, 16*1000*2, f.countDeliveredMessages(buildSmallFrame, 2))
	key := f.issueWorkload(0, "app")
	client := f.connectClient(key)
	for session := range uint32(2 * scheduling.BudgetWindow / (messageOverhead * pacedBudgetDivisor)) {
		require.Equal(t, reasonNone, client.openSession(2+session, key))
	}
	require.Zero(t, client.connection.GetReadDelay(f.now))
}

func TestLargeUndecodableMessagesDelayReading(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.issueWorkload(0, "flood"))
	for range 3 {
		client.connection.HandleMessage(make([]byte, wire.MaxClientMessageBytes), f.newEffects())
		f.runJobs()
	}
	require.Positive(t, client.connection.GetReadDelay(f.now))
}

func TestRefusedWriteDoesNotShortenReadDelay(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.issueWorkload(0, "flood"))
	f.countDeliveredMessages(buildSmallFrame, maxQueuedFrames)
	for client.connection.GetReadDelay(f.now) <= 0 {
		client.sendMessage(buildPing(client))
	}
	expected := client.connection.GetReadDelay(f.now)
	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: make([]byte, maxInlineBytes+1)}})
	require.Equal(t, expected, client.connection.GetReadDelay(f.now))
}

// A worker charges a job after the connection has resumed, when another worker may already have opened its first session.
func TestPingBeforeFirstSessionIsChargedToAnonymousAccount(t *testing.T) {
	f := newFixture(t)
	client, lateWorker := f.acceptClient(), &Worker{}
	client.queueMessage(buildPing(client))
	require.True(t, f.server.RunNextJob(lateWorker, f.now))
	client.queueMessage(client.buildOpenSession(1, f.Companies[0].Operator))
	require.True(t, f.server.RunNextJob(&Worker{}, f.now))
	require.False(t, f.server.RunNextJob(lateWorker, f.now))
	require.Zero(t, client.connection.account.pacedTime.Bucket)
	require.NotZero(t, f.server.accounts.anonymous.pacedTime.Bucket)
}
