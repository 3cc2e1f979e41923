package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// startLargeFleet returns a cluster whose hostCount hosts are told that they are among 10,000.
func startLargeFleet(t *testing.T, hostCount int, liars ...int) *Simulation {
	t.Helper()
	options := buildGatewayOptions(liars...)
	options.Gateways.ExtraHostCount = 10_000
	s := startGatewayCluster(t, options)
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

func getDialCount(sender *client) uint64      { return uint64(sender.router.dialCount) }
func getProbeCount(sender *client) uint64     { return sender.router.GetStatistics().ProbeCount }
func getHandshakeCount(sender *client) uint64 { return sender.host.GetStatistics().HandshakeCount }

func TestSlowMemberCausesNoSearchInALargeFleet(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 1)
	dialCount, probeCount := sumOverHosts(s, getDialCount), sumOverHosts(s, getProbeCount)
	tamperWithAllGateways(s, restrictToMembers(1<<3, buildDelay(200*time.Millisecond, 200*time.Millisecond)))
	require.Zero(t, measureRequests(t, s, 15*time.Second).recoveryTime)
	require.Equal(t, dialCount, sumOverHosts(s, getDialCount))
	require.Equal(t, probeCount, sumOverHosts(s, getProbeCount))
}

func TestFewHostsOfALargeFleetDialDuringAShortOverload(t *testing.T) {
	t.Parallel()
	const hostCount = 20
	s := startLargeFleet(t, hostCount)
	dialCount := sumOverHosts(s, getDialCount)
	tamperWithAllGateways(s, buildDelay(250*time.Millisecond, 250*time.Millisecond))
	require.NoError(t, s.RunFor(time.Second))
	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunFor(3*time.Second))
	require.Less(t, sumOverHosts(s, getDialCount)-dialCount, uint64(hostCount/2))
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

// The host needs up to three steps of its search, each of up to 5 s. After 15 s it may try a penalized gateway again.
func TestHostOfALargeFleetBypassesByzantineGateways(t *testing.T) {
	t.Parallel()
	for _, lie := range gatewayLies {
		t.Run(lie.name, func(t *testing.T) {
			t.Parallel()
			s := startLargeFleet(t, 1, 0, 3)
			s.adversary.lies.LiesToClients = true
			s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = forgeReplies })
			corruptGateways(s, lie.build)
			require.Less(t, measureRequests(t, s, 15*time.Second).recoveryTime, 13*time.Second)
		})
	}
}

func TestDistantWriteGetsOneRecordFromEachMember(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	require.NoError(t, s.RunFor(500*time.Millisecond))
	recordCount := 0
	s.gateways[0].tamper = func(_ *hostConnection, packet channel.Packet, to direction) bool {
		if to == toHost && isStreamRecord(packet) {
			recordCount++
		}
		return true
	}
	requireSavedPut(t, s, 0)
	require.NoError(t, s.RunFor(500*time.Millisecond))
	require.Equal(t, 7, recordCount)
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

// Each slow channel is probed through each gateway. At a small fleet's rate, that would sustain the overload.
func TestHostOfALargeFleetProbesRarelyDuringAnOverload(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 2)
	tamperWithAllGateways(s, buildDelay(300*time.Millisecond, 300*time.Millisecond))
	require.NoError(t, s.RunFor(30*time.Second))
	probeCount := getProbeCount(s.clients[1])
	require.NoError(t, s.RunFor(15*time.Second))
	pathCount := uint64(len(s.companies) * len(s.listGateways()))
	require.LessOrEqual(t, getProbeCount(s.clients[1])-probeCount, 2*pathCount)
	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunFor(time.Second))
	require.Zero(t, measureRequests(t, s, time.Second).recoveryTime)
}

func TestHostOfALargeFleetLeavesAGatewayThatPausesAfterAnOverload(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 1)
	s.scheduleEvery(100*time.Millisecond, func() { s.Get(0) })
	tamperWithAllGateways(s, buildDelay(300*time.Millisecond, 300*time.Millisecond))
	require.NoError(t, s.RunFor(3*time.Second))
	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunFor(time.Second))
	s.gateways[0].running.pause()
	read := s.Get(0)
	require.NoError(t, s.RunUntil(time.Second, func() bool { return read.Result != nil }))
}

// The standby has had several probes without a reply by the time that it works again.
func TestHostOfALargeFleetSoonUsesARepairedGateway(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 1)
	s.clients[0].hasOnlySeparateGateways = true
	tamperWithAllGateways(s, restrictToMembers(1<<7-1, func(_ *hostConnection, packet channel.Packet, _ direction) bool {
		return packet.Kind != channel.RecordPacket
	}))
	read := s.Get(0)
	require.NoError(t, s.RunFor(5*time.Second))
	s.gateways[1].tamper = nil
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil }))
}
