package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestBacklogOfOneClassDelaysNoOtherOfSameIdentity(t *testing.T) {
	// Each client has used these numbers before the backlog.
	const usedNumber, usedBulkNumber = 100, 101
	buildUsedFrame := func(number uint64) *wire.ReadFrame {
		return &wire.ReadFrame{Number: number, Reads: wire.AppendPacked(nil, buildGet())}
	}
	senders := map[string]func(*testClient){
		"second round":      func(c *testClient) { c.queueMessage(wrapFrame(buildUsedFrame(usedNumber))) },
		"second bulk round": func(c *testClient) { c.queueMessage(wrapFrame(buildUsedFrame(usedBulkNumber))) },
		"read":              func(c *testClient) { c.queueMessage(wrapFrame(c.buildFrame(buildGet()))) },
		"bulk read":         func(c *testClient) { c.queueMessage(wrapFrame(c.buildBulkFrame(buildGet()))) },
		"write": func(c *testClient) {
			c.queueMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: []byte("garbage")}})
		},
		"ping": func(c *testClient) { c.queueMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}) },
	}
	for backlogKind, sendBacklog := range senders {
		for kind, sendOther := range senders {
			f := newFixture(t)
			var clients [21]*testClient
			for index := range clients {
				clients[index] = f.connectClient(f.Companies[0].Operator)
				clients[index].exchangeFrame(buildUsedFrame(usedNumber))
				clients[index].exchangeFrame(buildUsedFrame(usedBulkNumber))
			}
			for _, client := range clients[1:] {
				sendBacklog(client)
			}
			sendOther(clients[0])
			jobCount := 0
			for worker := (&Worker{}); len(clients[0].messages) == 0; jobCount++ {
				f.now = f.now.Add(time.Millisecond)
				require.True(t, f.server.RunNextJob(worker, f.now))
			}
			require.Equal(t, kind == backlogKind, jobCount > len(clients)/2, "a %s behind %d jobs of kind %s", kind, jobCount, backlogKind)
		}
	}
}

func TestWindowBlocksConnectionUntilWorkerTakesFrame(t *testing.T) {
	f := newFixture(t)
	client, other := f.connectClient(f.Companies[0].Operator), f.connectClient(f.Companies[0].Operator)
	client.resumeCount = 0
	for range maxQueuedFrames {
		client.queueMessage(wrapFrame(client.buildFrame(buildGet())))
	}
	require.True(t, client.connection.IsBlocked())
	require.False(t, other.connection.IsBlocked())
	require.True(t, f.server.RunNextJob(&Worker{}, f.now))
	require.False(t, client.connection.IsBlocked())
	f.runJobs()
	require.Equal(t, 1, client.resumeCount)
	for range maxQueuedFrames {
		client.receiveAnswers()
	}

	client.queueMessage(client.buildOpenSession(2, f.Companies[0].Operator))
	require.True(t, client.connection.IsBlocked(), "no read may overtake a session proof")
	f.runJobs()
	require.Equal(t, 2, client.resumeCount)
	f.requireIdle()
}

func TestOnlyCheapJobRunsInlineAndOnlyIfNoneWaits(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.RunsJobsInline = true })
	key := f.Companies[0].Operator
	client := f.connectClient(key)
	client.queueMessage(wrapFrame(client.buildFrame(buildGet())))
	client.receiveAnswers()
	bulk := client.buildBulkFrame(buildGet())
	for _, expensive := range []*wire.ClientMessage{wrapFrame(bulk), wrapWrite(f.signRequest(key, buildPut(make([]byte, maxInlineBytes))))} {
		client.messages = nil
		client.queueMessage(expensive)
		client.queueMessage(wrapFrame(client.buildFrame(buildGet())))
		require.Empty(t, client.messages)
		require.Empty(t, f.submitted)
		f.runJobs()
	}
	require.Len(t, f.submitted, 1)
}

func TestWaitingWatchChecksBlockConnectionOnlyIfTheyFillItsWindow(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.RunsJobsInline = true })
	client := f.connectClient(f.issueWorkload(0, "app"))
	for range maxQueuedFrames / watchCheckWeight {
		require.False(t, client.connection.IsBlocked())
		client.queueMessage(&wire.ClientMessage{Body: &wire.ClientMessage_WatchCheck{WatchCheck: &wire.WatchCheck{}}})
	}
	require.True(t, client.connection.IsBlocked())
	f.runJobs()
	require.Len(t, client.messages, maxQueuedFrames/watchCheckWeight)
	require.False(t, client.connection.IsBlocked())
}
