package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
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
	const valueBytes = 200 << 10
	runOnVerySlowHostLinks(t, valueBytes, func(t *testing.T, s *Simulation, sender *client) {
		read := s.Get(0)
		require.NoError(t, s.RunUntil(100*time.Second, func() bool { return read.Result != nil }))
		require.Less(t, sender.downlink.sentBytes, 4*valueBytes, "at most f+1 copies")
	})
}

func TestLargeWriteCrossesVerySlowHostLinkOncePerMember(t *testing.T) {
	const valueBytes = 100 << 10
	runOnVerySlowHostLinks(t, valueBytes, func(t *testing.T, s *Simulation, sender *client) {
		write := s.Put(0)
		require.NoError(t, s.RunUntil(100*time.Second, func() bool { return write.IsDone }))
		require.Less(t, sender.uplink.sentBytes, 8*valueBytes, "seven copies")
	})
}

// The lifetime is the longest that a host signs.
func TestLargestValueCrossesSlowHostLinkBeforeItsDeadline(t *testing.T) {
	s := startGatewayCluster(t, buildGatewayOptions())
	s.options.ValuePaddingBytes = 1000 << 10
	s.clients[0].uplink.bytesPerSecond = 100 << 10
	write := s.startWrite(s.clients[0], s.buildTransaction(s.buildPut(0, nil)), nil, 55*time.Second)
	require.NoError(t, s.RunFor(90*time.Second))
	knownbugtest.ExpectFailure(t, `^Expected value not to be nil`, func(t require.TestingT) {
		require.NotNil(t, write.recordedResult)
	})
}
