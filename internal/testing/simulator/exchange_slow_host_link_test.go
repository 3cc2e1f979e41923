package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runOnSlowHostLinks passes a cluster whose key 0 has a value of valueBytes, for each rate of its host's link in KiB/s.
func runOnSlowHostLinks(t *testing.T, valueBytes int, rates []int, test func(*testing.T, *Simulation, *client)) {
	t.Parallel()
	for _, kibibytesPerSecond := range rates {
		t.Run(fmt.Sprint(kibibytesPerSecond), func(t *testing.T) {
			t.Parallel()
			s := startExchangeCluster(t)
			sender := s.clients[0]
			s.options.ValuePaddingBytes = valueBytes
			requireSavedPut(t, s, 0)
			require.NoError(t, s.RunFor(time.Second))
			sender.uplink.bytesPerSecond, sender.downlink.bytesPerSecond = kibibytesPerSecond<<10, kibibytesPerSecond<<10
			startTime := s.now
			defer func() {
				t.Logf("duration=%v sent_bytes=%d received_bytes=%d %+v",
					s.now-startTime, sender.uplink.sentBytes, sender.downlink.sentBytes, sender.exchange.GetCounters())
			}()
			test(t, s, sender)
			require.EqualValues(t, 7, getHandshakeCount(sender))
		})
	}
}

func TestF1LargeResultCrossesVerySlowHostLinkInFewCopies(t *testing.T) {
	const valueBytes = 200 << 10
	runOnSlowHostLinks(t, valueBytes, []int{8, 16, 32, 64, 256}, func(t *testing.T, s *Simulation, sender *client) {
		read := s.Get(0)
		require.NoError(t, s.RunUntil(100*time.Second, func() bool { return read.Result != nil }))
		require.Less(t, sender.downlink.sentBytes, 4*valueBytes)
	})
}

func TestF1LargeWriteCrossesVerySlowHostLinkInFewCopies(t *testing.T) {
	const valueBytes = 100 << 10
	runOnSlowHostLinks(t, valueBytes, []int{8, 16, 32, 64}, func(t *testing.T, s *Simulation, sender *client) {
		write := s.Put(0)
		require.NoError(t, s.RunUntil(100*time.Second, func() bool { return write.IsDone }))
		require.Less(t, sender.uplink.sentBytes, 8*valueBytes)
	})
}

// The client library signs a write for 55 s.
func TestF1LargestValueCrossesSlowHostLinkBeforeItsDeadline(t *testing.T) {
	const valueBytes = 1000 << 10
	runOnSlowHostLinks(t, valueBytes, []int{75, 100, 256}, func(t *testing.T, s *Simulation, sender *client) {
		write := s.Put(0)
		require.NoError(t, s.RunUntil(55*time.Second, func() bool { return write.recordedResult != nil }))
		require.NoError(t, s.RunUntil(35*time.Second, func() bool { return write.IsDone }))
		require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
		require.Less(t, sender.uplink.sentBytes, 8*valueBytes)
		require.Empty(t, s.GetNotices(node.NoticeViewEntered))
	})
}

// No copy through a standby keeps the batch open.
func TestF1LargeWriteCrossesVerySlowHostLinkToTheOnlyGatewayOnce(t *testing.T) {
	t.Parallel()
	const valueBytes = 100 << 10
	options := buildGatewayOptions()
	options.Gateways.SeparateCount = 1
	s := startLinkedCluster(t, options)
	sender := s.clients[0]
	sender.hasOnlySeparateGateways = true
	requireSavedPut(t, s, 0)
	s.options.ValuePaddingBytes, sender.uplink.bytesPerSecond = valueBytes, 8<<10
	write := s.Put(0)
	require.NoError(t, s.RunUntil(15*time.Second, func() bool { return write.IsDone }))
	require.Less(t, sender.uplink.sentBytes, valueBytes*5/4)
}
