//go:build streams

package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// The writes exceed their companies' quotas, and reach each replica in another order.
func TestWritesBeyondQuotaAreCompletedWithoutResends(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.ValuePaddingBytes, options.LaneLatencies[node.ExecutionLane] = 1000<<10, 20*time.Millisecond
	s := startClusterWithOptions(t, options)
	var writes []*Write
	for range 40 {
		writes = append(writes, s.PutFromIdleClient(0))
	}
	waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
	requireVersion(t, s, 0, uint64(1+len(writes)))
	for _, sender := range s.clients {
		require.Zero(t, sender.path.GetStatistics().ResendCount)
	}
}
