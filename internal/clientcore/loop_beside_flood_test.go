package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/clientcore"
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
