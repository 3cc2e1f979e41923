package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

func TestL2SlowFramesThatAreNotFullCauseNoRefusal(t *testing.T) {
	const readInterval = 5 * time.Millisecond
	for _, delayMs := range []int{140, 160, 250, 290, 600} {
		f := newFixture(t, localRoundTrip)
		f.callerTimeout = callerTimeout
		for range 2 {
			f.delayReplies(time.Duration(delayMs) * time.Millisecond)
			reads := f.startRepeatedly(int(5*time.Second/readInterval), readInterval, f.startDefaultGet)
			f.delayReplies(0)
			f.requireSuccess(append(reads, f.startRepeatedly(100, readInterval, f.startDefaultGet)...)...)
		}
	}
}

// causeRefusals offers 1,000 requests a second for 12 s, of which frames of 600 ms carry less than half.
func (f *fixture) causeRefusals(t *testing.T, start func(*clientcore.Session) *request) {
	f.delayReplies(600 * time.Millisecond)
	requests := f.startRepeatedly(12_000, time.Millisecond, func() *request { return start(f.session) })
	require.Less(t, len(listAdmitted(t, requests)), len(requests), "expected an overload")
}

func TestL2SteadyLoadIsAdmittedRightAfterOverload(t *testing.T) {
	for _, delay := range []time.Duration{0, 200 * time.Millisecond} {
		runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
			f.causeRefusals(t, start)
			f.delayReplies(delay)
			f.requireSuccess(f.startRepeatedly(500, 10*time.Millisecond, func() *request { return start(f.session) })...)
		})
	}
}

func TestL2LoopIsNotRefusedBesideSessionThatIs(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		const callCount = 8
		looping := f.openSession(0, "looping")
		var calls []*request
		var startNextCall func()
		startNextCall = func() {
			if len(calls) < callCount {
				calls = append(calls, start(looping))
				calls[len(calls)-1].onCompletion = startNextCall
			}
		}
		f.delayReplies(600 * time.Millisecond)
		startNextCall()
		f.causeRefusals(t, start)
		f.requireSuccess(calls...)
		require.Len(t, calls, callCount)
	})
}
