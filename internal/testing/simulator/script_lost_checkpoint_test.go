package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A peer's request for that sequence number would be served from the first of two checkpoints, which is damaged.
func TestReplacementReleasesDamagedCheckpointWithSameSequence(t *testing.T) {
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
