package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// Every replica has each request from a gateway, so the primary needs no body from a backup.
func TestBacklogOfLargeWritesIsNotForwardedWhole(t *testing.T) {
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
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Less(t, receivedBytes, 2*valueBytes) })
}
