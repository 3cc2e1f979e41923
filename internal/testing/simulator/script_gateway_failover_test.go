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

// A request is on time within the deadlines of the consortium workload.
const (
	readLimit  = 150 * time.Millisecond
	writeLimit = 300 * time.Millisecond
)

func buildGatewayOptions(liars ...int) Options {
	options := DefaultOptions(7)
	options.Gateways, options.Sites = GatewayOptions{SeparateCount: 2}, BuildConsortiumSites(0)
	options.ClientCount, options.Liars, options.NetworkLatency, options.MaxClockSkew = 1, liars, 200*time.Microsecond, 30*time.Second
	return options
}

// startLinkedCluster returns a cluster whose gateways have their links, and whose client has not connected.
func startLinkedCluster(t *testing.T, options Options) *Simulation {
	t.Helper()
	s := New(options)
	require.NoError(t, s.RunFor(500*time.Millisecond))
	return s
}

// startGatewayCluster returns a cluster whose one client has sampled its standby.
func startGatewayCluster(t *testing.T, options Options) *Simulation {
	t.Helper()
	s := startLinkedCluster(t, options)
	requireSavedPut(t, s, 0)
	measureRequests(t, s, 3*time.Second)
	return s
}

// requestLatencies describes the requests of measureRequests.
type requestLatencies struct {
	longestRead, longestWrite time.Duration
	// recoveryTime is when the last late request ended, from the start of the measurement.
	recoveryTime time.Duration
}

// measureRequests starts a read per 50 ms and a write of another key per 250 ms, and waits for all of them.
func measureRequests(t *testing.T, s *Simulation, duration time.Duration) (measured requestLatencies) {
	t.Helper()
	firstTime, activeCount := s.now, 0
	track := func(longest *time.Duration, limit time.Duration) func() {
		startTime := s.now
		activeCount++
		return func() {
			activeCount--
			if *longest = max(*longest, s.now-startTime); s.now-startTime > limit {
				measured.recoveryTime = s.now - firstTime
			}
		}
	}
	for index := 0; s.now < firstTime+duration; index++ {
		if s.Get(0).onDone = track(&measured.longestRead, readLimit); index%5 == 0 {
			s.Put(1).onDone = track(&measured.longestWrite, writeLimit)
		}
		require.NoError(t, s.RunFor(50*time.Millisecond))
	}
	require.NoError(t, s.RunUntil(time.Minute, func() bool { return activeCount == 0 }))
	t.Logf("longest_read=%v longest_write=%v recovery_time=%v", measured.longestRead, measured.longestWrite, measured.recoveryTime)
	return measured
}

type call struct {
	clientcore.Call
}

func (*call) IsAbandoned() bool { return false }

// runPing returns the duration and the error of a call to one member.
func runPing(t *testing.T, s *Simulation, sender *client, member int) (time.Duration, error) {
	t.Helper()
	ping, startTime := &call{clientcore.Call{Member: member, Message: &wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}}}}, s.now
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
	require.Equal(t, 1, s.gateways[1].running.core.GetStatistics().HostCount, "the standby is connected and authenticated again")
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
}

func TestPausedGatewayCostsOneTimeout(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].running.pause()
	require.Less(t, measureRequests(t, s, 3*time.Second).recoveryTime, 600*time.Millisecond)
	require.EqualValues(t, 7, s.clients[0].host.GetStatistics().HandshakeCount)
}

func TestHostWithoutSeparateGatewaysSurvivesItsReplica(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*Simulation, int){(*Simulation).Kill, (*Simulation).Crash} {
		options := buildGatewayOptions()
		options.Gateways.SeparateCount = 0
		s := startGatewayCluster(t, options)
		require.Equal(t, 1, s.clients[0].router.dialCount)
		fail(s, 0)
		require.Less(t, measureRequests(t, s, 4*time.Second).recoveryTime, 2*time.Second)
	}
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

func TestLostSiteCausesNoFailover(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.Crash(4)
	s.Crash(5)
	require.Zero(t, measureRequests(t, s, 8*time.Second).recoveryTime)
	require.Zero(t, s.channelCounters.AttachmentCount.Load())
	require.Equal(t, 2, s.clients[0].router.dialCount)
}

func TestReplicaRestartsWhileOneGatewayIsSilent(t *testing.T) {
	t.Parallel()
	for silent := range 2 {
		s := startGatewayCluster(t, buildGatewayOptions())
		s.gateways[silent].running.pause()
		s.Kill(3)
		s.Start(3)
		require.NoError(t, s.RunFor(time.Second))
		s.Kill(5) // The quorum now needs the restarted member.
		s.Kill(6)
		require.Less(t, measureRequests(t, s, 5*time.Second).recoveryTime, 2*time.Second, "silent=%d", silent)
	}
}

func TestThreeMembersDownAndBack(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*Simulation, int){(*Simulation).Kill, (*Simulation).Crash} {
		const outageSeconds = 20
		s := startGatewayCluster(t, buildGatewayOptions())
		sender := s.clients[0]
		for member := 4; member < 7; member++ {
			fail(s, member)
		}
		sender.timerCount, sender.router.dialCount = 0, 0
		read := s.Get(0)
		require.NoError(t, s.RunFor(outageSeconds*time.Second))
		t.Logf("dial_count=%d timer_count=%d", sender.router.dialCount, sender.timerCount)
		require.Less(t, sender.router.dialCount, 3*outageSeconds, "one dial per stopped member and second")
		require.Less(t, sender.timerCount, 50*outageSeconds)
		require.Zero(t, s.channelCounters.AttachmentCount.Load())
		for member := 4; member < 7; member++ {
			s.Start(member)
		}
		require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil }))
	}
}

func TestIdleHostHasNoTimer(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.Crash(5)
	s.Kill(6)
	s.killGateway(s.gateways[0])
	s.gateways[1].running.pause()
	measureRequests(t, s, 2*time.Second)
	require.NoError(t, s.RunFor(31*time.Second)) // Unused connections end.
	require.Zero(t, s.clients[0].timerDueTime)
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
			t.Logf("time=%v sent_bytes=%d received_bytes=%d %+v", s.now, sender.uplink.sentBytes, sender.downlink.sentBytes, sender.router.GetStatistics())
			require.Less(t, sender.uplink.sentBytes, 8*valueBytes, "seven copies")
			require.Less(t, sender.downlink.sentBytes, 4*valueBytes, "at most f+1 copies")
			require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
		})
	}
}

func startHostsBehindSlowSiteLink(t *testing.T, options Options, hostCount int) (*Simulation, *shaper) {
	s := New(options)
	uplink := &shaper{bytesPerSecond: 4 * bytesPerMegabit}
	for _, shaped := range s.listGateways() {
		shaped.uplink = uplink
	}
	require.NoError(t, s.RunFor(500*time.Millisecond))
	requireSavedPut(t, s, 0)
	for len(s.clients) < hostCount {
		s.addClient()
		s.startRead(s.clients[len(s.clients)-1], buildGet(0))
	}
	require.NoError(t, s.RunFor(2*time.Second))
	return s, uplink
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

func TestPausesOfHostAndReplicasCauseFewFailovers(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	s.scheduleEvery(1230*time.Millisecond, func() { s.scheduleAfter(s.random.drawDuration(0, time.Second), s.pauseClient(sender)) })
	measureRequests(t, s, 10*time.Second)
	require.Zero(t, sender.router.GetStatistics().FailoverCount)
	for member := range 7 {
		s.scheduleEvery(time.Duration(900+50*member)*time.Millisecond, func() {
			s.scheduleAfter(s.random.drawDuration(0, 700*time.Millisecond), s.Pause(member))
		})
	}
	measureRequests(t, s, 20*time.Second)
	require.Less(t, sender.router.GetStatistics().FailoverCount, uint64(7), "few of the 130 pauses fall between a probe and an echo")
	require.LessOrEqual(t, sender.router.dialCount, 2+3, "the separate gateways and f+1 embedded ones, once each")
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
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
