package simulator

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The liars report every member as unreachable, and two correct members do not hear member 1. That is one report too few.
func TestV1LiarsCannotHaveCorrectPrimarySkipped(t *testing.T) {
	t.Parallel()
	liars := []int{0, 3}
	s := startClusterWithOptions(t, buildLocalOptions(liars...))
	rewriteStatuses(s, liars, func(_ int, status *wire.Status) { status.UnreachableMembers, status.RequestedView = math.MaxUint64, 3 })
	dropMessages(s, func(packet Packet) bool {
		return slices.Contains(liars, packet.From) || (packet.From == 1 && packet.To >= 5)
	})
	s.Put(0)
	waitUntil(t, s, func() bool { return s.GetStatus(2).View > 0 })
	require.EqualValues(t, 1, s.GetStatus(2).View)
	require.EqualValues(t, 1, s.GetStatus(2).RequestedView)
}

// Views 0 and 3 time out and views 1 and 2 are skipped. Three failed views would quadruple the timeout.
func TestV1SkippedViewsDoNotIncreaseTimeout(t *testing.T) {
	t.Parallel()
	s := startClusterWithOptions(t, buildLocalOptions())
	s.Pause(1)
	s.Pause(2)
	require.NoError(t, s.RunFor(20*time.Millisecond)) // Both are silent for a timeout by the end of view 0.
	dropMessages(s, func(packet Packet) bool {
		return (packet.From == 0 && isMessageKind(packet, "proposal", "prepare")) || isMessageKind(packet, "new_view")
	})
	s.Put(0)
	waitUntil(t, s, func() bool { return s.GetStatus(6).View == 4 })
	require.Less(t, s.GetStatus(6).Timeout, 110*time.Millisecond)
	for _, notice := range s.GetNotices(node.NoticeViewEntered) {
		require.Contains(t, []string{"view=3", "view=4"}, notice.Detail)
	}
}

// startWithImitatedSlowLink returns a cluster whose primary sends only statuses, and bytes of a message that never ends.
func startWithImitatedSlowLink(t *testing.T) *Simulation {
	s := startClusterOnSlowLinks(t, 4, 0)
	rewriteStatuses(s, []int{0}, func(_ int, status *wire.Status) { status.IsReceiving = true })
	dropMessages(s, func(packet Packet) bool { return packet.From == 0 })
	s.scheduleEvery(50*time.Millisecond, func() {
		for _, backup := range s.machines[1:] {
			backup.process.handleEvent(node.BytesArriving{Member: 0, ByteCount: 50 << 10})
		}
	})
	return s
}

func TestO9ImitatedSlowLinkDelaysWriteOnlyAsLongAsItsBytesNeed(t *testing.T) {
	t.Parallel()
	for valueBytes, limit := range map[int]time.Duration{620: 1500 * time.Millisecond, 128 << 10: 3500 * time.Millisecond} {
		s := startWithImitatedSlowLink(t)
		s.options.ValuePaddingBytes = valueBytes
		startTime, write := s.now, s.Put(0)
		require.NoError(t, s.RunUntil(limit, func() bool { return write.IsDone }), "value_bytes=%d", valueBytes)
		t.Logf("value_bytes=%d latency=%s", valueBytes, s.now-startTime)
	}
}

func TestO9LargeRequestsBuyLiarNoTimeAgainstSmallOne(t *testing.T) {
	t.Parallel()
	s := startWithImitatedSlowLink(t)
	s.options.ValuePaddingBytes = 1000 << 10
	s.PutFromIdleClient(0)
	s.PutFromIdleClient(0)
	require.NoError(t, s.RunFor(200*time.Millisecond))
	s.options.ValuePaddingBytes = 0
	startTime, write := s.now, s.PutFromIdleClient(1)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	t.Logf("latency=%s", s.now-startTime)
	require.Less(t, s.now-startTime, 4*time.Second)
}

// The backups cannot tell this primary from one that imitates a slow link, so it may be replaced.
func TestO9LargeWriteThatOnlyPrimaryHoldsIsSavedOnSlowLinks(t *testing.T) {
	t.Parallel()
	s := startClusterOnSlowLinks(t, 7)
	writer := startDirectWriter(t, s)
	s.options.LinkBytesPerSecond, s.options.ValuePaddingBytes = 10*bytesPerMegabit, 1000<<10
	writer.isWithheld = func(member int) bool { return member != 0 }
	large := writer.startPut()
	s.options.ValuePaddingBytes, writer.isWithheld, writer.interval = 0, nil, 100*time.Millisecond
	latencies := writer.measureLatencies(t, computeTransferLimit(6*1000<<10, 10))
	t.Logf("view=%d median=%s longest=%s", s.GetStatus(1).View, latencies[len(latencies)/2], slices.Max(latencies))
	require.NotNil(t, large.recordedResult)
	require.Less(t, latencies[len(latencies)/2], time.Second)
}
