package host_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// limitReadRate has the gateways admit readsPerSecond in all, repetitions only when idle, and refuse the rest.
func (f *fixture) limitReadRate(readsPerSecond int, gateways ...*gateway) {
	busyTime, readCost := time.Time{}, time.Second/time.Duration(readsPerSecond)
	for _, g := range gateways {
		g.fromHost = func(kind exchange.Kind, payload []byte) bool {
			if kind != exchange.KindRequest {
				return true
			}
			sent := decodeRequest(payload)
			readCount, _ := exchange.CountReads(sent.content.Reads)
			if backlog := busyTime.Sub(f.now); backlog < 100*ms && (!sent.IsRepetition || backlog < -500*ms) {
				if busyTime.Before(f.now) {
					busyTime = f.now
				}
				busyTime = busyTime.Add(time.Duration(readCount) * readCost)
				return true
			}
			end := &wire.RequestEnd{Number: sent.content.Number, Reason: wire.EndReason_END_REASON_OVERLOADED}
			f.schedule(30*ms, func() { g.sendItem(exchange.KindRequestEnd, end) })
			return false
		}
	}
}

func isRefused(o *operation) bool { return errors.Is(o.err, hostapi.ErrOverloaded) }

func countRefused(operations []*operation, maxLatency time.Duration) (refusedCount int) {
	for _, o := range operations {
		if isRefused(o) && o.latency <= maxLatency {
			refusedCount++
		}
	}
	return refusedCount
}

func countAnswered(operations []*operation, maxLatency time.Duration) (answeredCount int) {
	for _, o := range operations {
		if o.isDone && o.err == nil && o.latency <= maxLatency {
			answeredCount++
		}
	}
	return answeredCount
}

// newOverloadedFixture returns a host of a fleet, whose gateways have refused half of its 60 gets per second for 4 s.
func newOverloadedFixture(t *testing.T) (f *fixture, interval time.Duration) {
	f, interval = newFixture(t, localRoundTrips), time.Second/60
	f.reportDelay(10*ms, allMembers...)
	f.refuseSelected(func(sent sentRequest, draw float64) bool { return sent.IsRepetition || draw < 0.5 })
	f.startGets(interval, 4*time.Second)
	return f, interval
}

// requirePromptRefusals sends gets for 3 s and then ends the overload. It returns how many were answered promptly.
func (f *fixture) requirePromptRefusals(interval time.Duration) (answeredCount int) {
	f.requests = nil
	gets, sentCount := f.startGets(interval, 3*time.Second), 0
	for _, sent := range f.requests {
		if readCount, _ := exchange.CountReads(sent.content.Reads); !sent.IsRepetition {
			sentCount += readCount
		}
	}
	refusedCount, answeredCount := countRefused(gets, 150*ms), countAnswered(gets, 150*ms)
	require.Greater(f.t, refusedCount, len(gets)/2)
	require.LessOrEqual(f.t, sentCount+refusedCount, len(gets)+2, "a refused read was sent")

	f.refuseRequests(0)
	f.startGets(3*interval, 1200*ms)
	require.Less(f.t, f.requireSuccess(f.startGets(interval, time.Second)...), 50*ms)
	f.requireNoGatewayChange()
	return answeredCount
}

func TestF6LastingExcessIsRefusedAtOnceAndUnsent(t *testing.T) {
	t.Run("one host of many", func(t *testing.T) {
		f, interval := newOverloadedFixture(t)
		require.Positive(t, f.requirePromptRefusals(interval))
	})
	t.Run("only host", func(t *testing.T) {
		const readsPerSecond, interval = 500, time.Second / 1500
		f := newFixture(t, siteRoundTrips)
		f.reportDelay(10*ms, allMembers...)
		f.limitReadRate(readsPerSecond, f.gateways...)
		f.startGets(interval, 3*time.Second)
		require.Greater(t, f.requirePromptRefusals(interval), 3*readsPerSecond*9/10)
	})
}

func TestF6ExemptReadsAreNeverRefused(t *testing.T) {
	f, interval := newOverloadedFixture(t)
	var reads []*operation
	for range 20 {
		o := &operation{startTime: f.now}
		o.read = host.Read{Operation: host.Operation{Owner: o}, Message: wire.Read{Query: buildGet(testKey)}}
		f.host.StartRead(f.now, f.session, &o.read, true)
		reads = append(reads, o)
		f.startGets(interval, 100*ms)
	}
	f.refuseRequests(0)
	f.requireSuccess(reads...)
}

func TestF6GatewayThatFeignsAnOverloadCausesNoRefusal(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.limitReadRate(20, f.gateways[0])
	f.requireSuccess(f.startGets(time.Second/60, 5*time.Second)...)
	require.Equal(t, 1, f.getCurrentGateway())
}

func TestF6FixedNumberOfCallersIsNotRefused(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T) *fixture{
		"idle host": func(t *testing.T) *fixture { return newFixture(t, localRoundTrips) },
		"after an overload": func(t *testing.T) *fixture {
			f, _ := newOverloadedFixture(t)
			f.cancelReads()
			f.runFor(10 * time.Second)
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := prepare(t)
			f.reportDelay(10*ms, allMembers...)
			f.limitReadRate(5000, f.gateways...)
			var gets []*operation
			for range 10_000 {
				gets = append(gets, f.queueRead(f.session, buildGet(testKey), 0))
			}
			f.applyEffects()
			f.runFor(2 * time.Second)
			f.refuseRequests(0)
			f.requireSuccess(gets...)
		})
	}
}

func TestF1StandbyThatFailedInAnOverloadReturnsSoonAfterIt(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.reportDelay(10*ms, allMembers...)
	f.refuseRequests(1)
	standby := f.gateways[1].connection
	for !f.gateways[1].toCore.isClosed {
		f.startGets(getInterval, getInterval)
	}
	f.refuseRequests(0)
	f.startGets(getInterval, 4*time.Second)
	require.NotSame(t, standby, f.gateways[1].connection, "the company's second gateway was not dialed again")
}

func TestF1StandbyThatFailedAloneKeepsItsPenalty(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	standby := f.gateways[1].connection
	f.gateways[1].fromHost = dropAll
	for !f.gateways[1].toCore.isClosed {
		f.startGets(getInterval, getInterval)
	}
	f.startGets(getInterval, 8*time.Second)
	require.Same(t, standby, f.gateways[1].connection)
}

func TestF1HungGatewayDelaysAWriteLessThanItsTimeout(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.gateways[0].fromHost = dropAll
	write := f.startPut(f.newSession("unproven"), testKey, "value")
	require.Less(t, f.requireSuccess(write), 210*ms)
	f.runFor(50 * ms)
	require.Equal(t, 1, f.getCurrentGateway())
}

func TestF1WritesGetMoreTimeFromAFailedCopyUntilOneIsInTime(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	countCopiesOfPut := func(delay time.Duration) uint64 {
		for _, g := range f.gateways {
			g.extraDelay = delay
		}
		copyCount := f.host.GetCounters().CopyCount
		f.requireSuccess(f.startPut(f.session, testKey, string(make([]byte, 20<<10))))
		f.runFor(2 * time.Second)
		return f.host.GetCounters().CopyCount - copyCount
	}
	require.Positive(t, countCopiesOfPut(1800*ms))
	require.Zero(t, countCopiesOfPut(1800*ms))
	require.Zero(t, countCopiesOfPut(0))
	require.Positive(t, countCopiesOfPut(600*ms))
}

func TestF6FailedKeyChecksWaitForTheEndOfTheOverload(t *testing.T) {
	f := newFixture(t, localRoundTrips)
	f.reportDelay(10*ms, allMembers...)
	f.refuseSelected(func(sent sentRequest, draw float64) bool { return sent.IsRepetition || draw < 0.4 })
	query := &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Key: testKey}}}
	var checks []*operation
	for index := range 800 {
		if index == 400 {
			f.requests = nil
		}
		checks = append(checks, f.queueRead(f.session, query, 0))
		f.applyEffects()
		f.runFor(10 * ms)
	}
	require.Zero(t, f.countRequests(func(sent sentRequest) bool { return sent.IsRepetition && sent.gateway == 0 }))
	f.refuseRequests(0)
	f.waitForCompletion(checks...)
}

// The budget repeats a tenth of the refused batches, so the others would wait until their deadline.
func TestF6FailedReadsAreRefusedOnlyInSessionsWithAnExcess(t *testing.T) {
	const timeout, interval, lightKey = 10 * time.Second, 2 * ms, testKey + "-light"
	f := newFixture(t, localRoundTrips)
	lightSession := f.newSession("light")
	f.requireSuccess(f.startGet(lightSession))
	f.reportDelay(10*ms, allMembers...)
	f.refuseSelected(func(sent sentRequest, draw float64) bool {
		return sent.IsRepetition || draw < 0.5 || bytes.Contains(sent.content.Reads, []byte(lightKey))
	})
	light := f.queueRead(lightSession, buildGet(lightKey), time.Minute)
	f.startGets(interval, 4*time.Second)
	var gets []*operation
	for range 1000 {
		gets = append(gets, f.queueRead(f.session, buildGet(testKey), timeout))
		f.applyEffects()
		f.runFor(interval)
	}
	f.startGets(interval, time.Second)
	// The others are in the lane's one repetition, which can wait for a copy.
	require.Greater(t, countAnswered(gets, time.Second)+countRefused(gets, time.Second), len(gets)*98/100)
	require.False(t, light.isDone, "F6 violated: a gateway has failed the read that it chose")
}
