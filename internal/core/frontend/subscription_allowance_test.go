package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/wire"
)

// subscribingClient charges each subscription to its quota.
type subscribingClient struct{ *testClient }

func (c subscribingClient) HandleRequest(message *wire.ClientMessage, _ *Effects) error {
	if message.GetSubscribe() != nil {
		c.connection.GetSubscriptionQuota().Acquire(accounting.SubscriptionOverheadBytes)
	} else {
		c.connection.GetSubscriptionQuota().Release(accounting.SubscriptionOverheadBytes)
	}
	return nil
}

func TestHostThatRestartsAllItsWatchesIsNotPaced(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.issueWorkload(0, "app"))
	client.connection.client = subscribingClient{client}
	sendForEachWatch := func(message *wire.ClientMessage) {
		for range 2 * minFreeSubscriptionChangeCount {
			client.sendMessage(message)
		}
	}
	subscribe := &wire.ClientMessage{Body: &wire.ClientMessage_Subscribe{Subscribe: &wire.Subscribe{}}}
	sendForEachWatch(subscribe)
	for range 2 {
		sendForEachWatch(&wire.ClientMessage{Body: &wire.ClientMessage_Unsubscribe{}})
		sendForEachWatch(subscribe)
		require.Zero(t, client.connection.GetReadDelay(f.now))
		f.now = f.now.Add(subscriptionAllowancePeriod)
	}
}

func TestFloodOfUnmarkedListsIsPaced(t *testing.T) {
	f := newFixture(t)
	list := &wire.Read{Session: 1, Query: &wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "org1/default/"}}}}
	count := f.countDeliveredMessages(func(c *testClient) *wire.ClientMessage {
		frame := c.buildFrame(list)
		require.False(t, frame.IsBulk())
		return wrapFrame(frame)
	}, 1)
	require.InEpsilon(t, int((time.Second+scheduling.BudgetWindow)/(messageOverhead*pacedBudgetDivisor)), count, 0.15)
}
