package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *testClient) sendRelayedGet() {
	c.sendMessage(wrapFrame(addTickets(c.buildFrame(buildGet()), 1, 2, 3)))
}

func TestRelayStartsFramesOfManyHostsTogether(t *testing.T) {
	const hostCount = 10
	f := newFixture(t)
	links := f.connectLinks()
	for range hostCount {
		f.connectClient(f.Companies[0].Operator).sendRelayedGet()
	}
	require.Len(t, links[1].messages, f.server.relay.pacer.BurstCount)
	require.Len(t, f.auditedReaders, f.server.relay.pacer.BurstCount, "a waiting frame must not be evaluated")
	f.advanceTime(relayBatchInterval)
	require.Len(t, links[1].messages, hostCount)
}

func TestFramesOfOneHostDoNotWaitForBatch(t *testing.T) {
	f := newFixture(t)
	links, client := f.connectLinks(), f.connectClient(f.Companies[0].Operator)
	for range 200 {
		client.sendRelayedGet()
		require.Len(t, links[1].messages, 1)
		f.answerLinks(links, 1, 2)
		f.advanceTime(relayBatchInterval / 10)
	}
}
