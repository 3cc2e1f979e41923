//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

func getProbeCount(sender *client) uint64 { return sender.router.GetStatistics().ProbeCount }

func TestSlowMemberCausesNoSearchInALargeFleet(t *testing.T) {
	t.Parallel()
	s := startLargeFleet(t, 1)
	dialCount, probeCount := sumOverHosts(s, getDialCount), sumOverHosts(s, getProbeCount)
	tamperWithAllGateways(s, restrictToMembers(1<<3, buildDelay(200*time.Millisecond, 200*time.Millisecond)))
	require.Zero(t, measureRequests(t, s, 15*time.Second).recoveryTime)
	require.Equal(t, dialCount, sumOverHosts(s, getDialCount))
	require.Equal(t, probeCount, sumOverHosts(s, getProbeCount))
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

func TestFewHostsOfALargeFleetDialDuringAShortOverload(t *testing.T) {
	t.Parallel()
	require.Less(t, countDialsInShortOverload(t, 20, 250*time.Millisecond), uint64(10))
}
