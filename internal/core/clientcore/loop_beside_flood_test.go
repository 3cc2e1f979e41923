package clientcore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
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
				flood := f.startRepeatedly(int(2*time.Second/floodInterval), floodInterval, func() *request { return start(f.session) })
				isFlooding = false
				require.Less(t, len(listAdmitted(t, flood)), len(flood)*3/4, "expected an overload")
				f.requireSuccess(calls...)
				require.Greater(t, len(calls), 2*loop.callerCount)
			})
		})
	}
}

// measureRefusalsAfterFlood starts a loop during a flood, so that it is refused, and returns for how long that outlasts the flood.
func (f *fixture) measureRefusalsAfterFlood(callerCount int, start func(*clientcore.Session) *request) time.Duration {
	const frameDelay, retryDelay = 300 * time.Millisecond, 250 * time.Millisecond
	looping := f.openSession(0, "looping")
	var lastRefusalTime time.Time
	var startNextCall func()
	startNextCall = func() {
		call := start(looping)
		if call.onCompletion = startNextCall; call.isDone {
			require.ErrorIs(f.t, call.err, clientcore.ErrOverloaded)
			lastRefusalTime = f.now
			f.scheduleEvent(retryDelay, startNextCall)
		}
	}
	f.isBusy = func() bool { return false }
	f.delayReplies(frameDelay)
	for range callerCount {
		f.scheduleEvent(2500*time.Millisecond, startNextCall)
	}
	f.startRepeatedly(6000, 500*time.Microsecond, func() *request { return start(f.session) })
	floodEndTime := f.now
	f.runFor(13 * time.Second)
	require.False(f.t, lastRefusalTime.IsZero(), "expected an overload")
	return lastRefusalTime.Sub(floodEndTime)
}

func TestL2RefusalsOfLargeLoopEndAfterFlood(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		require.Less(t, f.measureRefusalsAfterFlood(1500, start), 10*time.Second)
	})
}

func TestRefusalsOfLoopBeyondRedetectionLimitEndAfterFlood(t *testing.T) {
	f := newFixture(t, localRoundTrip)
	duration := f.measureRefusalsAfterFlood(5000, f.startGet)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Less(t, duration, 10*time.Second) })
}

func TestL2LastingFloodKeepsBoundedBacklog(t *testing.T) {
	const maxOutstandingCount = 16 * wire.MaxFrameLength
	f := newFixture(t, localRoundTrip)
	f.isBusy = func() bool { return false }
	f.delayReplies(slowFrameDelay)
	f.startRepeatedly(int(2*time.Second/floodInterval), floodInterval, f.startDefaultGet)
	outstandingCount, peakCount := 0, 0
	for range 12 * time.Second / slowFrameDelay {
		for range maxOutstandingCount / 2 {
			if read := f.startDefaultGet(); !read.isDone {
				outstandingCount++
				read.onCompletion = func() { outstandingCount-- }
			}
		}
		peakCount = max(peakCount, outstandingCount)
		f.runFor(slowFrameDelay)
	}
	require.Equal(t, maxOutstandingCount, peakCount)
}

func TestL2LastingFloodOfLargeWritesKeepsBoundedBacklog(t *testing.T) {
	const valueBytes, maxOutstandingBytes = 200 << 10, 32 << 20
	f := newFixture(t, localRoundTrip)
	f.isBusy = func() bool { return false }
	f.delayReplies(slowFrameDelay)
	value, outstandingCount, peakCount := strings.Repeat("v", valueBytes), 0, 0
	for elapsed := time.Duration(0); elapsed < 14*time.Second; elapsed += slowFrameDelay {
		// The first detection has no such bound, so the flood is slower until the second approaches.
		offeredCount := 15
		if elapsed >= 9*time.Second {
			offeredCount = 100
		}
		for range offeredCount {
			if write := f.startWrite(f.session, testKey, value); !write.isDone {
				outstandingCount++
				write.onCompletion = func() { outstandingCount-- }
			}
		}
		peakCount, f.sent = max(peakCount, outstandingCount), nil
		f.runFor(slowFrameDelay)
	}
	require.Less(t, peakCount*valueBytes, 2*maxOutstandingBytes) // A session without a backlog is admitted beyond the bound.
}
