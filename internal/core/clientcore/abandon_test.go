package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A context ends on another goroutine, so also between any two checks under the host's mutex.
func TestRequestAbandonedDuringDispatchLeavesNoEmptyFrame(t *testing.T) {
	for name, startRequest := range map[string]func(*fixture) *request{"read": (*fixture).startDefaultGet, "write": (*fixture).startDefaultWrite} {
		t.Run(name, func(t *testing.T) {
			for checkCount := 1; checkCount <= 3; checkCount++ {
				f := newFixture(t, localRoundTrip)
				f.stopMembers(4, 5, 6)
				startRequest(f).checksUntilAbandoned = checkCount
				clear(f.isDown[:])
				f.runFor(completionTimeout)
				require.NotContains(t, f.listReadFrameLengths(), 0)
				f.requireSuccess(startRequest(f))
			}
		})
	}
}
