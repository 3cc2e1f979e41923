package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// The peers spill the log for the lagging member, and release checkpoints, on the lane that serves its requests.
func TestReplicaCatchesUpFromPeersWithBackloggedTransferLanes(t *testing.T) {
	t.Parallel()
	catchUp := func(jobDuration time.Duration) (hasCaughtUp bool) {
		const lagging = 3
		options := DefaultOptions(4)
		options.CheckpointIntervalBlocks, options.ValuePaddingBytes = 3, 1200
		options.LaneLatencies[node.TransferLane] = jobDuration
		s := startClusterWithOptions(t, options)
		s.Kill(lagging)
		s.scheduleEvery(10*time.Millisecond, func() { s.Put(0) })
		require.NoError(t, s.RunFor(4*time.Second))
		s.Start(lagging)
		isCurrent := func() bool { return s.GetStatus(lagging).ExecutedSequence+10 > s.GetStatus(0).ExecutedSequence }
		s.runUntil(s.now+stepTimeout, isCurrent)
		require.NoError(t, s.GetError())
		return isCurrent()
	}
	require.True(t, catchUp(time.Millisecond))
	require.True(t, catchUp(25*time.Millisecond))
}
