//go:build streams

package replica

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSlowAuthorizationDelaysNoHintOfAnotherConnection(t *testing.T) {
	const key = "org1/default/pay"
	f := startFixture(t, testFileLimit)
	slow, other := f.dialBoundClient(), f.dialBoundClient()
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
	f.emitEffects(node.Effects{Changes: node.Changes{Sequence: 1, Keys: []state.ChangedKey{{Key: key, Sequence: 1}}}})
	other.requireHints(map[uint32]uint64{1: 1})
}

func TestIncompleteMessagesOfOneIdentityHoldBoundedMemory(t *testing.T) {
	const maxBytes, messageBytes = 256 << 20, wire.MaxRequestBytes / channel.MaxFragmentBytes * channel.MaxFragmentBytes
	f := startFixture(t, testFileLimit)
	other := f.dialBoundClient()
	for range maxBytes/messageBytes + 16 {
		sender := f.dialWithSession(2)
		sender.requirePong()
		require.NoError(t, sender.conn.SendIncompleteMessage(messageBytes/channel.MaxFragmentBytes))
	}
	hasExpectedCount := func() bool { return len(f.path.(*frontendDriver).ListConnections()) == 1+maxBytes/messageBytes }
	require.Eventually(t, hasExpectedCount, testTimeout, pollInterval)
	other.requirePong()
}

// Without pongs every client would reconnect, and without keepalives every link would end.
func TestConnectionsAreReadWhileEveryWorkerIsBlocked(t *testing.T) {
	f := startFixture(t, 20_000)
	other := f.dialBoundClient()
	var blockers []*testClient
	for range cap(f.workers.starts) {
		blockers = append(blockers, f.dialBoundClient())
	}
	started, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	f.script.beforeDenial.Store(new(func() {
		started <- struct{}{}
		<-released
	}))
	for _, blocker := range blockers {
		blocker.sendSubscription(1, 1, deniedKey)
		<-started
	}
	other.requirePong()
}
