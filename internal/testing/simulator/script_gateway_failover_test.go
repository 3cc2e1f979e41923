package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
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

func TestPausedGatewayCostsOneTimeout(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.gateways[0].running.pause()
	require.Less(t, measureRequests(t, s, 3*time.Second).recoveryTime, 600*time.Millisecond)
	require.EqualValues(t, 7, getHandshakeCount(s.clients[0]))
}

func TestHostWithoutSeparateGatewaysSurvivesItsReplica(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*Simulation, int){(*Simulation).Kill, (*Simulation).Crash} {
		options := buildGatewayOptions()
		options.Gateways.SeparateCount = 0
		s := startGatewayCluster(t, options)
		require.EqualValues(t, embeddedGatewayDialCount, getDialCount(s.clients[0]))
		fail(s, 0)
		require.Less(t, measureRequests(t, s, 4*time.Second).recoveryTime, 2*time.Second)
	}
}

func TestLostSiteCausesNoFailover(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	s.Crash(4)
	s.Crash(5)
	require.Zero(t, measureRequests(t, s, 8*time.Second).recoveryTime)
	require.Zero(t, getMoveCount(s))
	require.EqualValues(t, 2, getDialCount(s.clients[0]))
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
		sender.timerCount = 0
		initialDialCount := getDialCount(sender)
		read := s.Get(0)
		require.NoError(t, s.RunFor(outageSeconds*time.Second))
		dialCount := int(getDialCount(sender) - initialDialCount)
		t.Logf("dial_count=%d timer_count=%d", dialCount, sender.timerCount)
		require.Less(t, dialCount, 3*outageSeconds, "one dial per stopped member and second")
		require.Less(t, sender.timerCount, 50*outageSeconds)
		require.Zero(t, getMoveCount(s))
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

func TestPausesOfHostAndReplicasCauseFewFailovers(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	s.scheduleEvery(1230*time.Millisecond, func() { s.scheduleAfter(s.random.drawDuration(0, time.Second), s.pauseClient(sender)) })
	measureRequests(t, s, 10*time.Second)
	require.Zero(t, getFailoverCount(sender))
	for member := range 7 {
		s.scheduleEvery(time.Duration(900+50*member)*time.Millisecond, func() {
			s.scheduleAfter(s.random.drawDuration(0, 700*time.Millisecond), s.Pause(member))
		})
	}
	measureRequests(t, s, 20*time.Second)
	require.Less(t, getFailoverCount(sender), uint64(7), "few of the 130 pauses fall between a probe and an echo")
	require.EqualValues(t, 7, getHandshakeCount(sender))
	checkDialCount := func(t require.TestingT) {
		require.LessOrEqual(t, getDialCount(sender), uint64(2+3), "the separate gateways and f+1 embedded ones, once each")
	}
	// The host takes all embedded gateways as its standby in turn (F1).
	knownbugtest.ExpectFailure(t, `^"[67]" is not less than or equal to "5"`, checkDialCount)
}

func TestOnlyGatewayThatLosesPacketDelaysReadBriefly(t *testing.T) {
	t.Parallel()
	options := buildGatewayOptions()
	options.Gateways.SeparateCount = 1
	s := startGatewayCluster(t, options)
	s.clients[0].hasOnlySeparateGateways = true
	dropAtGateways(s.listGateways()...)
	read := s.Get(0)
	require.NoError(t, s.RunFor(300*time.Millisecond))
	repairGateways(s.listGateways()...)
	require.NoError(t, s.RunUntil(4*time.Second, func() bool { return read.Result != nil }))
}

// dropConnectionState makes the host's current connections deliver nothing in either direction. New ones work.
func dropConnectionState(sender *client) {
	for _, conn := range sender.gatewaySockets {
		conn.alterMessage = func([]byte) [][]byte { return nil }
		conn.peer.alterMessage = conn.alterMessage
	}
}

func TestHostOutlastsLostRouteWithRequestsInFlight(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	measureRequests(t, s, 2*time.Second)
	dropConnectionState(sender)
	sender.hasNoRoute = true
	write := s.startWrite(sender, s.buildTransaction(s.buildPut(0, nil)), nil, 55*time.Second)
	require.NoError(t, s.RunFor(12*time.Second))
	sender.hasNoRoute = false
	require.NoError(t, s.RunUntil(10*time.Second, func() bool { return write.IsDone }))
	require.NotNil(t, write.recordedResult)
}
