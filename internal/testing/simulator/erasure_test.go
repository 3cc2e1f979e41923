package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

func TestIdleClusterTruncatesWAL(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks, options.Limits.SegmentBytes = 1<<30, 1<<30
	s := New(options)
	requireSavedPut(t, s, 0)
	disk := s.companies[0].machine.disk
	lastIndex := disk.records[len(disk.records)-1].Index
	require.NoError(t, s.RunUntil(5*time.Minute, func() bool { return disk.records[0].Index > lastIndex }))
}

func TestC2TransferThatTheLogOvertakesPinsNoCheckpoint(t *testing.T) {
	t.Parallel()
	const lagging = 3
	options := DefaultOptions(4)
	options.Limits.RetainedLogBytes, options.LaneLatencies[node.TransferLane] = 1<<30, 100*time.Millisecond
	s := startClusterWithOptions(t, options)
	s.Kill(lagging)
	require.NoError(t, s.RunFor(3*time.Second))
	hasManifest := false
	dropMessages(s, func(packet Packet) bool {
		hasManifest = hasManifest || packet.Message.GetSnapshotResponse() != nil
		return !hasManifest && packet.To == lagging && isMessageKind(packet, "log_response", "block_response")
	})
	s.Start(lagging)
	waitUntil(t, s, func() bool { return hasManifest })
	require.NoError(t, s.RunFor(30*time.Second))
	require.Empty(t, s.GetNotices(node.NoticeSnapshotInstalled))
	countSnapshots := func(member int) int64 { return s.companies[member].machine.disk.store.OpenSnapshotCount.Load() }
	for range 100 {
		require.NoError(t, s.RunFor(30*time.Millisecond))
		if countSnapshots(lagging) <= min(countSnapshots(0), countSnapshots(1), countSnapshots(2)) && countSnapshots(lagging) <= 3 {
			return
		}
	}
	require.Failf(t, "a checkpoint stays pinned", "snapshot_count=%d, and %d at a peer", countSnapshots(lagging), countSnapshots(0))
}
