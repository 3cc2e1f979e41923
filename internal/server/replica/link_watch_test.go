package replica

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// emitChanges takes keys in the order of their sequence numbers.
func (f *fixture) emitChanges(keys ...state.ChangedKey) {
	f.emitEffects(node.Effects{Changes: node.Changes{Sequence: keys[len(keys)-1].Sequence, Keys: keys}})
}

func TestR6OnlyAuthorizedMatchingSubscriptionsGetHints(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	f.script.executedSequence.Store(5)
	link := f.connectHost()
	for id, name := range []string{deniedKey, "org1/default/pay", "org1/default/pay/", "org1/default/"} {
		link.sendSubscription(uint32(id), 1, name)
	}
	link.requireHints(map[uint32]uint64{1: 5, 2: 5, 3: 5})
	f.emitChanges(
		state.ChangedKey{Key: "org1/default/pay/a", Sequence: 6}, state.ChangedKey{Key: "org1/default/pay/a", Sequence: 7},
		state.ChangedKey{Key: "org1/default/pay2/a", Sequence: 8}, state.ChangedKey{Key: deniedKey, Sequence: 9},
	)
	link.requireHints(map[uint32]uint64{2: 7, 3: 9})

	link.receiveReply(link.sendControl(&wire.RequestControl{EndedSubscriptions: []uint32{3}}))
	f.emitChanges(state.ChangedKey{Key: "org1/default/pay", Sequence: 10})
	link.requireHints(map[uint32]uint64{1: 10})

	link.sendControl(&wire.RequestControl{ClosesChannel: true})
	require.Eventually(t, func() bool { return f.watches.CountTopics() == 0 }, testTimeout, pollInterval)
}

func TestSubscriptionsOfChannelAreBounded(t *testing.T) {
	const batchSize = 1024
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	requireReason := func(id uint32, expected wire.RefusalReason) {
		t.Helper()
		reply := link.receiveReply(id)
		require.Equal(t, wire.Rejection_REJECTION_NONE, reply.answer.Rejection)
		require.Equal(t, expected, reply.message.GetSubscriptionRefusal().GetReason())
	}
	requireReason(link.sendSubscription(1, 2, deniedKey), reasonNoSession)
	requireReason(link.sendSubscription(1, 1, strings.Repeat("k", 2*wire.MaxKeyBytes)), reasonInvalid)
	control := &wire.RequestControl{}
	for id := range uint32(wire.MaxSubscriptionsPerConnection) {
		control.Subscriptions = append(control.Subscriptions,
			&wire.Subscribe{Subscription: id, Session: 1, KeyOrPrefix: deniedKey})
		if len(control.Subscriptions) == batchSize || id == wire.MaxSubscriptionsPerConnection-1 {
			requireReason(link.sendControl(control), reasonNone)
			control.Subscriptions = nil
		}
	}
	requireReason(link.sendSubscription(wire.MaxSubscriptionsPerConnection, 1, deniedKey), reasonOverloaded)
	link.receiveReply(link.sendControl(&wire.RequestControl{ClosedSessions: []uint32{1}}))
	require.Zero(t, f.watches.CountTopics(), "closing a session ends its subscriptions")
}

func TestWatchReadIsHeldForItsBlockAndAnswersEachSession(t *testing.T) {
	f := startResponderFixture(t, testFileLimit)
	link := f.connectHost()
	sendWatchReads := func(minSequence, throughSequence uint64, reads ...*wire.WatchRead) uint32 {
		return link.sendReads(minSequence, &wire.Read{WatchReads: reads, ThroughSequence: throughSequence})
	}
	link.requireRefusal(sendWatchReads(0, 1, &wire.WatchRead{Session: 1}), reasonInvalid)
	link.requireRefusal(sendWatchReads(0, 0, &wire.WatchRead{Session: 2}), reasonNoSession)

	id := sendWatchReads(7, 7,
		&wire.WatchRead{Session: 2}, &wire.WatchRead{Session: 1}, &wire.WatchRead{Session: 1, KeyOrPrefix: deniedKey})
	link.requireResult(link.sendGet(1, 0))
	require.Nil(t, link.getReply(id).answer)
	f.script.executedSequence.Store(7)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	var result wire.QueryResult
	require.NoError(t, result.UnmarshalVT(link.requireResult(id)))
	var expected [][]byte
	for _, code := range []wire.Code{wire.Code_CODE_NOT_ADMITTED, wire.Code_CODE_OK, wire.Code_CODE_DENIED} {
		expected = append(expected, wire.Encode(&wire.QueryResult{Code: code}))
	}
	require.Equal(t, expected, result.WatchResults)
}

func TestSlowAuthorizationDelaysNoHintOfAnotherChannel(t *testing.T) {
	const key = "org1/default/pay"
	f := startResponderFixture(t, testFileLimit)
	slow, other := f.connectHost(), f.connectHost()
	other.sendSubscription(1, 1, key)
	other.requireHints(map[uint32]uint64{1: 0})
	started, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	f.script.beforeDenial.Store(new(sync.OnceFunc(func() {
		close(started)
		<-released
	})))
	slow.sendSubscription(1, 1, deniedKey)
	<-started
	f.emitChanges(state.ChangedKey{Key: key, Sequence: 1})
	other.requireHints(map[uint32]uint64{1: 1})
}
