package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Under BottleneckLoad the tolerated delay is at least 320 ms, which exceeds a write's deadline across sites.
func TestSaturatedBackupsReplacePrimaryWithSlowDisk(t *testing.T) {
	t.Parallel()
	s, writer := startClusterOnSites(t, 2)
	s.Kill(6)
	s.options.ValuePaddingBytes, s.options.IsSaturated = 12<<10, true
	s.SetDiskLatency(0, 100*time.Millisecond)
	require.Greater(t, slices.Max(writer.measureLatencies(t, 2*time.Second)), maxExecutionLatency)
	require.NotZero(t, s.GetPrimary())
}
