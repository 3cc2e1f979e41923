package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The link's queue delays each response beyond the next request. How many requests precede the first response depends
// on the latencies that the network draws, of which the longest is 250 ms.
func TestO9ArrivingResponseEndsFurtherFetches(t *testing.T) {
	t.Parallel()
	s, write := startPutThroughSlowBackup(t, 400<<10, 500*time.Millisecond)
	backup := s.companies[slowBackup].machine.process
	initialBytes := backup.receivedBytes
	waitUntil(t, s, func() bool { return backup.receivedBytes > initialBytes+16<<10 })
	require.NoError(t, s.RunFor(250*time.Millisecond))
	s.network.filters = slices.Insert(s.network.filters, 0, new(Filter(func(packet Packet) bool {
		require.False(t, packet.From == slowBackup && isMessageKind(packet, "block_request"), "O9 violated")
		return true
	})))
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	require.Zero(t, s.GetStatus(1).View)
	require.Greater(t, backup.receivedBytes, sharedLinkValueBytes*3/2, "the backup has asked a second member")
}
