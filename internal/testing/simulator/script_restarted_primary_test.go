package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// Backups that have restarted too never saw the primary's connection close.
func TestV4RestartedPrimaryIsSuspectedWithoutTimeout(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	for member := range 4 {
		s.Kill(member)
	}
	for member := range 4 {
		s.Start(member)
	}
	// The shortest timeout is 100 ms. It is many seconds for distant replicas that hold a prepared block.
	require.NoError(t, s.RunFor(50*time.Millisecond))
	for member := range 4 {
		require.EqualValues(t, 1, s.GetStatus(member).View, "member=%d", member)
	}
	requireSavedPut(t, s, 0)
	require.False(t, slices.ContainsFunc(s.GetNotices(node.NoticePrimarySuspected), func(notice Notice) bool { return notice.Member != 0 }))
}

// The backups hold a prepared block, so the cluster counts as busy, and have never heard the primary since their start.
func TestV4PrimaryThatStaysDownAfterRestartOfAllIsSuspected(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(7)
	options.NetworkLatency = 150 * time.Millisecond
	s := startClusterWithOptions(t, options)
	primary := s.GetPrimary()
	_, deliverPrepares := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "prepare", "status") })
	s.Put(0)
	require.NoError(t, s.RunFor(time.Second))
	for member := range 7 {
		s.Kill(member)
	}
	deliverPrepares()
	_, deliverCommits := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "prepare", "commit") })
	for member := range 7 {
		if member != primary {
			s.Start(member)
		}
	}
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return s.GetPrimary() != primary }))
	deliverCommits()
	requireSavedPut(t, s, 0)
}

// W7 needs every correct member whose PREPARE is in a lock to find that block after a restart.
func TestW7BackupsPrepareNoBlockThatThePrimaryCanLose(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	s.companies[0].machine.diskHang.isWALHung = true
	prepareCount, _ := dropMessages(s, func(packet Packet) bool { return isMessageKind(packet, "prepare") })
	s.Put(0)
	require.NoError(t, s.RunFor(50*time.Millisecond), "W7 violated")
	require.Zero(t, *prepareCount, "W7 violated")
	s.companies[0].machine.diskHang.isWALHung = false
	require.NoError(t, s.RunUntil(30*time.Millisecond, func() bool { return *prepareCount > 0 }))
}
