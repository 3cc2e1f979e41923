package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestBlockedWriteStallsNoOtherSessionOfItsHost(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("bulk")
	first, host := f.fillWriteQuota(key), f.connectClient(f.enrollReader("reader"))
	require.Zero(t, host.openSession(2, key))
	blocked := sentWrite{host, f.signRequest(key, buildPut([]byte(testValue)))}
	host.sendMessage(wrapWrite(blocked.request))
	require.Len(t, f.submitted, 1)
	require.False(t, host.connection.IsBlocked())
	host.requireValue()
	first.executeAndRequireReply()
	blocked.executeAndRequireReply()
	f.requireIdle()
}

func TestBlockedWritesOfSharedConnectionAreBounded(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("flooder")
	host := f.fillWriteQuota(key)
	require.Zero(t, host.openSession(2, key))
	for writeCount := 0; !host.connection.IsBlocked(); writeCount++ {
		require.LessOrEqual(t, writeCount, maxUnpausedBlockedCount)
		host.sendMessage(wrapWrite(f.signRequest(key, buildPut([]byte(testValue)))))
	}
	f.advanceTime(submission.WaitTimeout + submission.SweepInterval)
	require.False(t, host.connection.IsBlocked())
}

// togglingClient takes each request for a change of its subscriptions.
type togglingClient struct {
	*testClient
	isSubscribed bool
}

func (c *togglingClient) HandleRequest(*wire.ClientMessage, *Effects) error {
	if c.isSubscribed = !c.isSubscribed; c.isSubscribed {
		c.connection.GetSubscriptionQuota().Acquire(1)
	} else {
		c.connection.GetSubscriptionQuota().Release(1)
	}
	return nil
}

func TestFloodOfSubscriptionChangesIsPaced(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.issueWorkload(0, "flooder"))
	client.connection.client = &togglingClient{testClient: client}
	for index := 0; index < 20_000 && client.connection.GetReadDelay(f.now) <= 0; index++ {
		client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Subscribe{Subscribe: &wire.Subscribe{}}})
	}
	require.Positive(t, client.connection.GetReadDelay(f.now))
}
