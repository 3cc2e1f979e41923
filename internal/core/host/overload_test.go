package host_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// refuseRequests has every gateway refuse a share of the requests, as late as a gateway may.
func (f *fixture) refuseRequests(share float64) {
	f.refuseSelected(func(_ sentRequest, draw float64) bool { return draw < share })
}

// refuseSelected passes isSelected a random number below 1.
func (f *fixture) refuseSelected(isSelected func(sent sentRequest, draw float64) bool) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, g := range f.gateways {
		g.fromHost = func(kind exchange.Kind, payload []byte) bool {
			if kind != exchange.KindRequest || !isSelected(decodeRequest(payload), random.Float64()) {
				return true
			}
			end := &wire.RequestEnd{Number: decodeRequest(payload).content.Number, Reason: wire.EndReason_END_REASON_OVERLOADED}
			f.schedule(time.Duration(20+random.IntN(100))*ms, func() { g.sendItem(exchange.KindRequestEnd, end) })
			return false
		}
	}
}

func TestF2OverloadCausesFewMessagesAndEndsWithItsCause(t *testing.T) {
	for _, roundTrips := range [][memberCount]time.Duration{localRoundTrips, siteRoundTrips} {
		f := newFixture(t, roundTrips)
		f.reportDelay(10*ms, allMembers...)
		f.refuseRequests(2.0 / 3)
		gets := f.startGets(getInterval/3, 30*time.Second)
		require.Less(t, float64(len(f.requests)), 1.15*float64(len(gets)))
		require.Greater(t, len(gets)-countLate(gets, 150*ms), len(gets)/3)

		f.refuseRequests(0)
		f.requests = nil
		firstGets := f.startGets(getInterval, 1200*ms) // The throttle outlasts the last refusal (F6).
		require.Less(t, f.requireSuccess(f.startGets(getInterval, 3*time.Second)...), 41*ms)
		for _, get := range slices.Concat(gets, firstGets) {
			require.True(t, get.isDone)
		}
		require.Positive(t, f.countRequests(func(sent sentRequest) bool {
			return sent.content.Class == wire.RequestClass_REQUEST_CLASS_BULK || sent.IsRepetition
		}), "the backlog must not compete with new reads")
		require.Zero(t, f.countRequests(func(sent sentRequest) bool {
			readCount, _ := exchange.CountReads(sent.content.Reads)
			return readCount > 1 && !sent.IsRepetition
		}), "the backlog must not compete with new reads")
		// F6 refuses some of those that were never sent.
		require.Less(t, countRefused(gets, completionTimeout), len(gets)*45/100)
		require.LessOrEqual(t, countRefused(firstGets, completionTimeout), len(firstGets)/2)
		f.requireSuccess(slices.DeleteFunc(slices.Concat(gets, firstGets), isRefused)...)
		f.requireNoGatewayChange()
		require.EqualValues(t, 2, f.host.GetCounters().DialCount)
		knownbugtest.ExpectFailure(t, `gets after the overload`, func(t require.TestingT) {
			require.Equal(t, len(firstGets), countAnswered(firstGets, 41*ms-1), "gets after the overload within 41 ms")
		})
	}
}

func TestP4ServiceResumesSoonAfterAnyOutage(t *testing.T) {
	for name, setOutage := range map[string]func(f *fixture, isOut bool){
		"members restart": func(f *fixture, isOut bool) {
			if isOut {
				f.stopMembers(allMembers...)
			} else {
				f.startMembers(allMembers[:5]...)
			}
		},
		"members are silent": func(f *fixture, isOut bool) {
			if f.SetScript(nil, allMembers...); isOut {
				f.SetScript(replicatest.DropReplies, 0, 1, 2)
			}
		},
		"gateways are down, and one returns": func(f *fixture, isOut bool) {
			for _, g := range f.gateways {
				if g.isDown = isOut || g.index != 5; isOut && g.connection != nil {
					g.resetConnection()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const outage = 40 * time.Second
			f := newFixture(t, localRoundTrips)
			setOutage(f, true)
			operations := append(f.startGets(getInterval, outage), f.startPut(f.session, testKey, "value"))
			counters := f.host.GetCounters()
			require.Less(t, counters.RepetitionCount, uint64(12*outage/time.Second))
			require.Less(t, counters.RequestCount, uint64(2*len(operations)))
			setOutage(f, false)
			endTime := f.now
			f.requireSuccess(operations...)
			require.Less(t, f.now.Sub(endTime), 4*time.Second)
		})
	}
}

func TestF6OnlyOpenLoopExcessIsRefused(t *testing.T) {
	const timeout = 3 * time.Second
	list := buildList()
	t.Run("open loop", func(t *testing.T) {
		f := newFixture(t, siteRoundTrips)
		var reads []*operation
		for range 2000 { // The lane serves 1,600 per second.
			for range 8 {
				reads = append(reads, f.queueRead(f.session, list, timeout))
			}
			f.applyEffects()
			f.runFor(2 * ms)
		}
		f.waitForCompletion(reads...)
		promptCount, refusedCount := 0, 0
		for _, read := range reads[len(reads)/2:] {
			if read.err != nil {
				require.ErrorIs(t, read.err, hostapi.ErrOverloaded)
				require.Equal(t, timeout/3, read.latency)
				refusedCount++
			} else if read.latency < 200*ms {
				promptCount++
			}
		}
		require.Greater(t, promptCount, len(reads)/2/3)
		require.Positive(t, refusedCount)
	})
	t.Run("open loop without deadlines", func(t *testing.T) {
		f := newFixture(t, siteRoundTrips)
		var reads []*operation
		for range 100 {
			for range 150 {
				reads = append(reads, f.queueRead(f.session, list, 0))
			}
			f.applyEffects()
			f.runFor(15 * ms)
		}
		openCount := len(slices.DeleteFunc(reads, func(read *operation) bool { return read.isDone }))
		require.InDelta(t, 8192+1000, openCount, 500, "the deferred reads, and those of the last 100 ms")
	})
	t.Run("burst", func(t *testing.T) {
		f := newFixture(t, siteRoundTrips)
		var reads []*operation
		for range 2000 {
			reads = append(reads, f.queueRead(f.session, list, 600*ms))
		}
		f.applyEffects()
		f.waitForCompletion(reads...)
		require.Zero(t, countLate(reads, 600*ms), "an answer after the deadline only delays others")
		require.ErrorIs(t, reads[len(reads)-1].err, hostapi.ErrOverloaded)
	})
	t.Run("closed loop", func(t *testing.T) {
		f := newFixture(t, siteRoundTrips)
		var start func()
		start = func() {
			read := f.queueRead(f.session, list, timeout)
			read.onCompletion = func() {
				require.NoError(t, read.err)
				start()
			}
			f.applyEffects()
		}
		for range 2000 {
			start()
		}
		f.runFor(5 * time.Second)
	})
}

func TestF2GatewayCannotStopF1ByRefusingWhileTheBudgetIsSpent(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.reportDelay(10*ms, allMembers...)
	f.refuseRequests(0.5)
	f.startGets(getInterval/3, 10*time.Second)
	f.reportDelay(0, allMembers...)
	f.refuseRequests(0)
	f.gateways[0].endDecidedRequests(wire.EndReason_END_REASON_OVERLOADED)
	f.startGets(time.Second, 3*time.Second)
	require.Equal(t, 1, f.getCurrentGateway())
}

func TestF2ReadThatNeverGetsAQuorumLeavesBudgetForAFailover(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	refuse := refuseReads(wire.RefusalReason_REFUSAL_REASON_NOT_SERVING)
	f.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetList() != nil }) {
			return refuse(request, reply)
		}
		return reply
	}, allMembers...)
	f.queueRead(f.session, buildList(), 0)
	f.startGets(getInterval, time.Minute)
	require.Less(t, f.host.GetCounters().RepetitionCount, uint64(2*60))
	f.gateways[f.getCurrentGateway()].fromHost = dropAll
	require.Less(t, f.requireSuccess(f.startGets(getInterval, time.Second)...), 60*ms)
}

func TestP4CopiesOfADistantHostDoNotStarveItsFailedOperations(t *testing.T) {
	const interval = 30 * ms
	f := newFixture(t, repeatRoundTrip(150*ms))
	f.startGets(interval, 5*time.Second)
	f.gateways[0].fromHost, f.gateways[1].fromHost = dropAll, dropAll
	dropped := []*operation{f.queueRead(f.session, buildList(), 0), f.startPut(f.session, testKey, "value")}
	dropped = append(dropped, f.startGets(interval, 100*ms)...)
	f.refuseRequests(0)
	f.startGets(interval, 20*time.Second)
	require.Less(t, f.requireSuccess(dropped...), 4*time.Second)
}

func TestP4ClusterThatIsSlowerThanABatchsLifetimeStillAnswers(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.roundTrips = repeatRoundTrip(2500 * ms)
	f.requireSuccess(f.startGet(f.session))
}
