//go:build streams

package simulator

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// corruptGateways makes the separate gateways and those of the liars Byzantine.
func corruptGateways(s *Simulation, build func(s *Simulation) tamperFunc) {
	for _, target := range s.listGateways() {
		if target.replica.gateway != target || target.replica.isByzantine {
			target.tamper = build(s)
		}
	}
}

func TestHostBypassesByzantineGatewaysBesideTwoByzantineReplicas(t *testing.T) {
	t.Parallel()
	for index, lie := range gatewayLies {
		for _, victims := range []quorum.MemberSet{1<<7 - 1, 1 << 6} {
			t.Run(fmt.Sprintf("%s/victims=%07b", lie.name, victims), func(t *testing.T) {
				t.Parallel()
				options := buildGatewayOptions(0, 3)
				options.Seed = uint64(index)
				s := startGatewayCluster(t, options)
				s.adversary.lies.LiesToClients = true
				s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = forgeReplies })
				corruptGateways(s, func(s *Simulation) tamperFunc { return restrictToMembers(victims, lie.build(s)) })
				require.Less(t, measureRequests(t, s, 6*time.Second).recoveryTime, 2*time.Second)
				require.Positive(t, min(s.statistics.GatewayLieCount, s.statistics.LieCount))

				s.addClient()
				read, startTime := s.startRead(s.clients[1], buildGet(0)), s.now
				require.NoError(t, s.RunUntil(8*time.Second, func() bool { return read.Result != nil }))
				t.Logf("a new host took %v", s.now-startTime)
			})
		}
	}
}

// The failover takes 750 ms. A host that takes this stall for a queue sends one frame per round trip for 1 s more.
func TestReadsAreOnTimeAsSoonAsAStallEnds(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions(0, 3))
	s.adversary.lies.LiesToClients = true
	s.scheduleEvery(time.Millisecond, func() { s.adversary.replyStrategy = forgeReplies })
	corruptGateways(s, func(*Simulation) tamperFunc { return dropPackets })
	require.Less(t, measureRequests(t, s, 3*time.Second).recoveryTime, 1200*time.Millisecond)
}

// delayReplies leaves probes alone, so only the echoes show the delay.
func delayReplies(delay time.Duration) tamperFunc {
	return func(c *hostConnection, packet channel.Packet, to direction) bool {
		isProbe := packet.Kind == channel.RecordPacket && !isStreamRecord(packet)
		return to == toReplica || isProbe || buildDelay(delay, delay)(c, packet, to)
	}
}

func TestHostLeavesGatewaysThatAnswerJustInTime(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	usual := measureRequests(t, s, time.Second)
	corruptGateways(s, func(*Simulation) tamperFunc { return delayReplies(90 * time.Millisecond) })
	require.Greater(t, measureRequests(t, s, 3*time.Second).longestRead, usual.longestRead+80*time.Millisecond)
	require.Less(t, measureRequests(t, s, time.Second).longestRead, usual.longestRead+20*time.Millisecond)
}

func TestHostLeavesGatewaysThatAreSlowFromTheStart(t *testing.T) {
	t.Parallel()
	for slowCount, delay := range map[int]time.Duration{1: 90 * time.Millisecond, 2: 200 * time.Millisecond} {
		s := startLinkedCluster(t, buildGatewayOptions())
		for _, slow := range s.gateways[:slowCount] {
			slow.tamper = buildDelay(delay/2, delay/2)
		}
		requireSavedPut(t, s, 0)
		require.Greater(t, measureRequests(t, s, 5*time.Second).longestRead, delay)
		require.Less(t, measureRequests(t, s, time.Second).longestRead, 60*time.Millisecond, "slow_count=%d", slowCount)
	}
}

func TestGatewayThatPassesTheEchoAndDropsTheReplyIsLeft(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	const maxEmptyRecordBytes = 40
	s.gateways[0].tamper = func(_ *hostConnection, packet channel.Packet, to direction) bool {
		return to == toReplica || len(packet.Body) <= maxEmptyRecordBytes
	}
	write := s.Put(0)
	require.NoError(t, s.RunUntil(650*time.Millisecond, func() bool { return write.IsDone }))
	require.Positive(t, s.statistics.GatewayLieCount)
}

func TestGatewayThatDropsOneFragmentOfALongMessageIsLeft(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	var victims quorum.MemberSet
	s.gateways[0].tamper = func(_ *hostConnection, packet channel.Packet, _ direction) bool {
		isDropped := len(packet.Body) > channel.MaxFragmentBytes && !victims.Has(packet.GetMember())
		if isDropped {
			victims.Add(packet.GetMember())
		}
		return !isDropped
	}
	s.options.ValuePaddingBytes = 150 << 10
	write := s.Put(0)
	require.NoError(t, s.RunUntil(4*time.Second, func() bool { return write.IsDone }))
	require.Equal(t, 7, victims.GetCount())
}

// imitateSaturatedLink drops the fragments of long messages, and delays all other packets.
func imitateSaturatedLink(c *hostConnection, packet channel.Packet, to direction) bool {
	delay := buildDelay(50*time.Millisecond, 50*time.Millisecond)
	return len(packet.Body) <= channel.MaxFragmentBytes && delay(c, packet, to)
}

func TestGatewayThatImitatesASaturatedLinkIsLeft(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].tamper = imitateSaturatedLink
	s.options.ValuePaddingBytes = 150 << 10
	write := s.Put(0)
	require.NoError(t, s.RunUntil(4*time.Second, func() bool { return write.IsDone }))
}

// A replica ignores the fragments that overtake their attachment, so a gateway that only reorders packets loses some.
func TestLongMessageLeavesAReorderingStandby(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[1].tamper = buildDelay(0, 600*time.Millisecond)
	s.options.ValuePaddingBytes = 150 << 10
	write := s.Put(0)
	s.killGateway(s.gateways[0])
	require.NoError(t, s.RunUntil(6*time.Second, func() bool { return write.IsDone }))
}

// The only working gateway has a penalty, and answers the first probes slowly.
func TestOneSlowProbeDoesNotDelayAFailover(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.clients[0].hasOnlySeparateGateways = true
	s.gateways[0].tamper = dropPackets
	measureRequests(t, s, time.Second)
	s.gateways[0].tamper, s.gateways[1].tamper = buildDelay(200*time.Millisecond, 200*time.Millisecond), dropPackets
	read := s.Get(0)
	require.NoError(t, s.RunFor(time.Second))
	s.gateways[0].tamper = nil
	require.NoError(t, s.RunUntil(2*time.Second, func() bool { return read.Result != nil }))
}

// A hint is a message that the host does not await.
func TestDroppedUnsolicitedMessageMakesTheNextEchoLate(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	require.NoError(t, s.RunFor(200*time.Millisecond))
	s.gateways[0].tamper = dropPackets
	conn := findConnection(t, s, s.clients[0], 2).socket
	require.NoError(t, conn.Queue(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: &wire.Hints{}}}))
	conn.Flush()
	require.NoError(t, s.RunFor(200*time.Millisecond))
	s.gateways[0].tamper = nil
	measureRequests(t, s, time.Second)
	require.EqualValues(t, 1, s.clients[0].router.GetStatistics().FailoverCount)
}

// buildImpostor ends the handshakes with a stolen channel key of member. It sends echoes and pongs, and cannot bind.
func buildImpostor(s *Simulation, member int) tamperFunc {
	handshakes, streams := map[uint64]*handshakeEnd{}, map[uint64]*channel.Stream{}
	return restrictToMembers(1<<member, func(c *hostConnection, packet channel.Packet, to direction) bool {
		address := packet.Address
		switch stream := streams[address]; {
		case to == toHost:
		case packet.Kind == channel.HandshakePacket && handshakes[address] == nil:
			handshakes[address] = &handshakeEnd{
				simulation: s, member: member, run: func(task func()) { task() },
				send: func(token []byte) {
					c.injectPacket(0, channel.Packet{Kind: channel.HandshakePacket, Address: address, Body: token}, toHost)
				},
				finish: func(flight *handshakeFlight) { streams[address] = flight.exporter.NewStream(channel.ReplicaEnd) },
			}
			fallthrough
		case packet.Kind == channel.HandshakePacket:
			handshakes[address].Deliver(packet.Body)
		case packet.Kind == channel.RecordPacket && stream != nil:
			_, _ = stream.HandleRecord(packet.Body) // The host is correct.
			for message := []byte{}; message != nil; {
				message, _ = stream.TakeMessage(wire.MaxClientMessageBytes)
			}
			stream.QueueMessage(wire.Encode(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}), 0)
			stream.SendFragments(c.packetSocket, address)
			c.Flush()
		}
		return false
	})
}

func TestChannelToAnImpostorWithAStolenChannelKeyIsReplaced(t *testing.T) {
	t.Parallel()
	s := startLinkedCluster(t, buildGatewayOptions())
	corruptGateways(s, func(s *Simulation) tamperFunc { return buildImpostor(s, 2) })
	s.Kill(5)
	s.Kill(6)
	write := s.Put(0)
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return write.IsDone }))
	require.EqualValues(t, 5+2, s.clients[0].host.GetStatistics().HandshakeCount, "one with each member and each impostor")
}

func TestGatewaysCannotFailACall(t *testing.T) {
	t.Parallel()
	for _, lie := range gatewayLies {
		t.Run(lie.name, func(t *testing.T) {
			t.Parallel()
			s := startGatewayCluster(t, buildGatewayOptions(0, 3))
			corruptGateways(s, lie.build)
			s.addClient()
			for _, sender := range s.clients { // One has its channel, and one needs a handshake.
				duration, err := runPing(t, s, sender, 4)
				require.NoError(t, err, sender.name)
				require.Less(t, duration, 5*time.Second, sender.name)
			}
		})
	}
}

func TestCallToAStoppedMemberFailsQuickly(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.Kill(4)
	s.addClient()
	for _, sender := range s.clients {
		duration, err := runPing(t, s, sender, 4)
		require.Error(t, err)
		require.Less(t, duration, 300*time.Millisecond)
	}
}

func TestReplayedRecordsReachTheFrontEndOnce(t *testing.T) {
	t.Parallel()
	s := startLinkedCluster(t, buildGatewayOptions())
	var replays []func()
	s.gateways[0].tamper = func(c *hostConnection, packet channel.Packet, to direction) bool {
		if packet.Kind == channel.RecordPacket {
			replays = append(replays, func() { c.injectPacket(0, packet, to) }, func() { c.injectPacket(0, packet, toHost-to) })
		}
		return true
	}
	requireSavedPut(t, s, 0)
	measureRequests(t, s, time.Second)
	require.NoError(t, s.RunFor(time.Second))
	for member := range 7 {
		findConnection(t, s, s.clients[0], member).socket.handleMessage = func([]byte) { t.Errorf("member=%d took a replayed message", member) }
	}
	for _, replay := range replays { // The openings of sessions, the reads and the writes, and their reflections.
		replay()
	}
	require.NoError(t, s.RunFor(time.Second))
	require.Positive(t, min(s.channelCounters.ForgedRecordCount.Load(), s.clients[0].router.GetStatistics().ForgedRecordCount))
	require.True(t, s.clients[0].host.IsQuorumConnected())
}

func TestOneGatewayReportingUnknownChannelsClosesNone(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].tamper = closeRoutes
	require.Zero(t, measureRequests(t, s, 2*time.Second).recoveryTime)
	require.EqualValues(t, 7, s.channelCounters.AttachmentCount.Load())
	require.EqualValues(t, 7, s.clients[0].host.GetStatistics().HandshakeCount)
}

func TestBindingsAndEpochsThatAGatewayDroppedArriveAfterFailover(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].tamper = func(_ *hostConnection, _ channel.Packet, to direction) bool { return to == toReplica }
	rotateKeys(t, s, 0, 1, 2, 3, 4, 5, 6)
	require.Less(t, measureRequests(t, s, 2*time.Second).recoveryTime, time.Second)
	require.Zero(t, s.countRejectedReplies())
	require.EqualValues(t, 7, s.clients[0].host.GetStatistics().HandshakeCount)
}

func TestReplayedAttachmentDoesNotMoveTheChannelBack(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	var replays []func()
	s.gateways[1].tamper = func(c *hostConnection, packet channel.Packet, to direction) bool {
		if to == toReplica && channel.PeekFlags(packet.Body)&channel.FlagAttach != 0 {
			replays = append(replays, func() { c.injectPacket(0, packet, to) })
		}
		return false
	}
	s.killGateway(s.gateways[0])
	measureRequests(t, s, 2*time.Second)
	require.GreaterOrEqual(t, len(replays), 7)
	attachmentCount := s.channelCounters.AttachmentCount.Load()
	for _, replay := range replays {
		replay()
	}
	require.Zero(t, measureRequests(t, s, time.Second).recoveryTime)
	require.Equal(t, attachmentCount, s.channelCounters.AttachmentCount.Load())
}

func TestGatewaysThatDropOnlyARevocationCannotStopIt(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions(0, 1))
	revoked := s.companies[0].IssueFor(pki.RoleWorkload, "revoked", s.GetTime(), pkitest.LongLifetime).Identity
	corruptGateways(s, func(*Simulation) tamperFunc {
		return func(_ *hostConnection, packet channel.Packet, _ direction) bool {
			return !bytes.Contains(packet.Body, revoked.Fingerprints[0][:])
		}
	})
	revocation := s.revokeCertificate(s.companies[0], revoked)
	require.NoError(t, s.RunUntil(2*time.Second, func() bool { return revocation.IsDone }))
	require.Equal(t, wire.Code_CODE_OK, revocation.Result.GetCode())
	require.Positive(t, s.statistics.GatewayLieCount)
}

// startClusterNearRateQuota returns a cluster whose client reads at 80% of its company's quota.
func startClusterNearRateQuota(t *testing.T) *Simulation {
	t.Helper()
	s := startGatewayCluster(t, buildGatewayOptions(0, 1))
	quota := &wire.SetQuota{Company: s.companies[0].Name, Quota: &wire.Quota{MaxRequestsPerSecond: 50}}
	s.approveChange(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: quota}})
	s.scheduleEvery(time.Second/40, func() { s.Get(0) })
	require.NoError(t, s.RunFor(5*time.Second))
	return s
}

func TestDuplicatesAndForgeriesDoNotSpendTheHostsRateQuota(t *testing.T) {
	t.Parallel()
	s := startClusterNearRateQuota(t)
	forge := buildForgery(s)
	s.gateways[0].tamper = func(c *hostConnection, packet channel.Packet, to direction) bool {
		c.injectPacket(time.Millisecond, packet, to)
		packet.Body = bytes.Clone(packet.Body)
		forge(c, packet, to)
		return true
	}
	require.NoError(t, s.RunFor(5*time.Second))
	s.scheduleEvery(time.Second/40, func() { s.Get(0) })
	require.ErrorContains(t, s.RunFor(5*time.Second), clientcore.ErrRateLimited.Error(), "as many authentic reads exceed the quota")
}

func TestGatewaysThatDelayReadsCannotExhaustTheRateQuota(t *testing.T) {
	t.Parallel()
	s := startClusterNearRateQuota(t)
	corruptGateways(s, func(*Simulation) tamperFunc { return dropPackets })
	require.NoError(t, s.RunFor(5*time.Second))

	s.addClient() // The handshakes of a new host are delayed for longer than the bucket's second.
	s.clients[0] = s.clients[1]
	require.NoError(t, s.RunFor(10*time.Second))
}

func passOnlyProbes(_ *hostConnection, packet channel.Packet, _ direction) bool {
	return !isStreamRecord(packet)
}

// The quorum needs one member whose handshakes every gateway has refused, as for a replica that is starting.
func TestChannelWithOnlyPenalizedGatewaysLeavesTwoThatPassOnlyProbes(t *testing.T) {
	t.Parallel()
	const member = 4
	s := startGatewayCluster(t, buildGatewayOptions())
	setTamper := func(targets []*gatewayMachine, tamper tamperFunc) {
		for _, target := range targets {
			target.tamper = tamper
		}
	}
	s.Kill(5)
	s.Kill(6)
	setTamper(s.listGateways(), restrictToMembers(1<<member, closeRoutes))
	read := s.Get(0)
	require.NoError(t, s.RunFor(3*time.Second))
	require.Nil(t, read.Result)
	setTamper(s.gateways, nil)
	require.NoError(t, s.RunUntil(5*time.Second, func() bool { return read.Result != nil }))

	const detour = 5 * time.Millisecond // The probes through the Byzantine gateways are the fastest.
	setTamper(s.listGateways(), buildDelay(detour, detour))
	setTamper(s.gateways, restrictToMembers(1<<member, passOnlyProbes))
	failoverCount := s.clients[0].router.GetStatistics().FailoverCount
	require.Less(t, measureRequests(t, s, 50*time.Millisecond).longestRead, 3*time.Second)
	require.Equal(t, uint64(2), s.clients[0].router.GetStatistics().FailoverCount-failoverCount)
}
