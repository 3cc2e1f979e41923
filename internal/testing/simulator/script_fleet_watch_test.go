package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const idleWatchesPerHost = 30

// watchCounters are totals since the start of a fleet. readCount is that of one replica.
type watchCounters struct{ dialCount, repetitionCount, refusedCount, readCount uint64 }

func (f *fleet) getWatchCounters() (total watchCounters) {
	for _, member := range f.members {
		counters := member.exchange.GetCounters()
		total.dialCount += counters.DialCount
		total.repetitionCount += counters.RepetitionCount
	}
	for _, target := range f.listGateways() {
		total.refusedCount += target.running.exchange.GetStatistics().RefusedCount
	}
	total.readCount = f.companies[0].machine.process.exchange.counters.ReadCount.Load()
	return total
}

// startIdleWatches has the hosts watch keys of their own that nobody writes. It returns whether all have a result.
func startIdleWatches(hosts ...*fleetHost) (haveStarted func() bool) {
	startedKeys := map[string]bool{}
	for _, member := range hosts {
		for index := range idleWatchesPerHost {
			key := fmt.Sprint(member.tenant.namespace, "/", member.name, "/idle", index)
			member.watches.watchValue(key, func(*wire.KeyValue) { startedKeys[key] = true })
		}
	}
	return func() bool { return len(startedKeys) == len(hosts)*idleWatchesPerHost }
}

func TestFleetStartsAndRepairsItsWatches(t *testing.T) {
	t.Parallel()
	f := startFleetOfSize(t, fleetSize{hostCount: 140, getRate: 700, capacity: 2100})
	_ = t.Run("start", f.testWatchStart) && t.Run("repair", f.testWatchRepair)
}

// The first reads would take 3 s of all that the gets leave of the replicas' time.
func (f *fleet) testWatchStart(t *testing.T) {
	start, before := f.getCounters(), f.getWatchCounters()
	require.NoError(t, f.RunUntil(20*time.Second, startIdleWatches(f.members...)))
	phase, after := fleetPhase{fleet: f, start: start, end: f.getCounters()}, f.getWatchCounters()
	require.NoError(t, f.RunFor(writeLimit))
	t.Logf("duration=%v get_count=%d %v before=%+v after=%+v",
		phase.end.time-start.time, len(phase.listGets()), phase, before, after)
	require.Greater(t, phase.getOnTimeShare(), 0.99, "F3 violated")
	require.Equal(t, before.refusedCount, after.refusedCount, "F5 violated: a gateway has refused")
	require.Equal(t, before.dialCount, after.dialCount, "F5 violated: a host has dialed")
	require.Equal(t, start.handshakeCount, phase.end.handshakeCount, "F5 violated")
	// Samples and the copies of late gets remain.
	require.Less(t, int(after.repetitionCount-before.repetitionCount), len(phase.listGets())/50, "F5 violated")
	minReadCount := len(phase.listGets()) + len(f.members)*idleWatchesPerHost
	require.Less(t, float64(after.readCount-before.readCount), 1.15*float64(minReadCount), "H2 or H3 violated")
}

func (f *fleet) testWatchRepair(t *testing.T) {
	const member = 2
	f.getRate /= 10
	countTopics := func() int { return f.companies[member].machine.process.watches.CountTopics() }
	require.NoError(t, f.RunFor(time.Second))
	topicCount, before := countTopics(), f.getWatchCounters()
	f.Kill(member)
	require.NoError(t, f.RunFor(time.Second))
	f.Start(member)
	require.NoError(t, f.RunFor(3*time.Second))
	require.Less(t, countTopics(), topicCount/4, "F4 violated: no pace")
	require.NoError(t, f.RunUntil(27*time.Second, func() bool { return countTopics() == topicCount }), "F4 violated")
	require.Equal(t, before.dialCount, f.getWatchCounters().dialCount, "F4 violated: a host has dialed")
}

// queueForever reports each request that may wait as queued, for as long as it may, and forwards all others.
func queueForever(c *exchangeConnection, original item, _ direction) bool {
	request := decodeItem[wire.HostRequest](original, exchange.KindRequest)
	for delay := time.Duration(0); delay < time.Duration(request.GetMaxWaitMs())*time.Millisecond; delay += time.Second {
		report := &wire.RequestQueued{Number: decodeContent(original).Number}
		c.injectItem(delay, buildItem(exchange.KindRequestQueued, report), toHost)
	}
	return request.GetMaxWaitMs() == 0
}

func TestF5HostLeavesAGatewayThatStarvesOnlyItsFirstReads(t *testing.T) {
	t.Parallel()
	f := startFleetOfSize(t, fleetSize{hostCount: 7, getRate: 10, capacity: 100_000})
	victim := f.members[0]
	starving, before := victim.exchange.getCurrentGateway(), victim.exchange.GetCounters()
	starving.tamperItem = queueForever
	haveStarted := startIdleWatches(victim)
	require.NoError(t, f.RunFor(19*time.Second))
	require.Equal(t, before.DialCount, victim.exchange.GetCounters().DialCount)
	require.Same(t, starving, victim.exchange.getCurrentGateway())
	require.NoError(t, f.RunUntil(22*time.Second, haveStarted), "F5 violated")
	require.NoError(t, f.RunFor(20*time.Second))
	require.NoError(t, f.RunUntil(2*time.Second, startIdleWatches(victim)), "F5 violated")
	require.NoError(t, f.RunFor(time.Second))
	require.NotSame(t, starving, victim.exchange.getCurrentGateway(), "F5 violated")
}
