//go:build exchange

package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestF1FewHostsDialWhileAllGatewaysAreBrieflyLate(t *testing.T) {
	t.Parallel()
	const hostCount = 20
	dialCount := countDialsInShortOverload(t, hostCount)
	require.Less(t, dialCount, uint64(hostCount/2))
}
