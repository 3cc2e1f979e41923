package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startLargeFleet returns a cluster with hostCount hosts, of which all but the first keep reading.
func startLargeFleet(t *testing.T, hostCount int, liars ...int) *Simulation {
	t.Helper()
	s := startGatewayCluster(t, buildGatewayOptions(liars...))
	for len(s.clients) < hostCount {
		s.addClient()
	}
	s.scheduleEvery(100*time.Millisecond, func() {
		for _, sender := range s.clients[1:] {
			s.startRead(sender, buildGet(0))
		}
	})
	require.NoError(t, s.RunFor(3*time.Second))
	return s
}

func sumOverHosts(s *Simulation, getCount func(*client) uint64) (sum uint64) {
	for _, sender := range s.clients {
		sum += getCount(sender)
	}
	return sum
}

func getHandshakeCount(sender *client) uint64 { return sender.exchange.GetStatistics().HandshakeCount }

// countDialsInShortOverload has every gateway delay each direction by delay, for 1 s.
func countDialsInShortOverload(t *testing.T, hostCount int, delay time.Duration) uint64 {
	s := startLargeFleet(t, hostCount)
	dialCount := sumOverHosts(s, getDialCount)
	delayAtGateways(delay, delay, s.listGateways()...)
	require.NoError(t, s.RunFor(time.Second))
	repairGateways(s.listGateways()...)
	require.NoError(t, s.RunFor(3*time.Second))
	return sumOverHosts(s, getDialCount) - dialCount
}

func TestLargeFleetReturnsToARestartedMemberGradually(t *testing.T) {
	t.Parallel()
	const readerCount = 10
	s := startLargeFleet(t, 1+readerCount)
	handshakeCount := sumOverHosts(s, getHandshakeCount)
	s.Kill(3)
	s.Start(3)
	require.NoError(t, s.RunFor(3*time.Second))
	require.Less(t, sumOverHosts(s, getHandshakeCount)-handshakeCount, uint64(readerCount/2))
	require.NoError(t, s.RunFor(22*time.Second))
	require.EqualValues(t, readerCount, sumOverHosts(s, getHandshakeCount)-handshakeCount)
}

func TestHostOfALargeFleetReopensANeededChannelAtOnce(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*Simulation, int){(*Simulation).Kill, (*Simulation).Crash} {
		s := startLargeFleet(t, 1)
		s.Kill(3)
		s.Start(3)
		measureRequests(t, s, time.Second)
		fail(s, 5)
		fail(s, 6)
		require.Less(t, measureRequests(t, s, 3*time.Second).recoveryTime, time.Second)
	}
}

func TestHostOfALargeFleetLeavesAPausedGatewayAtOnce(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 1)
	s.gateways[0].running.pause()
	require.Less(t, measureRequests(t, s, 3*time.Second).recoveryTime, 700*time.Millisecond)
}

func TestChangingKeyIsReadOnTimeWhenANearMemberPauses(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.scheduleEvery(5*time.Millisecond, func() { s.Put(0) })
	require.NoError(t, s.RunFor(time.Second))
	s.Pause(2)
	read := s.Get(0)
	require.NoError(t, s.RunUntil(135*time.Millisecond, func() bool { return read.Result != nil }))
}

func TestHostOfALargeFleetLeavesAGatewayThatPausesAfterAnOverload(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 1)
	s.scheduleEvery(100*time.Millisecond, func() { s.Get(0) })
	delayAtGateways(300*time.Millisecond, 300*time.Millisecond, s.listGateways()...)
	require.NoError(t, s.RunFor(3*time.Second))
	repairGateways(s.listGateways()...)
	require.NoError(t, s.RunFor(time.Second))
	s.gateways[0].running.pause()
	read := s.Get(0)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return read.Result != nil }))
}
