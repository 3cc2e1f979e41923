package clientcore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLoopsThatChangeTheirSessionAreSlowedButNotRefused(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) { runLoopsThatChangeTheirSession(t, delay) })
	}
}

func runLoopsThatChangeTheirSession(t *testing.T, delay time.Duration) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		const callerCount, callCount = 8, 200
		var sessions []*clientcore.Session
		for index := range 5 * callerCount {
			sessions = append(sessions, f.openSession(0, fmt.Sprint(index)))
		}
		f.delayReplies(delay)
		var requests []*request
		var startNextCall func()
		startNextCall = func() {
			if len(requests) < callCount {
				requests = append(requests, start(sessions[len(requests)%len(sessions)]))
				requests[len(requests)-1].onCompletion = startNextCall
			}
		}
		for range callerCount {
			startNextCall()
		}
		f.runFor(completionTimeout * time.Duration(delay.Milliseconds()/300))
		f.requireSuccess(requests...)
		require.Len(t, requests, callCount)
	})
}

// The replicas are busy, but they carry the load: the latency is constant, and no queue grows.
func TestSteadyLoadWithConstantLatencyIsNotRefused(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 450 * time.Millisecond} {
		f := newFixture(t, localRoundTrip)
		f.callerTimeout = callerTimeout
		f.delayReplies(delay)
		f.requireSuccess(f.startRepeatedly(500, 10*time.Millisecond, f.startDefaultGet)...)
	}
}

func TestSteadyLoadAboveHalfASecondIsNotRefused(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	f.delayReplies(600 * time.Millisecond)
	f.SetScript(reportQueueDelay(func(*wire.ClientMessage) time.Duration { return 20 * time.Millisecond }), allMembers...)
	f.requireSuccess(f.startRepeatedly(500, 10*time.Millisecond, f.startDefaultGet)...)
}

func TestWatchReadOvertakesBacklogOfItsSession(t *testing.T) {
	const frameDelay = 10 * time.Millisecond
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	f.delayReplies(frameDelay)
	f.startRepeatedly(1000, 0, func() *request { return f.startValueRead(testKey) })
	query := &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: testKey, IsStart: true}}}
	poll := &request{read: &clientcore.Read{Message: wire.Read{Query: query}}, startTime: f.now}
	poll.read.Owner = poll
	f.host.StartRead(f.now, f.session, poll.read, true)
	f.requireSuccess(poll)
	require.Less(t, poll.latency, 3*frameDelay)
}

func TestOutageAfterOverloadRefusesNothing(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		startRequest := func() *request { return start(f.session) }
		f.delayReplies(slowFrameDelay)
		flood := f.startRepeatedly(15000, floodInterval, startRequest)
		require.Less(t, len(listAdmitted(t, flood)), len(flood), "expected an overload")
		f.stopMembers(0, 1, 2)
		requests := f.startRepeatedly(100, 50*time.Millisecond, startRequest)
		f.isDown = [7]bool{}
		f.delayReplies(0)
		f.requireSuccess(requests...)
	})
}
