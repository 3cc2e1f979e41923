package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
)

// Every replica has each request from a gateway, so the primary needs no body from a backup.
func TestBacklogOfLargeWritesIsNotForwardedWhole(t *testing.T) {
	t.Parallel()
	const writeCount, valueBytes = 40, 300 << 10
	s := startClusterOnSlowLinks(t, 7)
	s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = 100*bytesPerMegabit, valueBytes
	primary := s.companies[0].machine.process
	initialBytes := primary.receivedBytes
	var writes []*Write
	for range writeCount {
		writes = append(writes, s.PutFromIdleClient(0))
	}
	require.NoError(t, s.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(writes, func(write *Write) bool { return !write.IsDone })
	}))
	receivedBytes := primary.receivedBytes - initialBytes
	t.Logf("received_bytes=%d view_notice_count=%d", receivedBytes, len(s.GetNotices(node.NoticeViewEntered)))
	require.Less(t, receivedBytes, 2*valueBytes)
}

func TestV5LargeWritesThatSkipThePrimaryCauseNoSuspicion(t *testing.T) {
	t.Parallel()
	const writeCount = 12
	s := startClusterOnSlowLinks(t, 4)
	s.options.ValuePaddingBytes = 40 << 10
	s.BlockClients(0)
	requestedBodyCount := 0
	observeMessages(s, func(packet Packet) { requestedBodyCount += len(packet.Message.GetBodyRequest().GetDigests()) })
	for range writeCount {
		requireSavedPut(t, s, 0)
	}
	require.GreaterOrEqual(t, requestedBodyCount, writeCount)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}
