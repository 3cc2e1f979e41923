package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

// A range ends with its epoch, so a log of short epochs shows only a small part of the link's rate.
func TestC8DelayedStatusesDoNotStallCatchUpOverShortEpochs(t *testing.T) {
	const lagging, epochCount = 3, 30
	options := DefaultOptions(4)
	options.NetworkLatency, options.CheckpointIntervalBlocks = 25*time.Millisecond, 10_000
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	for index := range epochCount {
		rotateKeys(t, s, index%lagging)
	}
	s.Start(lagging)
	waitUntil(t, s, func() bool { return s.GetStatus(lagging).Epoch.Number >= 3 })
	rewriteStatuses(s, []int{0, 1, 2}, func(to int, status *wire.Status) {
		if to == lagging && status.EchoTimeNs > int64(100*time.Millisecond) {
			status.EchoTimeNs -= int64(100 * time.Millisecond)
		}
	})
	startTime := s.now
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return s.GetStatus(lagging).Epoch.Number >= epochCount }))
	require.Less(t, s.now-startTime, epochCount*4*options.NetworkLatency, "each range takes two round trips")
}
