package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each replica is the source of its company's gateways. The last one is alone in its site, so the quorum without it
// takes 78 ms, and another source's result 43 ms.
func TestPausedSourceMakesNoReadOfItsCompanyLate(t *testing.T) {
	t.Parallel()
	f := startFleetOfSize(t, fleetSize{hostCount: 35, getRate: 700, capacity: 30_000})
	// The limits have room for a later round, which a read needs if it meets a write.
	limits := []struct {
		member  int
		latency time.Duration
	}{{0, 100 * time.Millisecond}, {2, 100 * time.Millisecond}, {6, 125 * time.Millisecond}}
	for _, limit := range limits {
		member := limit.member
		firstGet, resume := len(f.gets), f.Pause(member)
		require.NoError(t, f.RunFor(250*time.Millisecond))
		resume()
		gets, checkedCount := f.gets[firstGet:], 0
		require.NoError(t, f.RunFor(700*time.Millisecond))
		for _, get := range gets {
			if get.sender.tenant == f.tenants[member] {
				require.NotZero(t, get.readTime, "member=%d", member)
				require.Less(t, get.readTime-get.startTime, limit.latency, "member=%d", member)
				checkedCount++
			}
		}
		require.Greater(t, checkedCount, 10)
	}
}
