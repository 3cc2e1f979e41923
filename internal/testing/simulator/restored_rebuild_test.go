package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// In this seed, member 0 of a restored cluster loses its state, and then refuses the bindings of two correct members.
func TestRebuildingReplicaOfRestoredClusterAcceptsCorrectPeers(t *testing.T) {
	t.Parallel()
	failure := RunSeed(DrawOptions(3200012935)).Failure
	const pattern = `timeout while waiting for a receipt.* r0: \S+ is_faulty=false epoch=0 [^:]* is_recovering=true`
	knownbugtest.ExpectFailure(t, pattern, func(t require.TestingT) { require.True(t, failure == nil, "%v", failure) })
}
