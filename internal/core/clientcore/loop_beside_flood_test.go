package clientcore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

func TestL2LoopIsNotRefusedBesideFloodThatFillsFrames(t *testing.T) {
	for name, loop := range map[string]struct {
		callerCount int
		// startDelay follows the start of the flood, and callDelay each completion.
		startDelay, callDelay time.Duration
	}{
		"small":                  {16, 0, 0},
		"larger than the frames": {600, 0, 0},
		"starts during overload": {16, time.Second, 0},
		"scheduled late":         {16, 0, 30 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
				looping, isFlooding := f.openSession(0, "looping"), true
				var calls []*request
				var startNextCall func()
				startNextCall = func() {
					if isFlooding {
						calls = append(calls, start(looping))
						calls[len(calls)-1].onCompletion = func() { f.scheduleEvent(loop.callDelay, startNextCall) }
					}
				}
				f.delayReplies(slowFrameDelay)
				for range loop.callerCount {
					f.scheduleEvent(loop.startDelay, startNextCall)
				}
				startFloodRequest := func() *request { return start(f.session) }
				flood := f.startRepeatedly(int(4*time.Second/floodInterval), floodInterval, startFloodRequest)
				isFlooding = false
				decided := flood[:len(flood)/2] // A refusal takes 2 s.
				require.Less(t, len(listAdmitted(t, decided)), len(decided)*3/4, "expected an overload")
				f.requireSuccess(calls...)
				require.Greater(t, len(calls), 2*loop.callerCount)
			})
		})
	}
}

// requireLoopIsServedAfterFlood starts a loop during a flood. Each caller repeats a refused call.
func (f *fixture) requireLoopIsServedAfterFlood(callerCount int, start func(*clientcore.Session) *request) {
	const frameDelay, retryDelay = 300 * time.Millisecond, 250 * time.Millisecond
	looping := f.openSession(0, "looping")
	var lastRefusalTime time.Time
	successTimes := make([]time.Time, callerCount)
	var startNextCall func(caller int)
	startNextCall = func(caller int) {
		call := start(looping)
		call.onCompletion = func() {
			if call.err == nil {
				successTimes[caller] = f.now
				startNextCall(caller)
				return
			}
			require.ErrorIs(f.t, call.err, clientcore.ErrOverloaded)
			lastRefusalTime = f.now
			f.scheduleEvent(retryDelay, func() { startNextCall(caller) })
		}
	}
	f.callerTimeout = completionTimeout
	f.delayReplies(frameDelay)
	for caller := range callerCount {
		f.scheduleEvent(2500*time.Millisecond, func() { startNextCall(caller) })
	}
	flood := f.startRepeatedly(6000, 500*time.Microsecond, func() *request { return start(f.session) })
	floodEndTime := f.now
	f.runFor(16 * time.Second)
	require.Greater(f.t, findMaxLatency(flood), 3*frameDelay, "expected an overload")
	require.Less(f.t, lastRefusalTime.Sub(floodEndTime), 10*time.Second)
	require.True(f.t, slices.MinFunc(successTimes, time.Time.Compare).After(floodEndTime), "a caller has starved")
}

func TestL2RefusalsOfLargeLoopEndAfterFlood(t *testing.T) {
	runForEachKind(t, func(_ *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		f.requireLoopIsServedAfterFlood(1500, start)
	})
}

func TestRefusalsOfLoopOf5000CallersEndAfterFlood(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	f.requireLoopIsServedAfterFlood(5000, f.startGet)
}

func TestL2LastingFloodWithoutDeadlinesKeepsBoundedBacklog(t *testing.T) {
	const readsPerFrame, maxDeferredCount = 2048, 8192
	f := newFixture(t, localRoundTrip)
	f.delayReplies(slowFrameDelay)
	f.startRepeatedly(int(2*time.Second/floodInterval), floodInterval, f.startDefaultGet)
	outstandingCount, peakCount := 0, 0
	for range 12 * time.Second / slowFrameDelay {
		for range readsPerFrame {
			outstandingCount++
			f.startDefaultGet().onCompletion = func() { outstandingCount-- }
		}
		peakCount = max(peakCount, outstandingCount)
		f.runFor(slowFrameDelay)
	}
	// A read is deferred once it has missed a frame, so the last two batches are not.
	require.Equal(t, maxDeferredCount+2*readsPerFrame, peakCount)
}

func TestL2LastingFloodOfLargeWritesKeepsBoundedBacklog(t *testing.T) {
	const valueBytes, maxDeferredBytes = 200 << 10, 32 << 20
	f := newFixture(t, localRoundTrip)
	f.delayReplies(slowFrameDelay)
	value, outstandingCount, peakCount := strings.Repeat("v", valueBytes), 0, 0
	for range 5 * time.Second / slowFrameDelay {
		for range 15 {
			outstandingCount++
			f.startWrite(f.session, testKey, value).onCompletion = func() { outstandingCount-- }
		}
		peakCount, f.sent = max(peakCount, outstandingCount), nil
		f.runFor(slowFrameDelay)
	}
	require.Less(t, peakCount*valueBytes, 2*maxDeferredBytes) // That includes the writes that are not yet deferred.
}
