package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// queueBulkRequests has the gateway report each request that may wait as queued. It forwards that after duration, or
// refuses it at its limit.
func (g *gateway) queueBulkRequests(duration time.Duration) {
	g.fromHost = func(kind exchange.Kind, payload []byte) bool {
		if kind != exchange.KindRequest || decodeRequest(payload).MaxWaitMs == 0 {
			return true
		}
		request := decodeRequest(payload)
		number, maxWait := request.content.Number, time.Duration(request.MaxWaitMs)*ms
		for delay := 200 * ms; delay < min(duration, maxWait); delay += exchange.QueuedInterval {
			g.f.schedule(delay, func() {
				if !g.isDown {
					g.sendItem(exchange.KindRequestQueued, &wire.RequestQueued{Number: number})
				}
			})
		}
		g.f.schedule(min(duration, maxWait), func() {
			if duration > maxWait {
				g.sendItem(exchange.KindRequestEnd, &wire.RequestEnd{Number: number, Reason: wire.EndReason_END_REASON_OVERLOADED})
				return
			}
			request.MaxWaitMs = 0
			g.toCore.Send(exchange.AppendItem(nil, exchange.KindRequest, request.HostRequest))
		})
		return false
	}
}

const forever = time.Hour

func (f *fixture) startList() *operation {
	defer f.applyEffects()
	return f.queueRead(f.session, buildList(), 0)
}

func TestF5QueuedBulkReadCostsNoCopyRepetitionOrDial(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	f.gateways[0].queueBulkRequests(2500 * ms)
	expected := f.host.GetCounters()
	for range 5 {
		require.Greater(t, f.requireSuccess(f.startList()), 2500*ms)
		expected.RequestCount++
	}
	require.Equal(t, expected, f.host.GetCounters())
}

func TestF5GatewayThatStopsItsReportsIsLeftAtOnce(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].queueBulkRequests(forever)
	list := f.startList()
	f.runFor(500 * ms)
	f.gateways[0].isDown = true
	require.Less(t, f.requireSuccess(list), 2500*ms)
}

func TestF5GatewayThatStarvesBulkReadsIsLeftAlsoBesideBusyMembers(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * ms} {
		f := newFixture(t, localRoundTrips)
		f.reportDelay(delay, allMembers...)
		f.gateways[0].queueBulkRequests(forever)
		for startTime := f.now; f.getCurrentGateway() == 0; {
			require.Less(t, f.now.Sub(startTime), 11*time.Second, "F5 violated: delay=%v", delay)
			list := f.startList()
			f.startGets(getInterval, time.Second)
			f.host.Cancel(&list.read.Operation) // No caller outlasts the wait period.
		}
	}
}

func TestF5LastingOverloadCausesFewDials(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.reportDelay(10*ms, allMembers...)
	for _, g := range f.gateways {
		g.queueBulkRequests(forever)
	}
	before := f.host.GetCounters()
	list := f.startList()
	f.startGets(time.Second, 2*time.Minute)
	require.False(t, list.isDone)
	require.InDelta(t, 4, f.host.GetCounters().DialCount-before.DialCount, 2)
	require.Equal(t, before.GatewayChangeCount, f.host.GetCounters().GatewayChangeCount)
}
