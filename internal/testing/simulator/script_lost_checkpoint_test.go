package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLostCheckpointRaisesAlarmEvenIfWALReplacesIt(t *testing.T) {
	t.Parallel()
	s := startClusterWithCheckpoint(t, fastScrub)
	for member := range 2 {
		s.Kill(member)
	}
	s.machines[0].disk.store = mvcc.NewMemoryStore()
	for member := range 2 {
		s.Start(member)
		require.False(t, s.GetStatus(member).Damage.IsRebuilding)
	}
	requireRepairWithoutRecovery(t, s)
	require.True(t, hasNotice(s, 0, node.NoticeStateDamaged, "C7"))
	require.False(t, hasNotice(s, 1, node.NoticeStateDamaged, "C7"))
}

// A peer's request for that sequence number would be served from the first of two checkpoints, which is damaged.
func TestReplacementReleasesDamagedCheckpointWithSameSequence(t *testing.T) {
	t.Parallel()
	s, runDuringReplacement := prepareReplacement(t, 4)
	requireSavedPut(t, s, 1)
	sequence := s.GetStatus(4).CheckpointSequence
	runDuringReplacement(func() {})
	waitUntil(t, s, func() bool { return hasNotice(s, 4, node.NoticeSnapshotInstalled, "C2") })
	require.NoError(t, s.RunFor(100*time.Millisecond))
	require.Equal(t, sequence, s.GetStatus(4).CheckpointSequence)
	stated := slices.Clone(s.GetStatus(0).Peers[4].Status.Checkpoints)
	stated = slices.DeleteFunc(stated, func(checkpoint *wire.Checkpoint) bool { return checkpoint.Sequence != sequence })
	require.Len(t, stated, 1)
	requireRepairWithoutRecovery(t, s)
}

// The WAL remembers only the last checkpoints, but has every block. The statement checker fails this test.
func TestC2ReplayedCheckpointIsStatedDurably(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks, options.Limits.SegmentBytes = 1, 1<<20
	s := startClusterWithOptions(t, options)
	for range 4 {
		requireSavedPut(t, s, 0)
	}
	require.NoError(t, s.RunFor(100*time.Millisecond))
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.Kill(1)
	s.machines[1].disk.store = mvcc.NewMemoryStore()
	s.Start(1)
	require.False(t, s.GetStatus(1).Damage.IsRebuilding)
	require.NoError(t, s.RunFor(time.Second))
	requireSavedPut(t, s, 0)
}

// Member 1 saves a checkpoint whose digest it cannot sync, and then loses both its unsynced records and its store.
func TestCheckpointStaysStatedAfterLossOfStoreAndUnsyncedDigest(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(4)
	options.CheckpointIntervalBlocks = 8
	s := startClusterWithOptions(t, options)
	damaged := s.machines[1]
	damaged.diskHang.isLaneHung[node.CheckpointLane] = true
	rewriteStatuses(s, []int{0, 2, 3}, func(_ int, status *wire.Status) { status.Checkpoints = nil }) // No echo.
	for s.GetStatus(0).CheckpointSequence == 0 {
		requireSavedPut(t, s, 0)
	}
	require.NoError(t, s.RunFor(100*time.Millisecond))
	damaged.diskHang = diskHang{isWALHung: true}
	waitUntil(t, s, func() bool { return s.GetStatus(1).CheckpointSequence > 0 })
	require.NoError(t, s.RunFor(300*time.Millisecond))
	s.stopMachine(damaged, damaged.disk.syncedCount, true)
	damaged.diskHang, damaged.disk.store = diskHang{}, mvcc.NewMemoryStore()
	s.Start(1)
	require.NoError(t, s.RunFor(time.Second))
}
