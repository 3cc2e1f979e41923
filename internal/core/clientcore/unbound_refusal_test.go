package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
)

// A stolen channel key completes the TLS handshake, but cannot sign a binding (K3).
func TestRefusalsOnUnboundConnectionsFailNoRead(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.SetScript(replicatest.RefuseRequests, 0, 1)
	f.requireSuccess(f.startDefaultGet())

	impersonatedMembers := []int{2, 3, 4}
	for _, member := range impersonatedMembers {
		f.omitsBinding[member] = true
	}
	f.SetScript(replicatest.RefuseRequests, impersonatedMembers...)
	f.host.CloseConnections(f.now, errConnectionClosed)
	read := f.startDefaultGet()
	f.runFor(completionTimeout)
	for _, member := range impersonatedMembers {
		require.False(t, f.links[member].isClosed, "member=%d", member)
		require.False(t, f.host.IsBound(f.now, member), "member=%d", member)
	}
	require.False(t, read.isDone, "the read has ended with: %v", read.err)
}
