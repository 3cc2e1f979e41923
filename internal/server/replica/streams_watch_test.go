//go:build streams

package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testClient) sendSubscription(id, session uint32, keyOrPrefix string) {
	request := &wire.Subscribe{Subscription: id, Session: session, KeyOrPrefix: keyOrPrefix}
	c.sendMessage(&wire.ClientMessage{RequestId: uint64(id), Body: &wire.ClientMessage_Subscribe{Subscribe: request}})
}

func (c *testClient) requireHints(expected map[uint32]uint64) {
	c.t.Helper()
	sequences := map[uint32]uint64{}
	for len(sequences) < len(expected) {
		hints := c.receiveMessage().GetHints()
		require.NotNil(c.t, hints)
		for index, id := range hints.Subscriptions {
			sequences[id] = hints.Sequences[index]
		}
	}
	require.Equal(c.t, expected, sequences)
}

func TestR6HintsReachOnlyAuthorizedMatchingSubscriptions(t *testing.T) {
	f := startFixture(t, testFileLimit)
	f.script.executedSequence.Store(5)
	client := f.dialBoundClient()
	for id, name := range []string{deniedKey, "org1/default/pay", "org1/default/pay/", "org1/default/"} {
		client.sendSubscription(uint32(id), 1, name)
	}
	client.requireHints(map[uint32]uint64{1: 5, 2: 5, 3: 5})
	f.emitEffects(node.Effects{Changes: node.Changes{Sequence: 9, Keys: []state.ChangedKey{
		{Key: "org1/default/pay/a", Sequence: 6}, {Key: "org1/default/pay/a", Sequence: 7}, {Key: "org1/default/pay2/a", Sequence: 8}, {Key: deniedKey, Sequence: 9},
	}}})
	client.requireHints(map[uint32]uint64{2: 7, 3: 9})

	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Unsubscribe{Unsubscribe: 3}})
	client.requirePong()
	f.emitEffects(node.Effects{Changes: node.Changes{Sequence: 10, Keys: []state.ChangedKey{{Key: "org1/default/pay", Sequence: 10}}}})
	client.requireHints(map[uint32]uint64{1: 10})

	client.conn.Close()
	require.Eventually(t, func() bool { return f.watches.CountTopics() == 0 }, testTimeout, pollInterval)
}

func TestSubscriptionsAreBounded(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client := f.dialBoundClient()
	client.sendSubscription(1, 2, deniedKey)
	client.requireRefusal(1, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
	client.sendSubscription(1, 1, strings.Repeat("k", 2*wire.MaxKeyBytes))
	client.requireRefusal(1, wire.RefusalReason_REFUSAL_REASON_INVALID)
	for id := range uint32(wire.MaxSubscriptionsPerConnection + 1) {
		client.sendSubscription(id, 1, deniedKey)
	}
	client.requireRefusal(wire.MaxSubscriptionsPerConnection, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
	client.openSession(1, f.cluster.Companies[1].Operator)
	client.requirePong()
	require.Zero(t, f.watches.CountTopics(), "opening a session again ends its subscriptions")
}

func TestWatchReadWaitsForItsBlockAndAnswersEachSession(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client := f.dialBoundClient()
	sendWatchReads := func(requestID uint64, minSequence, throughSequence uint64, reads ...*wire.WatchRead) {
		client.sendMessage(client.buildFrame(requestID, minSequence, &wire.Read{WatchReads: reads, ThroughSequence: throughSequence}))
	}
	sendWatchReads(2, 0, 1, &wire.WatchRead{Session: 1})
	client.requireStatement(2, wire.RefusalReason_REFUSAL_REASON_INVALID)
	sendWatchReads(3, 0, 0, &wire.WatchRead{Session: 2})
	client.requireStatement(3, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)

	sendWatchReads(4, 7, 7, &wire.WatchRead{Session: 2}, &wire.WatchRead{Session: 1}, &wire.WatchRead{Session: 1, KeyOrPrefix: deniedKey})
	client.requirePong()
	f.script.executedSequence.Store(7)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	var result wire.QueryResult
	require.NoError(t, result.UnmarshalVT(client.requireAnswer(4)))
	var expected [][]byte
	for _, code := range []wire.Code{wire.Code_CODE_NOT_ADMITTED, wire.Code_CODE_OK, wire.Code_CODE_DENIED} {
		expected = append(expected, wire.Encode(&wire.QueryResult{Code: code}))
	}
	require.Equal(t, expected, result.WatchResults)
}
