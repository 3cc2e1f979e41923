package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func TestPlanOfFortyThousandHostsFollowsTheWeights(t *testing.T) {
	definition, err := workload.Load("../../../../workloads/consortium-local.json")
	require.NoError(t, err)
	*definition.HostCount = 40_000
	plan, err := NewPlan(definition)
	require.NoError(t, err)
	hostCounts, namespaceCounts := make([]int, 7), make([]int, 7)
	for _, owner := range plan.namespaceOwners {
		namespaceCounts[owner]++
	}
	for _, share := range plan.Shares {
		hostCounts[share.Company] += share.HostCount
		require.LessOrEqual(t, share.HostCount, maxHostsPerShare)
		var keys []uint32
		ownCount := 0
		for rank := range uint32(plan.countHostKeys(share.FirstHost)) {
			keys = append(keys, plan.findHostKey(share.FirstHost, rank))
			if namespace := int(keys[rank]) % 4000; !plan.isShared(namespace) && plan.namespaceOwners[namespace] == share.Company {
				ownCount++
			}
		}
		require.Len(t, keys, 50*250)
		require.Equal(t, 40*250, ownCount)
		require.IsIncreasing(t, append(keys, uint32(definition.KeyCount)))
	}
	require.Equal(t, []int{16000, 4000, 6000, 4000, 4000, 2000, 4000}, hostCounts)
	require.Equal(t, []int{1600, 400, 600, 400, 400, 200, 400}, namespaceCounts)
}
