package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// At the higher rate, the primary can evaluate under two thirds of the reads, and the other members all of them.
func TestF3ReadsThatWaitAtThePrimaryDelayNoWrite(t *testing.T) {
	t.Parallel()
	const hostCount, capacity = 70, 3000
	options := buildGatewayOptions()
	options.Sites, options.CPUCosts.FirstMemberRead = BuildConsortiumSites(0), 4*time.Second/capacity
	f := startFleetWithOptions(t, fleetSize{hostCount: hostCount, getRate: 100, capacity: capacity}, options)
	f.getRate = fleetNormalRate / 3
	f.schedulePut()
	measureMedian := func() time.Duration {
		require.NoError(t, f.RunFor(time.Second/2))
		firstIndex := len(f.puts)
		require.NoError(t, f.RunFor(time.Second))
		puts := f.puts[firstIndex:]
		waitUntil(t, f.Simulation, func() bool {
			return !slices.ContainsFunc(puts, func(put *timedRequest) bool { return put.endTime == 0 })
		})
		var latencies []time.Duration
		for _, put := range puts {
			latencies = append(latencies, put.endTime-put.startTime)
		}
		slices.Sort(latencies)
		t.Logf("p50=%s p90=%s", latencies[len(puts)/2], latencies[len(puts)*9/10])
		return latencies[len(puts)/2]
	}
	normalMedian := measureMedian()
	f.getRate = fleetNormalRate
	require.Less(t, measureMedian(), normalMedian+32*time.Millisecond)
	require.Empty(t, f.GetNotices(node.NoticePrimarySuspected))
}
