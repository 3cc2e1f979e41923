package consortium

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestPartitionDropsOnlyItsDirectionsBetweenReplicas(t *testing.T) {
	target, other := endpoint{Location: fleet.Location{Company: 1}}, endpoint{Location: fleet.Location{Company: 2}}
	host := endpoint{Location: fleet.Location{Company: 2, Zone: fleet.HomeZone}}
	for _, mode := range workload.PartitionModes {
		isDropped := selectPartition([]int{1}, mode)
		require.Equal(t, mode != workload.ModeOutbound, isDropped(other, target))
		require.Equal(t, mode != workload.ModeInbound, isDropped(target, other))
		require.False(t, isDropped(host, target) || isDropped(target, host))
	}
}
