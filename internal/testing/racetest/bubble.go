package racetest

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunInBubble is synctest.Test, on one processor under the race detector. The test must not be parallel.
//
// In Go 1.26, all threads that run timers of one bubble share one context of the detector, which aborts with
// "ThreadSanitizer: CHECK failed" if two use it at once. It finds races by their order, so one processor hides none.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if Slowdown > 1 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
