//go:build streams

package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/base/orderstat"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runOnVerySlowHostLinks passes a cluster whose key 0 has a value of valueBytes, for several rates of its host's link.
func runOnVerySlowHostLinks(t *testing.T, valueBytes int, test func(t *testing.T, s *Simulation, sender *client)) {
	for _, kibibytesPerSecond := range []int{8, 16, 32, 64} {
		t.Run(fmt.Sprint(kibibytesPerSecond), func(t *testing.T) {
			t.Parallel()
			s := startGatewayCluster(t, buildGatewayOptions())
			sender := s.clients[0]
			s.options.ValuePaddingBytes = valueBytes
			requireSavedPut(t, s, 0)
			require.NoError(t, s.RunFor(time.Second))
			sender.uplink.bytesPerSecond, sender.downlink.bytesPerSecond = kibibytesPerSecond<<10, kibibytesPerSecond<<10
			defer func() {
				t.Logf("time=%v sent_bytes=%d received_bytes=%d handshake_count=%d %+v", s.now, sender.uplink.sentBytes,
					sender.downlink.sentBytes, getHandshakeCount(sender), sender.router.GetStatistics())
			}()
			test(t, s, sender)
			require.EqualValues(t, 7, getHandshakeCount(sender))
		})
	}
}

func TestLargeResultCrossesVerySlowHostLinkInFewCopies(t *testing.T) {
	t.Parallel()
	const valueBytes = 200 << 10
	runOnVerySlowHostLinks(t, valueBytes, func(t *testing.T, s *Simulation, sender *client) {
		read := s.Get(0)
		require.NoError(t, s.RunUntil(100*time.Second, func() bool { return read.Result != nil }))
		require.Less(t, sender.downlink.sentBytes, 4*valueBytes, "at most f+1 copies")
	})
}

// A single probe can pass between two fragments. It must not move a channel, which would repeat its whole result.
func TestVerySlowHostLinkCausesNoFailover(t *testing.T) {
	t.Parallel()
	const valueBytes = 200 << 10
	for _, kibibytesPerSecond := range []int{9, 12, 16} {
		t.Run(fmt.Sprint(kibibytesPerSecond), func(t *testing.T) {
			t.Parallel()
			s := startGatewayCluster(t, buildGatewayOptions())
			sender := s.clients[0]
			s.options.ValuePaddingBytes = valueBytes
			requireSavedPut(t, s, 0)
			require.NoError(t, s.RunFor(time.Second))
			sender.downlink.bytesPerSecond = kibibytesPerSecond << 10
			read := s.Get(0)
			require.NoError(t, s.RunUntil(100*time.Second, func() bool { return read.Result != nil }))
			require.Zero(t, sender.router.GetStatistics().FailoverCount)
			require.Less(t, sender.downlink.sentBytes, 2*valueBytes)
		})
	}
}

func TestLargeWriteCrossesVerySlowHostLinkOncePerMember(t *testing.T) {
	t.Parallel()
	const valueBytes = 100 << 10
	runOnVerySlowHostLinks(t, valueBytes, func(t *testing.T, s *Simulation, sender *client) {
		write := s.Put(0)
		require.NoError(t, s.RunUntil(100*time.Second, func() bool { return write.IsDone }))
		require.Less(t, sender.uplink.sentBytes, 8*valueBytes, "seven copies")
	})
}

// startPutWithClientLifetime signs for 55 s and awaits the receipt for two minutes, as the client library does.
func startPutWithClientLifetime(s *Simulation, sender *client) *Write {
	write := s.queueWrite(sender, s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	write.deadline = s.GetTime().Add(55 * time.Second)
	s.writesByDeadline[write.deadline.UnixNano()] = write
	write.core.Deadline, write.core.OutcomeTimeout = write.deadline, 65*time.Second
	s.flushClient(sender)
	return write
}

// v0.4.0 needed 90 KiB/s.
func TestLargestValueCrossesSlowHostLinkBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	for _, kibibytesPerSecond := range []int{75, 100} {
		t.Run(fmt.Sprint(kibibytesPerSecond), func(t *testing.T) {
			t.Parallel()
			// On the slower link, the receipt takes 82 to 91 s, depending on the order in which the copies end.
			var durations []time.Duration
			for index := range 3 {
				durations = append(durations, measureLargestPut(t, kibibytesPerSecond, time.Duration(index)*37*time.Millisecond))
			}
			require.Less(t, orderstat.SelectMedian(durations), 90*time.Second)
			require.Less(t, slices.Max(durations), 92*time.Second)
		})
	}
}

// measureLargestPut returns the time from the start of a put to its receipt.
func measureLargestPut(t *testing.T, kibibytesPerSecond int, startDelay time.Duration) time.Duration {
	const valueBytes = 1000 << 10
	s := startGatewayCluster(t, buildGatewayOptions())
	require.NoError(t, s.RunFor(startDelay))
	sender, startTime := s.clients[0], s.now
	s.options.ValuePaddingBytes, sender.uplink.bytesPerSecond = valueBytes, kibibytesPerSecond<<10
	write := startPutWithClientLifetime(s, sender)
	require.NoError(t, s.RunUntil(55*time.Second, func() bool { return write.recordedResult != nil }))
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
	require.Less(t, sender.uplink.sentBytes, 8*valueBytes, "seven copies")
	require.Empty(t, s.GetNotices(node.NoticeViewEntered))
	return s.now - startTime
}
