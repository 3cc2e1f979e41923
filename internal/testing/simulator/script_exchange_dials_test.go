package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestF1FewHostsDialWhileAllGatewaysAreBrieflyLate(t *testing.T) {
	t.Parallel()
	const hostCount = 20
	dialCount := countDialsInShortOverload(t, hostCount, 250*time.Millisecond)
	require.Less(t, dialCount, uint64(hostCount/2))
}

func TestF1FewHostsDialWhileAllGatewaysAreLaterThanFirstCopyFailureDelay(t *testing.T) {
	t.Parallel()
	const hostCount = 20
	dialCount := countDialsInShortOverload(t, hostCount, 400*time.Millisecond)
	require.LessOrEqual(t, dialCount, uint64(2*hostCount), "one dial of a further gateway, and one to return")
	knownbugtest.ExpectFailure(t, `is not less than "10"`, func(t require.TestingT) {
		require.Less(t, dialCount, uint64(hostCount/2))
	})
}
