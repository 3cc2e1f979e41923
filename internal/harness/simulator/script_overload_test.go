package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/node"
)

func TestV5OverloadedPrimaryIsNotSuspected(t *testing.T) {
	options := DefaultOptions(4)
	options.Seed = 1
	options.ValuePaddingBytes, options.LaneLatencies[node.ExecutionLane] = 250<<10, 60*time.Millisecond
	s := startClusterWithOptions(t, options)
	forwardCount := 0
	observeMessages(s, func(packet Packet) { forwardCount += len(packet.Message.GetForward().GetRequests()) })
	// About 60 MiB/s are offered to replicas that execute about 15 MiB/s.
	var writes []*Write
	for range 110 {
		writes = append(writes, s.PutFromIdleClient(0))
		require.NoError(t, s.RunFor(4*time.Millisecond))
	}
	startTime, timeout := s.GetTime(), s.GetStatus(1).Timeout
	waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
	require.Positive(t, forwardCount)
	require.Greater(t, s.GetTime().Sub(startTime), timeout, "the backlog must outlast the timeout")
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
	requireVersion(t, s, 0, uint64(1+len(writes)))
}

func TestV4AllowsTimeToTransferFullBlocks(t *testing.T) {
	const transferTimePerMiB = 250 * time.Millisecond
	options := DefaultOptions(4)
	options.ValuePaddingBytes = 250 << 10
	s := startClusterWithOptions(t, options)
	// Each connection of the primary transfers its messages in order, at 4 MiB/s.
	idleTimes := make([]time.Duration, options.MemberCount)
	s.AddFilter(func(packet Packet) bool {
		if packet.From != 0 {
			return true
		}
		idleTimes[packet.To] = max(idleTimes[packet.To], s.now) + transferTimePerMiB*time.Duration(packet.Message.SizeVT())>>20
		s.scheduleAfter(idleTimes[packet.To]-s.now, func() { s.Inject(packet) })
		return false
	})
	var writes []*Write
	for range 10 { // Three late blocks would raise a suspicion under V5.
		writes = append(writes, s.Put(0))
	}
	waitUntil(t, s, func() bool { return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone }) })
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}
