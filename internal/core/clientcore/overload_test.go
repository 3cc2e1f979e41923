package clientcore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// With slowFrameDelay a lane completes 2,560 requests per second, and floodInterval offers twice that.
const (
	slowFrameDelay = 100 * time.Millisecond
	floodInterval  = 200 * time.Microsecond
	callerTimeout  = 6 * time.Second
)

// runForEachKind passes a function that starts a read, and then one that starts a write.
func runForEachKind(t *testing.T, test func(t *testing.T, f *fixture, start func(*clientcore.Session) *request)) {
	t.Run("reads", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, localRoundTrip)
		f.callerTimeout = callerTimeout
		test(t, f, f.startGet)
	})
	t.Run("writes", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, localRoundTrip)
		f.callerTimeout = callerTimeout
		test(t, f, func(session *clientcore.Session) *request { return f.startWrite(session, testKey, "value") })
	})
}

func listAdmitted(t *testing.T, requests []*request) (admitted []*request) {
	for _, started := range requests {
		if started.err == nil {
			admitted = append(admitted, started)
		} else {
			require.ErrorIs(t, started.err, clientcore.ErrOverloaded)
			require.False(t, started.write != nil && started.write.WasSent())
		}
	}
	return admitted
}

func TestOverloadIsRefusedAndEndsWithItsCause(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		const requestsPerSecond = int(time.Second / floodInterval)
		startRequest := func() *request { return start(f.session) }
		f.delayReplies(slowFrameDelay)
		requests := f.startRepeatedly(4*requestsPerSecond, floodInterval, startRequest)
		answered := slices.DeleteFunc(slices.Clone(requests[2*requestsPerSecond:3*requestsPerSecond]), func(started *request) bool { return !started.isDone || started.err != nil })
		require.InDelta(t, wire.MaxFrameLength*int(time.Second/slowFrameDelay), len(answered), 400, "the capacity must stay in use")
		require.Less(t, findMaxLatency(answered), 4*slowFrameDelay)
		// Half of the requests exceed the capacity, and those of the last 2 s have yet to be refused.
		require.Less(t, len(listAdmitted(t, requests[:2*requestsPerSecond])), requestsPerSecond+400)

		f.delayReplies(0)
		later := f.startRepeatedly(requestsPerSecond, floodInterval, startRequest)
		f.requireSuccess(later...)
		require.Less(t, findMaxLatency(later[100:]), time.Millisecond, "the deferred requests may take 20 ms")
		f.requireSuccess(listAdmitted(t, requests)...)
	})
}

// The host treats this as an outage, which only the callers' deadlines bound (L2).
func TestBacklogStaysInHostWhileEveryFrameExpires(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	f.delayReplies(3 * time.Second)
	reads := f.startRepeatedly(600, 10*time.Millisecond, f.startDefaultGet)
	require.LessOrEqual(t, len(f.listReadFrames()), 6, "expected at most one frame per second")
	f.delayReplies(0)
	f.runFor(5 * time.Second)
	require.False(t, slices.ContainsFunc(reads, func(read *request) bool { return !read.isDone }))
	f.requireSuccess(append(listAdmitted(t, reads), f.startDefaultGet())...)
}

func TestStallIsNoOverload(t *testing.T) {
	runForEachKind(t, func(_ *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		startRequest := func() *request { return start(f.session) }
		f.delayReplies(900 * time.Millisecond)
		requests := f.startRepeatedly(800, time.Millisecond, startRequest)
		f.delayReplies(0)
		f.requireSuccess(slices.Concat(requests, f.startRepeatedly(800, time.Millisecond, startRequest))...)
	})
}

func TestSlowNetworkIsNoOverload(t *testing.T) {
	runForEachKind(t, func(_ *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		f.delayReplies(600 * time.Millisecond)
		f.requireSuccess(f.startRepeatedly(150, 33*time.Millisecond, func() *request { return start(f.session) })...)
	})
}

func TestL2BacklogIsRefusedOnlyBeyondItsDeadline(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		f.callerTimeout = time.Second
		f.delayReplies(slowFrameDelay)
		requests := f.startRepeatedly(3000, 0, func() *request { return start(f.session) })
		f.waitForCompletion(requests...)
		require.LessOrEqual(t, findMaxLatency(requests), f.callerTimeout)
		require.Greater(t, len(listAdmitted(t, requests)), 8*wire.MaxFrameLength)
	})
}

// The revocation of a signing key and a suspension begin with this read.
func TestL2MembershipReadIsNeverRefused(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	f.delayReplies(400 * time.Millisecond)
	var floodReads, membershipReads []*request
	for range 20 {
		floodReads = append(floodReads, f.startRepeatedly(50, 10*time.Millisecond, func() *request { return f.startValueRead(testKey) })...)
		membershipReads = append(membershipReads, f.startRead(f.session, &wire.Query{Kind: &wire.Query_Membership{Membership: &wire.MembershipQuery{}}}))
	}
	require.Less(t, len(listAdmitted(t, floodReads)), len(floodReads), "expected an overload")
	f.requireSuccess(membershipReads...)
}

func TestBulkCallerIsSlowedButNotRefused(t *testing.T) {
	for name, callerCount := range map[string]int{"full frames": 1000, "partial frames": 100} {
		t.Run(name, func(t *testing.T) {
			runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
				const callCount = 6
				f.delayReplies(slowFrameDelay)
				var requests []*request
				var startNextCall func()
				startNextCall = func() {
					if len(requests) < callerCount*callCount {
						requests = append(requests, start(f.session))
						requests[len(requests)-1].onCompletion = startNextCall
					}
				}
				for range callerCount {
					startNextCall()
				}
				f.runFor(completionTimeout)
				f.requireSuccess(requests...)
				require.Len(t, requests, callerCount*callCount)
				require.Greater(t, findMaxLatency(requests), slowFrameDelay+localRoundTrip)
			})
		})
	}
}

func TestLightSessionIsServedBesideFlood(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		light := f.openSession(0, "light")
		f.delayReplies(slowFrameDelay)
		var floodRequests, lightRequests []*request
		for range 15 {
			floodRequests = append(floodRequests, f.startRepeatedly(1150, floodInterval, func() *request { return start(f.session) })...)
			lightRequests = append(lightRequests, start(light))
		}
		f.requireSuccess(lightRequests...)
		require.Less(t, len(listAdmitted(t, floodRequests)), len(floodRequests))
		// It waits for the frame in flight, and then for its own.
		require.LessOrEqual(t, findMaxLatency(lightRequests), 2*(slowFrameDelay+localRoundTrip))
	})
}

func TestRetryBudgetBoundsTrafficAndRefillsWithTime(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		const outageSeconds, burstCount, retriesPerSecond, windowCount = 20, 8, 4, 4
		f.callerTimeout = completionTimeout
		f.SetScript(func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
			return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
		}, allMembers...)
		requests := f.startRepeatedly(10*outageSeconds, 100*time.Millisecond, func() *request { return start(f.session) })
		// A retry of reads releases the lane's window of two frames.
		require.LessOrEqual(t, len(f.listReadFrames())/2+len(f.listWriteFrames()), windowCount+burstCount+retriesPerSecond*outageSeconds)
		require.Greater(t, len(f.listReadFrames())+len(f.listWriteFrames()), outageSeconds)
		if lengths := f.listReadFrameLengths(); len(lengths) > 0 {
			require.Equal(t, 1, slices.Sorted(slices.Values(lengths))[len(lengths)/2], "one read suffices to find out whether the outage has ended")
		}
		f.SetScript(nil, allMembers...)
		recoveryTime := f.now
		f.requireSuccess(requests...)
		require.Less(t, f.now.Sub(recoveryTime), 2*time.Second)
	})
}

func TestFrameIsNotCopiedWhileAllMembersAreSilent(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.delayReplies(500 * time.Millisecond)
	f.requireSuccess(f.startDefaultGet())
	require.Len(t, f.listReadFrames(), 1)
}

func TestRefusedLargeWriteIsResentRarely(t *testing.T) {
	const outageSeconds = 10
	f := newFixture(t, localRoundTrip)
	f.SetScript(f.EditWrites(func(*wire.RequestBody) bool { return true }, func(request *wire.ClientMessage, _ *wire.ReplicaMessage) *wire.ReplicaMessage {
		return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
	}), allMembers...)
	write := f.startWrite(f.session, testKey, strings.Repeat("v", 300_000))
	f.runFor(outageSeconds * time.Second)
	require.LessOrEqual(t, len(f.listWriteFrames()), outageSeconds+2)
	f.SetScript(nil, allMembers...)
	f.runFor(2 * time.Second)
	require.True(t, write.isDone)
}

func TestL2OverloadServesEqualSharesOfGetsAndKeyChecks(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.callerTimeout = callerTimeout
	f.delayReplies(slowFrameDelay)
	query := &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Namespace: "org1/default"}}}
	var gets, checks []*request
	for range 3000 {
		gets = append(gets, f.startRepeatedly(10, floodInterval, f.startDefaultGet)...)
		checks = append(checks, f.startRead(f.session, query))
	}
	require.InEpsilon(t, len(listAdmitted(t, gets))/10, len(listAdmitted(t, checks)), 0.1)
}
