//go:build streams

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestGatewayThatPassesFragmentsSlowlyIsLeft(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].tamper = buildDelay(time.Second, time.Second)
	s.options.ValuePaddingBytes = 300 << 10
	write, startTime := s.Put(0), s.now
	require.NoError(t, s.RunUntil(25*time.Second, func() bool { return write.IsDone }))
	require.Less(t, s.now-startTime, 5*time.Second)
}

func measurePutThroughDelayingGateway(t *testing.T, minDelay, maxDelay time.Duration) time.Duration {
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].tamper, s.options.ValuePaddingBytes = buildDelay(minDelay, maxDelay), 1000<<10
	write, startTime := s.Put(0), s.now
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	return s.now - startTime
}

// No single echo is late enough for a failover, but each window of the upload takes 0.5 to 1.2 s.
func TestLargePutLeavesGatewayThatDelaysEachWindowBriefly(t *testing.T) {
	t.Parallel()
	delayRanges := [][2]time.Duration{{0, 600 * time.Millisecond}, {250 * time.Millisecond, 250 * time.Millisecond},
		{600 * time.Millisecond, 600 * time.Millisecond}}
	for _, delayRange := range delayRanges {
		t.Run(fmt.Sprint(delayRange), func(t *testing.T) {
			t.Parallel()
			require.Less(t, measurePutThroughDelayingGateway(t, delayRange[0], delayRange[1]), 7*time.Second)
		})
	}
}

func TestLargePutLeavesGatewayWithSlowLinks(t *testing.T) {
	t.Parallel()
	for _, kibibytesPerSecond := range []int{64, 128} {
		t.Run(fmt.Sprint(kibibytesPerSecond), func(t *testing.T) {
			t.Parallel()
			s, uplink := New(buildGatewayOptions()), &shaper{}
			s.gateways[0].uplink = uplink
			require.NoError(t, s.RunFor(500*time.Millisecond))
			measureRequests(t, s, 3*time.Second)
			uplink.bytesPerSecond, s.options.ValuePaddingBytes = kibibytesPerSecond<<10, 1000<<10
			write := s.Put(0)
			require.NoError(t, s.RunUntil(5*time.Second, func() bool { return write.IsDone }))
		})
	}
}

// measurePutBesideSlowGateways delays each packet by 1 s in the separate gateways and in those of liars.
func measurePutBesideSlowGateways(t *testing.T, liars ...int) time.Duration {
	s := startGatewayCluster(t, buildGatewayOptions(liars...))
	corruptGateways(s, func(*Simulation) tamperFunc { return buildDelay(time.Second, time.Second) })
	s.options.ValuePaddingBytes = 1000 << 10
	write, startTime := s.Put(0), s.now
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	return s.now - startTime
}

func TestLargePutLeavesSeveralSlowGatewaysForNearOne(t *testing.T) {
	t.Parallel()
	require.Less(t, measurePutBesideSlowGateways(t, 0, 3), 10*time.Second)
}

// Members 0 and 1 are the only ones at the host's site. A distant gateway's probes look like those of a saturated link.
func TestLargePutLeavesSlowGatewaysForDistantOne(t *testing.T) {
	t.Parallel()
	require.Less(t, measurePutBesideSlowGateways(t, 0, 1), 10*time.Second)
}

func TestLargePutLeavesGatewayThatDelaysEachWindowBelowProbeThreshold(t *testing.T) {
	t.Parallel()
	duration := measurePutThroughDelayingGateway(t, 150*time.Millisecond, 150*time.Millisecond)
	require.Less(t, duration, 10*time.Second)
	knownbugtest.ExpectFailure(t, `is not less than "7s"`, func(t require.TestingT) {
		require.Less(t, duration, 7*time.Second)
	})
}
