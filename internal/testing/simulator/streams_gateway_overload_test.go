//go:build streams

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

func tamperWithAllGateways(s *Simulation, tamper tamperFunc) {
	for _, target := range s.listGateways() {
		target.tamper = tamper
	}
}

// Until its first reply, a host cannot tell an overload from gateways that drop every packet, so it dials f+1 others.
func TestShortOverloadLeavesNoConnectionOrHandshake(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	sender.router.dialCount = 0
	tamperWithAllGateways(s, buildDelay(450*time.Millisecond, 450*time.Millisecond))
	read := s.Get(0)
	require.NoError(t, s.RunUntil(10*time.Second, func() bool { return read.Result != nil }))
	require.LessOrEqual(t, sender.router.dialCount, 3)
	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunFor(31*time.Second))
	for _, target := range s.machines {
		require.Zero(t, target.gateway.running.core.GetStatistics().HostCount, target.name)
	}
	require.LessOrEqual(t, sender.router.dialCount, 3)
	require.Zero(t, sender.router.GetStatistics().FailoverCount)
	require.EqualValues(t, 7, getHandshakeCount(sender))
}

func TestHostWithOneGatewayKeepsItsSlowChannels(t *testing.T) {
	t.Parallel()
	options := buildGatewayOptions()
	options.Gateways.SeparateCount = 1
	s := startGatewayCluster(t, options)
	s.clients[0].hasOnlySeparateGateways = true
	tamperWithAllGateways(s, (&requestQueue{packetTime: time.Millisecond, freeTime: s.now + 10*time.Second}).queuePacket)
	read := s.Get(0)
	require.NoError(t, s.RunUntil(11*time.Second, func() bool { return read.Result != nil }))
	require.EqualValues(t, 7, getHandshakeCount(s.clients[0]))
	require.Zero(t, s.channelCounters.AttachmentCount.Load())
}

// A host cannot tell an overload from Byzantine gateways, so it must search. Its load stays bounded meanwhile.
func TestLastingOverloadCausesBoundedRepairs(t *testing.T) {
	t.Parallel()
	const measuredSeconds = 20
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	s.scheduleEvery(time.Second, func() { s.Get(0) })
	tamperWithAllGateways(s, buildDelay(2*time.Second, 2*time.Second))
	require.NoError(t, s.RunFor(10*time.Second))
	probeCount := getProbeCount(sender)
	require.NoError(t, s.RunFor(measuredSeconds*time.Second))
	require.LessOrEqual(t, getProbeCount(sender)-probeCount, uint64(4*measuredSeconds))
	require.LessOrEqual(t, sender.router.dialCount, len(s.listGateways()), "each gateway at most once")
	require.EqualValues(t, 7, getHandshakeCount(sender))
}

// requestQueue is one server for all packets from hosts to replicas. A handshake's packet costs as much as ten others.
type requestQueue struct {
	// holdsPings includes the pings that gateways answer themselves.
	holdsPings  bool
	packetCount int
	// packetTime is the service time, and freeTime when the last queued packet has been served.
	packetTime, freeTime time.Duration
}

func (q *requestQueue) queuePacket(c *hostConnection, packet channel.Packet, to direction) bool {
	if to == toHost || packet.Address == channel.PingAddress && !q.holdsPings {
		return true
	}
	now := c.simulation.now
	q.packetCount, q.freeTime = q.packetCount+1, max(q.freeTime, now)+q.packetTime
	if packet.Kind == channel.HandshakePacket {
		q.freeTime += 9 * q.packetTime
	}
	c.injectPacket(q.freeTime-now, packet, to)
	return false
}

// measureRecovery stalls a queue that four hosts use to loadPercent. It returns when the last late read ended, from the
// end of the stall. A read that is still waiting after 30 s counts as ending then.
func measureRecovery(t *testing.T, queue *requestQueue, extraHostCount, loadPercent int, stallDuration time.Duration,
) time.Duration {
	const readInterval, maxLatency = 250 * time.Millisecond, 500 * time.Millisecond
	options := buildGatewayOptions()
	options.Gateways.ExtraHostCount = extraHostCount
	s := startGatewayCluster(t, options)
	for len(s.clients) < 4 {
		s.addClient()
	}
	var lateTime time.Duration
	readCount := 0
	s.scheduleEvery(readInterval/time.Duration(len(s.clients)), func() {
		readCount++
		read := s.startRead(s.clients[readCount%len(s.clients)], buildGet(0))
		var checkRead func()
		checkRead = func() {
			if read.Result == nil {
				lateTime = s.now
				s.scheduleAfter(maxLatency, checkRead)
			}
		}
		s.scheduleAfter(maxLatency, checkRead)
	})
	require.NoError(t, s.RunFor(4*time.Second))
	tamperWithAllGateways(s, queue.queuePacket)
	require.NoError(t, s.RunFor(time.Second))
	queue.packetTime = time.Second * time.Duration(loadPercent) / time.Duration(100*queue.packetCount)
	endTime := s.now + stallDuration
	queue.freeTime = endTime
	require.NoError(t, s.RunFor(stallDuration+30*time.Second))
	t.Logf("recovery_time=%v", lateTime-endTime)
	return lateTime - endTime
}

func TestOverloadEndsAfterItsCause(t *testing.T) {
	t.Parallel()
	runForBothFleetSizes(t, func(t *testing.T, extraHostCount int) {
		require.Less(t, measureRecovery(t, &requestQueue{}, extraHostCount, 30, 10*time.Second), 10*time.Second)
	})
}

func runForBothFleetSizes(t *testing.T, test func(t *testing.T, extraHostCount int)) {
	for _, extraHostCount := range []int{0, 600} {
		t.Run(fmt.Sprint(extraHostCount), func(t *testing.T) {
			t.Parallel()
			test(t, extraHostCount)
		})
	}
}

func TestOverloadOfBusyServersEndsWithinSeconds(t *testing.T) {
	t.Parallel()
	runForBothFleetSizes(t, func(t *testing.T, extraHostCount int) {
		require.Less(t, measureRecovery(t, &requestQueue{}, extraHostCount, 60, 2*time.Second), 5*time.Second)
	})
}

func TestOverloadThatDelaysPingsEndsWithinSeconds(t *testing.T) {
	t.Parallel()
	runForBothFleetSizes(t, func(t *testing.T, extraHostCount int) {
		queue := &requestQueue{holdsPings: true}
		require.Less(t, measureRecovery(t, queue, extraHostCount, 60, 10*time.Second), 10*time.Second)
	})
}

// A replica refuses handshakes until it has its certificate.
func TestRefusedHandshakesDoNotDelayTheNextOne(t *testing.T) {
	t.Parallel()
	s := startLinkedCluster(t, buildGatewayOptions())
	tamperWithAllGateways(s, closeRoutes)
	write := s.Put(0)
	require.NoError(t, s.RunFor(5*time.Second))
	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunUntil(1500*time.Millisecond, func() bool { return write.IsDone }))
}

// Each gateway delays every packet, as when a fleet has overloaded them or the replicas.
func TestHostAddsLittleToAnOverloadOfAllGateways(t *testing.T) {
	t.Parallel()
	s := startGatewayCluster(t, buildGatewayOptions())
	sender := s.clients[0]
	tamperWithAllGateways(s, buildDelay(3*time.Second, 3*time.Second))
	for range 6 {
		s.Get(0)
		require.NoError(t, s.RunFor(6*time.Second))
	}
	probeCount := sender.router.GetStatistics().ProbeCount
	t.Logf("probe_count=%d dial_count=%d", probeCount, sender.router.dialCount)
	require.EqualValues(t, 7, sender.host.GetStatistics().HandshakeCount)
	require.Less(t, probeCount, uint64(500))

	tamperWithAllGateways(s, nil)
	require.NoError(t, s.RunFor(6*time.Second))
	require.Zero(t, measureRequests(t, s, time.Second).recoveryTime)
}
