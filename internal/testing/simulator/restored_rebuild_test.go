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
	knownbugtest.ExpectFailure(t, `r0: is_byzantine=false is_faulty=false epoch=0 view=0 committed=0`,
		func(t require.TestingT) { require.True(t, failure == nil, "%v", failure) })
}
