package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// fleetCounters are totals since the start of a fleet.
type fleetCounters struct {
	time                                time.Duration
	getCount, putCount, onTimeReadCount int
	// operationCount covers the reads, writes and watch checks of the hosts, and messageCount their requests, dials and
	// handshakes.
	operationCount, messageCount                 uint64
	handshakeCount, gatewayChangeCount, rowCount uint64
}

func (f *fleet) getCounters() fleetCounters {
	total := fleetCounters{time: f.now, getCount: len(f.gets), putCount: len(f.puts), onTimeReadCount: f.onTimeReadCount}
	for _, member := range f.members {
		counters, statistics := member.exchange.GetCounters(), member.exchange.GetStatistics()
		total.operationCount += statistics.ReadCount + statistics.WriteCount + member.watches.checkCount
		total.messageCount += counters.RequestCount + counters.DialCount + statistics.HandshakeCount
		total.handshakeCount += statistics.HandshakeCount
		total.gatewayChangeCount += counters.GatewayChangeCount
	}
	for _, target := range f.listGateways() {
		if target.running != nil {
			total.rowCount += target.running.exchange.GetStatistics().RowCount
		}
	}
	return total
}

// fleetPhase is an interval of a fleet's run. Its requests have their outcomes writeLimit after its end.
type fleetPhase struct {
	fleet      *fleet
	start, end fleetCounters
}

func (f *fleet) runPhase(t *testing.T, duration time.Duration) fleetPhase {
	t.Helper()
	start := f.getCounters()
	require.NoError(t, f.RunFor(duration))
	return fleetPhase{fleet: f, start: start, end: f.getCounters()}
}

func (p fleetPhase) listGets() []*timedRequest { return p.fleet.gets[p.start.getCount:p.end.getCount] }

func (p fleetPhase) listPuts() []*timedRequest { return p.fleet.puts[p.start.putCount:p.end.putCount] }

func getOnTimeShare(requests []*timedRequest, limit time.Duration) float64 {
	onTime := slices.DeleteFunc(slices.Clone(requests), func(r *timedRequest) bool { return !r.isOnTime(limit) })
	return float64(len(onTime)) / float64(len(requests))
}

func (p fleetPhase) getOnTimeShare() float64 { return getOnTimeShare(p.listGets(), readLimit) }

func (p fleetPhase) countOnTimeGets() float64 { return p.getOnTimeShare() * float64(len(p.listGets())) }

// getOnTimeRate is in reads per second, like fleetCapacity.
func (p fleetPhase) getOnTimeRate() float64 {
	return float64(p.end.onTimeReadCount-p.start.onTimeReadCount) / (p.end.time - p.start.time).Seconds()
}

func (p fleetPhase) getMessagesPerOperation() float64 {
	return float64(p.end.messageCount-p.start.messageCount) / float64(p.end.operationCount-p.start.operationCount)
}

func (p fleetPhase) getRowsPerOnTimeGet() float64 {
	return float64(p.end.rowCount-p.start.rowCount) / p.countOnTimeGets()
}

func (p fleetPhase) String() string {
	return fmt.Sprintf("on_time_share=%.4f on_time_rate=%.0f on_time_put_share=%.2f messages_per_operation=%.3f "+
		"rows_per_on_time_get=%.2f gateway_change_count=%d",
		p.getOnTimeShare(), p.getOnTimeRate(), getOnTimeShare(p.listPuts(), writeLimit), p.getMessagesPerOperation(),
		p.getRowsPerOnTimeGet(), p.end.gatewayChangeCount-p.start.gatewayChangeCount)
}

// The subtests share one fleet, because the first handshakes of its hosts take a quarter of the time.
func TestFleetKeepsItsServiceLevel(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	normal := f.runPhase(t, 2*time.Second)
	require.NoError(t, f.RunFor(writeLimit))
	t.Logf("normal: %v", normal)
	require.Greater(t, normal.getOnTimeShare(), 0.999)
	_ = t.Run("restart", f.testRestart) &&
		t.Run("overload", func(t *testing.T) { f.testOverload(t, normal) }) &&
		t.Run("killed_gateway", f.testKilledGateway) &&
		t.Run("pause", f.testPause)
	require.Greater(t, f.fetchCount, 2*fleetHostCount)
	require.Greater(t, f.checkedRevocationCount, 10)
}

// Without a preceding overload, no host is exempt.
func TestF1KilledGatewayDelaysNoLaterRequest(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.killGateway(f.members[0].exchange.getCurrentGateway())
	failover := f.runPhase(t, 2*time.Second)
	require.NoError(t, f.RunFor(writeLimit))
	require.Greater(t, failover.end.gatewayChangeCount, failover.start.gatewayChangeCount)
	require.EqualValues(t, 1, failover.getOnTimeShare(), "F1 violated: a get that started after the kill was late")
	require.EqualValues(t, 1, getOnTimeShare(failover.listPuts(), writeLimit))
}

func (f *fleet) testRestart(t *testing.T) {
	const member = 2
	before := f.getCounters()
	f.Kill(member)
	require.NoError(t, f.RunFor(time.Second))
	f.Start(member)
	first, rest := f.runPhase(t, 3*time.Second), f.runPhase(t, 27*time.Second)
	require.NoError(t, f.RunFor(writeLimit))
	t.Logf("repair: %v", rest)
	require.Less(t, first.end.handshakeCount-before.handshakeCount, uint64(fleetHostCount/5), "F4 violated: no pace")
	require.EqualValues(t, fleetHostCount, rest.end.handshakeCount-before.handshakeCount, "F4 violated")
	require.Equal(t, before.gatewayChangeCount, f.getCounters().gatewayChangeCount, "F4 violated: a host has moved")
	require.Greater(t, rest.getOnTimeShare(), 0.99)
}

func (f *fleet) testOverload(t *testing.T, normal fleetPhase) {
	f.getRate = 3 * fleetCapacity
	// In the first 2 s, the gateways' windows shrink and the hosts spend the budgets that they had saved.
	onset, lasting := f.runPhase(t, 2*time.Second), f.runPhase(t, 5*time.Second)
	f.getRate = fleetNormalRate
	t.Logf("onset: %v", onset)
	knownbugtest.ExpectFailure(t, `is not greater than or equal to "2700"`, func(t require.TestingT) {
		require.GreaterOrEqual(t, onset.getOnTimeRate(), 0.9*fleetCapacity)
	})
	require.Greater(t, onset.getOnTimeRate(), float64(fleetNormalRate), "F3 violated: the onset has cut the goodput")
	f.requireRecovery(t)
	t.Logf("lasting: %v", lasting)
	require.GreaterOrEqual(t, lasting.getOnTimeRate(), 0.9*fleetCapacity, "F3 violated")
	require.GreaterOrEqual(t, getOnTimeShare(lasting.listPuts(), writeLimit), 0.9, "F3 violated: reads delay writes")
	require.LessOrEqual(t, lasting.getMessagesPerOperation(), 1.15*normal.getMessagesPerOperation(), "F2 violated")
	require.LessOrEqual(t, lasting.getRowsPerOnTimeGet(), 1.15*normal.getRowsPerOnTimeGet(), "F3 violated")
	require.Equal(t, onset.start.gatewayChangeCount, f.getCounters().gatewayChangeCount, "F1 violated: a host has moved")
}

// requireRecovery requires that 99% of the gets are on time in each second from 2 s on, until the backlog has had its
// timeout. By then every watch must have its key's version.
func (f *fleet) requireRecovery(t *testing.T) {
	savedVersions := map[*tenant][fleetKeyCount]uint64{}
	for _, owner := range f.tenants {
		savedVersions[owner] = owner.savedVersions
	}
	require.NoError(t, f.RunFor(2*time.Second))
	var phases []fleetPhase
	for range fleetTimeout/time.Second - 1 {
		phases = append(phases, f.runPhase(t, time.Second))
	}
	require.NoError(t, f.RunFor(writeLimit))
	t.Logf("recovery: %v", fleetPhase{fleet: f, start: phases[0].start, end: phases[len(phases)-1].end})
	for index, phase := range phases {
		require.GreaterOrEqual(t, phase.getOnTimeShare(), 0.99, "F3 violated: %d s after the end: %v", 2+index, phase)
	}
	for _, member := range f.members {
		for key, version := range member.watchedVersions {
			require.GreaterOrEqual(t, version, savedVersions[member.tenant][key], "R6 violated: %s key=%d", member.name, key)
		}
	}
}

func (f *fleet) testKilledGateway(t *testing.T) {
	target := f.gateways[0]
	countOtherChanges := func() (changeCount uint64) {
		for _, member := range f.members {
			if member.tenant.machine != target.replica {
				changeCount += member.exchange.GetCounters().GatewayChangeCount
			}
		}
		return changeCount
	}
	otherChangeCount := countOtherChanges()
	f.killGateway(target)
	failover := f.runPhase(t, 2*time.Second)
	f.startGateway(target, nil)
	require.NoError(t, f.RunFor(writeLimit))
	t.Logf("failover: %v", failover)
	require.EqualValues(t, 1, failover.getOnTimeShare(), "F1 violated: a get that started after the kill was late")
	require.EqualValues(t, 1, getOnTimeShare(failover.listPuts(), writeLimit))
	require.Equal(t, otherChangeCount, countOtherChanges(), "F1 violated: a host of another company has moved")
	require.Equal(t, failover.start.handshakeCount, failover.end.handshakeCount, "Q1 violated: the failover cost state")
}

func (f *fleet) testPause(t *testing.T) {
	resumptions := []func(){f.Pause(1), f.Pause(3), f.Pause(5)}
	outage := f.runPhase(t, 10*time.Second)
	for _, resume := range resumptions {
		resume()
	}
	t.Logf("outage: messages_per_operation=%.2f", outage.getMessagesPerOperation())
	f.requireRecovery(t)
}
