package replica

import (
	"crypto/tls"
	"encoding/binary"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/network/transport"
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

// sendIncompleteMessage opens a session, and sends a third of the largest message.
func (f *fixture) sendIncompleteMessage() {
	conn, err := tls.Dial("tcp", f.clientAddress, transport.NewClientConfig(transport.ClientProtocol, f.genesis.Epoch.MemberList, 0))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	tlsState, key := conn.ConnectionState(), f.cluster.Companies[2].Operator
	exporter, err := tlsState.ExportKeyingMaterial("EXPORTER-"+string(transport.ClientProtocol), nil, 32)
	require.NoError(f.t, err)
	proof := channel.Exporter(exporter).SignSession(f.genesis.ClusterID, 1, key.Credential, key.Signer)
	encoded := wire.Encode(&wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: proof}})
	stream := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	_, err = conn.Write(append(binary.BigEndian.AppendUint32(stream, wire.MaxRequestBytes), make([]byte, wire.MaxRequestBytes/3)...))
	require.NoError(f.t, err)
}

func TestIncompleteMessagesOfOneIdentityHoldBoundedMemory(t *testing.T) {
	const connectionCount, maxBytes = 160, 256 << 20
	f := startFixture(t, 20_000)
	other := f.dialBoundClient()
	for range connectionCount {
		f.sendIncompleteMessage()
	}
	require.Eventually(t, func() bool { return f.monitor.clientConnectionCount.Load() == 1+maxBytes/wire.MaxRequestBytes }, testTimeout, pollInterval)
	other.requirePong()
}

// A connection waits for its read group whenever it resumes, as it does after its first session.
func TestOperatorDoesNotWaitForReadGroupOfWorkloads(t *testing.T) {
	f := startFixture(t, testFileLimit)
	group := &f.driver.workloadReadGroups[1]
	group.Lock()
	defer group.Unlock()
	f.dialBoundClient().requirePong()
}

// Without pongs every client would reconnect, and without keepalives every relay link would end.
func TestConnectionsAreReadWhileEveryWorkerIsBlocked(t *testing.T) {
	f := startFixture(t, 20_000)
	other := f.dialBoundClient()
	var blockers []*testClient
	for range cap(f.driver.starts) {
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
