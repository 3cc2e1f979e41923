//go:build streams

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

type call struct {
	clientcore.Call
}

func (*call) IsAbandoned() bool { return false }

// runPing returns the duration and the error of a call to one member.
func runPing(t *testing.T, s *Simulation, sender *client, member int) (time.Duration, error) {
	t.Helper()
	ping, startTime := &call{
		clientcore.Call{Member: member, Message: &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}},
	}, s.now
	ping.Owner = ping
	sender.host.StartCall(s.GetTime(), sender.sessions[0], &ping.Call)
	s.flushClient(sender)
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return ping.Reply != nil || ping.Err != nil }))
	return s.now - startTime, ping.Err
}

// countForwardedRequests returns the packets that a gateway passes to replicas during 1 s of requests.
func countForwardedRequests(t *testing.T, s *Simulation, target *gatewayMachine) uint64 {
	t.Helper()
	previousCount := target.running.core.GetStatistics().RequestPacketCount
	measureRequests(t, s, time.Second)
	return target.running.core.GetStatistics().RequestPacketCount - previousCount
}

func TestKilledGatewayMakesNoRequestLate(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	s.scheduleAfter(510*time.Millisecond, func() { s.killGateway(s.gateways[0]) })
	s.scheduleAfter(2*time.Second, func() { s.startGateway(s.gateways[0], nil) })
	require.Zero(t, measureRequests(t, s, 8*time.Second).recoveryTime)
	require.Zero(t, countForwardedRequests(t, s, s.gateways[1]), "the channels return to the preferred gateway")

	s.killGateway(s.gateways[1])
	s.startGateway(s.gateways[1], nil)
	require.Zero(t, measureRequests(t, s, 2*time.Second).recoveryTime)
	require.NoError(t, s.RunFor(authenticationTimeout))
	require.Equal(
		t,
		1,
		s.gateways[1].running.core.GetStatistics().HostCount,
		"the standby is connected and authenticated again",
	)
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
}

func TestHostKeepsServiceWhileItsCompanyIsSilent(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].running.pause()
	s.gateways[1].running.pause()
	s.Pause(0)
	require.Less(t, measureRequests(t, s, 40*time.Second).recoveryTime, 2*time.Second, "the penalties end after 30 s")

	s.addClient()
	duration, err := runPing(t, s, s.clients[1], 2)
	require.NoError(t, err)
	require.Less(t, duration, time.Second, "the timeout of a status request")
}

func TestSlowHostLinkCausesNoFailoverLoop(t *testing.T) {
	t.Parallel()
	const valueBytes = 1<<20 - 100
	for _, kilobits := range []int{500, 2000, 20_000} {
		t.Run(fmt.Sprint(kilobits), func(t *testing.T) {
			t.Parallel()
			s := startGatewayCluster(t, buildGatewayOptions())
			sender := s.clients[0]
			s.options.ValuePaddingBytes = valueBytes
			sender.uplink.bytesPerSecond, sender.downlink.bytesPerSecond = kilobits*125, kilobits*125
			write := s.Put(0)
			require.NoError(t, s.RunUntil(3*time.Minute, func() bool { return write.IsDone }))
			require.Equal(t, wire.Code_CODE_OK, write.Result.GetCode())
			read := s.Get(0)
			require.NoError(t, s.RunUntil(2*time.Minute, func() bool { return read.Result != nil }))
			t.Logf(
				"time=%v sent_bytes=%d received_bytes=%d %+v",
				s.now,
				sender.uplink.sentBytes,
				sender.downlink.sentBytes,
				sender.router.GetStatistics(),
			)
			require.Less(t, sender.uplink.sentBytes, 8*valueBytes, "seven copies")
			require.Less(t, sender.downlink.sentBytes, 4*valueBytes, "at most f+1 copies")
			require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
		})
	}
}

func TestNewHostReadsBesideSaturatedSiteLink(t *testing.T) {
	t.Parallel()
	const hostCount, writesPerHost = 20, 4
	s, _ := startHostsBehindSlowSiteLink(t, buildGatewayOptions(), hostCount)
	s.options.ValuePaddingBytes = 15_000
	for index := range hostCount * writesPerHost {
		sender := s.clients[index%hostCount]
		s.queueWrite(sender, s.buildTransaction(s.buildPut(1, nil)), nil, longDeadline)
		s.flushClient(sender)
	}
	require.NoError(t, s.RunFor(time.Second))
	s.addClient()
	read, startTime := s.startRead(s.clients[hostCount], buildGet(0)), s.now
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return read.Result != nil }))
	require.Less(t, s.now-startTime, 25*time.Second)
	knownbugtest.ExpectFailure(t, `is not less than "5s"`, func(t require.TestingT) {
		require.Less(t, s.now-startTime, 5*time.Second)
	})
}

func TestSaturatedSiteLinkCarriesFewCopies(t *testing.T) {
	t.Parallel()
	const hostCount, valueBytes = 20, 60_000
	s, uplink := startHostsBehindSlowSiteLink(t, buildGatewayOptions(), hostCount)
	s.options.ValuePaddingBytes, uplink.sentBytes = valueBytes, 0
	var writes []*Write
	for range hostCount {
		writes = append(writes, s.PutFromIdleClient(0))
	}
	for _, write := range writes {
		require.NoError(t, s.RunUntil(time.Minute, func() bool { return write.IsDone }))
	}
	t.Logf("time=%v sent_bytes=%d", s.now, uplink.sentBytes)
	require.Less(t, uplink.sentBytes, 7*hostCount*valueBytes*5/4)
}

func countAttachmentsBesideEquallySlowGateways(t *testing.T, seed uint64) uint64 {
	options := buildGatewayOptions()
	options.Seed = seed
	s := startGatewayCluster(t, options)
	for _, slow := range s.listGateways() {
		slow.tamper = buildDelay(50*time.Millisecond, 400*time.Millisecond)
	}
	measureRequests(t, s, 30*time.Second)
	require.LessOrEqual(t, s.channelCounters.AttachmentCount.Load(), uint64(7*30/5), "one per channel and 5 s")
	require.LessOrEqual(t, s.clients[0].router.dialCount, 2+7)
	return s.channelCounters.AttachmentCount.Load()
}

func TestEquallySlowGatewaysCauseFewFailovers(t *testing.T) {
	t.Parallel()
	countAttachmentsBesideEquallySlowGateways(t, 0)
}

// The limit must hold for every seed.
func TestEquallySlowGatewaysMoveEachChannelAtMostTwice(t *testing.T) {
	t.Parallel()
	const maxAttachmentCount = uint64(2 * 7)
	var attachmentCount uint64
	for seed := uint64(1); seed <= 20 && attachmentCount <= maxAttachmentCount; seed++ {
		attachmentCount = countAttachmentsBesideEquallySlowGateways(t, seed)
	}
	require.LessOrEqual(t, attachmentCount, maxAttachmentCount)
}

// TestFailedPrimaryStallsWritesBriefly meets this limit with a separate gateway.
func TestPausedPrimaryStallsHostsOfItsEmbeddedGatewayBriefly(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions()
	options.Gateways.SeparateCount = 0
	s := startClusterWithOptions(t, options)
	s.scheduleAfter(50*time.Millisecond, func() { s.Pause(0) })
	longest := measureLongestWrite(t, s, 300*time.Millisecond)
	require.Less(t, longest, 500*time.Millisecond)
	knownbugtest.ExpectFailure(t, `is not less than "150ms"`, func(t require.TestingT) {
		require.Less(t, longest, 150*time.Millisecond)
	})
}
