package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

func TestL2OnlySevereShortageOfCPUCausesRefusals(t *testing.T) {
	const readInterval = 10 * time.Millisecond
	for name, shortage := range map[string]struct {
		frameDelay, duration time.Duration
		isRefusalExpected    bool
	}{
		"checkpoint": {250 * time.Millisecond, 1800 * time.Millisecond, false},
		"lasting":    {250 * time.Millisecond, 5 * time.Second, false},
		"severe":     {600 * time.Millisecond, 2200 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, localRoundTrip)
			for range 2 {
				f.delayReplies(shortage.frameDelay)
				reads := f.startRepeatedly(int(shortage.duration/readInterval), readInterval, f.startDefaultGet)
				f.delayReplies(0)
				f.startRepeatedly(100, readInterval, f.startDefaultGet)
				require.Equal(t, shortage.isRefusalExpected, len(listAdmitted(t, reads)) < len(reads))
			}
		})
	}
}

// startShortage has frames exceed the longest tolerated delay, for so long that the shortage outlasts them by 10 to 30 s.
func (f *fixture) startShortage(start func() *request) {
	f.delayReplies(600 * time.Millisecond)
	f.startRepeatedly(450, 10*time.Millisecond, start)
}

func TestL2SteadyLoadIsAdmittedAgainAfterShortage(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		const interval = 50 * time.Millisecond
		startRequest := func() *request { return start(f.session) }
		f.startShortage(startRequest)
		f.delayReplies(200 * time.Millisecond)
		requests := f.startRepeatedly(int(31*time.Second/interval), interval, startRequest)
		require.Less(t, len(listAdmitted(t, requests)), len(requests))
		f.requireSuccess(f.startRepeatedly(100, interval, startRequest)...)
	})
}

// A shortage outlasts the slow frames, but the refusals must not.
func TestL2RefusalsEndWithSlowFramesDuringShortage(t *testing.T) {
	runForEachKind(t, func(t *testing.T, f *fixture, start func(*clientcore.Session) *request) {
		const interval = 10 * time.Millisecond
		startRequest := func() *request { return start(f.session) }
		f.startShortage(startRequest)
		requests := f.startRepeatedly(100, interval, startRequest)
		require.Less(t, len(listAdmitted(t, requests)), len(requests), "expected an overload")
		f.delayReplies(0)
		f.startRepeatedly(int(2*time.Second/interval), interval, startRequest)
		f.requireSuccess(f.startRepeatedly(200, interval, startRequest)...)
	})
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
		requests := f.startRepeatedly(1200, 10*time.Millisecond, func() *request { return start(f.session) })
		require.Less(t, len(listAdmitted(t, requests)), len(requests), "expected an overload")
		f.requireSuccess(calls...)
		require.Len(t, calls, callCount)
	})
}
