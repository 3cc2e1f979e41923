package watching

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestR6NewSubscriptionGetsAHintOnlyForAChangeSinceItsCursor(t *testing.T) {
	f := newFixture(t)
	f.executeBlock(node.Changes{}, testKey)
	f.executeBlock(node.Changes{}, testKey+"2")
	f.executeBlock(node.Changes{})
	f.runRound()
	host := f.addHost()
	for _, request := range []*wire.Subscribe{
		{Subscription: 0, KeyOrPrefix: testKey, FromSequence: 12},
		{Subscription: 1, KeyOrPrefix: testKey + "2", FromSequence: 12},
		{Subscription: 2, KeyOrPrefix: testKey + "3", FromSequence: 10}, // That block was skipped.
	} {
		require.NoError(t, host.subscriber.Subscribe(request, f.now))
	}
	f.runRound()
	require.ElementsMatch(t, []uint32{1, 2}, host.lastHints.Subscriptions)
	host.setDigest = quorum.ComputeWatchSetDigest([]uint32{0, 1, 2})
	host.requireLastChanges(12, map[uint32]uint64{1: 13, 2: 13})
	host.requireLastChanges(11, map[uint32]uint64{0: 11, 1: 13, 2: 13})
}

func TestR6ChangeDuringTheFirstAuthorizationIsNotLost(t *testing.T) {
	f := newFixture(t)
	f.executeBlock(node.Changes{})
	f.runRound()
	host := f.addHost()
	require.NoError(t, host.subscriber.Subscribe(&wire.Subscribe{KeyOrPrefix: testKey, FromSequence: 11}, f.now))
	f.onRead = func() {
		f.executeBlock(node.Changes{}, testKey)
		f.tracker.RunRound(f)
	}
	f.runRound()
	host.setDigest = quorum.ComputeWatchSetDigest([]uint32{0})
	host.requireLastChanges(11, map[uint32]uint64{0: 12})
}

func TestR6VerdictDoesNotPassToAReplacedOrMovedSubscription(t *testing.T) {
	for name, replace := range map[string]func(*testHost){
		"replaced": func(host *testHost) {
			require.NoError(t, host.subscriber.Subscribe(&wire.Subscribe{KeyOrPrefix: testKey}, host.now))
		},
		"moved": func(host *testHost) { host.subscriber.MoveSession(0, 1, &host.identity) },
	} {
		host := newFixture(t).addHost(testKey)
		host.onRead = func() {
			host.deniedName = testKey
			replace(host)
		}
		host.runRound()
		host.runRound()
		require.Zero(t, host.hintCount, name)
		host.requireLastChanges(11, map[uint32]uint64{0: math.MaxUint64})
	}
}

func TestR6RenewedSessionKeepsItsSubscriptionsAndIsAuthorizedAgain(t *testing.T) {
	host := startIdleHost(t)
	host.subscriber.MoveSession(0, 7, &host.identity)
	host.subscriber.UnsubscribeSession(0)
	host.requireLastChanges(11, map[uint32]uint64{})
	require.Equal(t, 1, host.authorizationCount)
	host.executeBlock(node.Changes{}, testKey)
	host.runRound()
	require.Equal(t, []uint64{11}, host.lastHints.Sequences)
}

// The model knows the last change of each key. A status must list each one from the check's sequence on.
func TestR6RandomOperationsHideNoChangeAndLeaveNoRecord(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 2)), newFixture(t)
	drawKey := func() string {
		return fmt.Sprintf("org1/n%d/%0*d", random.IntN(3), 1+30*random.IntN(3), random.IntN(3))
	}
	hosts := []*testHost{f.addHost(), f.addHost()}
	keys := []map[uint32]string{{}, {}}
	for range 20000 {
		index, id := random.IntN(len(hosts)), random.Uint32N(12)
		host, from := hosts[index], f.sequence+1-random.Uint64N(8)
		switch random.IntN(9) {
		case 0, 1:
			request := &wire.Subscribe{Subscription: id, Session: id % 3, KeyOrPrefix: drawKey(), FromSequence: from}
			if random.IntN(30) == 0 {
				host.subscriber.UnsubscribeAll()
				clear(keys[index])
			}
			require.NoError(t, host.subscriber.Subscribe(request, f.now))
			keys[index][id] = request.KeyOrPrefix
			endedID := random.Uint32N(24)
			host.subscriber.Unsubscribe(endedID)
			delete(keys[index], endedID)
		case 2:
			host.subscriber.MoveSession(id%3, random.Uint32N(3), &host.identity)
		case 3, 4:
			f.executeBlock(node.Changes{}, drawKey())
		case 5:
			f.deniedName = drawKey()
			f.executeBlock(node.Changes{AccessScopes: []string{"org1/n0", "org1/n1", "org1/n2"}})
		case 6:
			f.runRound()
		default:
			host.setDigest = quorum.ComputeWatchSetDigest(slices.Collect(maps.Keys(keys[index])))
			status := host.requestStatus(from)
			require.True(t, status.HasEqualSet)
			for id, key := range keys[index] {
				if key == f.deniedName || f.changes[key] >= from {
					require.Contains(t, status.Subscriptions, id)
				}
			}
		}
	}
	for _, host := range hosts {
		host.subscriber.UnsubscribeAll()
		require.True(t, host.quota.Acquire(math.MaxInt32))
	}
	require.Zero(t, f.tracker.CountTopics())
	require.Empty(t, f.tracker.sessionsByID)
	require.Empty(t, f.tracker.namespacesByName)
	require.Len(t, f.tracker.names.blocks.freeIndexes, int(f.tracker.names.blocks.lastIndex))
}
