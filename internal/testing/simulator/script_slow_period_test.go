package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// All disks are slow for a while, and writes back up. Then all recover but those of the next two primaries.
func TestV4TimeoutOfSlowDisksEndsWithThem(t *testing.T) {
	t.Parallel()
	for _, areLiars := range []bool{false, true} {
		options := buildLocalOptions()
		options.MaxClockSkew = 30 * time.Second
		if areLiars {
			options.Liars = []int{0, 1}
		}
		s := startClusterWithOptions(t, options)
		for member := range 7 {
			s.SetDiskLatency(member, 1500*time.Millisecond)
		}
		require.NoError(t, s.RunFor(25*time.Second))
		require.Zero(t, s.GetPrimary())
		failed, limit := []int{0, 1}, 12*time.Second
		if areLiars {
			limit = 25 * time.Second
			rewriteStatuses(s, failed, func(_ int, status *wire.Status) { status.DiskLatencyNs = int64(9 * time.Second) })
			dropMessages(s, func(packet Packet) bool {
				return slices.Contains(failed, packet.From) && !isMessageKind(packet, "status")
			})
		}
		for _, member := range failed {
			s.SetDiskLatency(member, time.Hour)
		}
		s.options.ValuePaddingBytes = 200 << 10
		s.scheduleEvery(2*time.Second, func() { s.startWrite(s.clients[1], s.buildTransaction(s.buildPut(1, nil)), nil, 10*time.Second) })
		require.NoError(t, s.RunFor(9*time.Second))
		for member := range 7 {
			if !slices.Contains(failed, member) {
				s.SetDiskLatency(member, time.Millisecond)
			}
		}
		write := s.Put(0)
		require.NoError(t, s.RunUntil(limit, func() bool { return write.IsDone }), "are_liars=%t", areLiars)
	}
}

// An idle primary may wait one heartbeat interval for its next block, however long the timeout is.
func TestV4HeartbeatIntervalDoesNotGrowWithTimeout(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions(0)
	options.MaxClockSkew = 30 * time.Second
	s := startClusterWithOptions(t, options)
	s.options.NetworkLatency = 150 * time.Millisecond
	require.NoError(t, s.RunFor(10*time.Second))
	require.Zero(t, s.GetPrimary())
	dropMessages(s, func(packet Packet) bool { return packet.From == 0 && !isMessageKind(packet, "status") })
	require.NoError(t, s.RunUntil(8*time.Second, func() bool { return s.GetPrimary() != 0 }))
}

// Two members state fast disks and do not vote, so the quorum needs two slow ones.
func TestDisksThatBecomeSlowDeposeNoPrimary(t *testing.T) {
	t.Parallel()
	s := startClusterWithOptions(t, buildLocalOptions(5, 6))
	dropMessages(s, func(packet Packet) bool { return packet.From >= 5 && !isMessageKind(packet, "status") })
	s.SetDiskLatency(3, 1500*time.Millisecond)
	s.SetDiskLatency(4, 1500*time.Millisecond)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	require.Empty(t, s.GetNotices(node.NoticeViewEntered))
}
