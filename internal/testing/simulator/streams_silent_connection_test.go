//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func isPing(packet channel.Packet) bool {
	return packet.Kind == channel.ClosePacket && packet.Address == channel.PingAddress
}

// buildReplicaDelay models overloaded replicas behind a correct gateway.
func buildReplicaDelay(delay time.Duration) tamperFunc {
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		return to == toReplica || packet.Kind == channel.ReachablePacket || buildDelay(delay, delay)(c, packet, to)
	}
}

func TestHostReplacesSilentConnections(t *testing.T) {
	t.Parallel()
	for name, tamper := range map[string]tamperFunc{
		"current gateways":   nil,
		"gateways of v0.4.0": func(_ *hostConnection, packet channel.Packet, _ direction) bool { return !isPing(packet) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startGatewayCluster(t, buildGatewayOptions())
			sender := s.clients[0]
			sender.hasOnlySeparateGateways = true
			tamperWithAllGateways(s, tamper)
			measureRequests(t, s, 6*time.Second)
			require.Equal(t, 2, sender.router.dialCount, "working connections stay open")
			dropConnectionState(sender)
			read := s.Get(0)
			require.NoError(t, s.RunUntil(7*time.Second, func() bool { return read.Result != nil }))
		})
	}
}

func TestHostResumesAfterSecondLossOfConnectionState(t *testing.T) {
	t.Parallel()
	options := buildGatewayOptions()
	options.Gateways.SeparateCount = 1
	s := startGatewayCluster(t, options)
	sender := s.clients[0]
	sender.hasOnlySeparateGateways = true
	measureRequests(t, s, 2*time.Second)
	dropConnectionState(sender)
	read, socketCount := s.Get(0), len(sender.gatewaySockets)
	require.NoError(t, s.RunUntil(10*time.Second, func() bool { return len(sender.gatewaySockets) > socketCount }))
	dropConnectionState(sender)
	repairTime := s.now
	require.NoError(t, s.RunUntil(11*time.Second, func() bool { return read.Result != nil }))
	knownbugtest.ExpectFailure(t, `is not less than`, func(t require.TestingT) {
		require.Less(t, s.now-repairTime, 10*time.Second)
	})
}

func TestSlowReplicasCloseNoConnection(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	tamperWithAllGateways(s, buildReplicaDelay(time.Minute))
	s.Get(0)
	require.NoError(t, s.RunFor(20*time.Second))
	for _, conn := range s.clients[0].gatewaySockets[:2] {
		require.False(t, conn.isClosed)
	}
}

// The host's handshakes hang in the second gateway, so its dials of the members do not end.
func TestReconnectingGatewayGetsOneHandshakePerSecond(t *testing.T) {
	t.Parallel()
	s := startLinkedCluster(t, buildGatewayOptions())
	s.clients[0].hasOnlySeparateGateways = true
	s.gateways[1].tamper = buildReplicaDelay(time.Minute)
	handshakeCount := 0
	s.gateways[0].tamper = func(c *hostConnection, packet channel.Packet, to direction) bool {
		if packet.Kind == channel.HandshakePacket && packet.GetMember() == 0 {
			handshakeCount++
			s.scheduleAfter(0, c.Close)
		}
		return to == toHost
	}
	s.Get(0)
	require.NoError(t, s.RunFor(1700*time.Millisecond))
	require.LessOrEqual(t, handshakeCount, 2)
}
