package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
)

func TestClientErrorIsAcceptedOnlyBesideMoreThanFaultCountSteppedOrByzantineMembers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		liars, steppedMembers   []int
		startsLater, isAccepted bool
	}{
		"f+1 steps":               {steppedMembers: []int{0, 1}, isAccepted: true},
		"a step beside f liars":   {liars: []int{1}, steppedMembers: []int{0}, isAccepted: true},
		"f steps":                 {steppedMembers: []int{0}},
		"a step of a liar":        {liars: []int{0}, steppedMembers: []int{0}},
		"start after the repairs": {steppedMembers: []int{0, 1}, startsLater: true},
	} {
		options := DefaultOptions(4)
		options.Faults, options.Liars = []FaultKind{"clock_skew", "clock_step"}, test.liars
		s := New(options)
		stepClocks := func(step time.Duration) {
			for _, member := range test.steppedMembers {
				s.StepClock(member, step)
			}
			require.NoError(t, s.RunFor(time.Millisecond), name)
		}
		stepClocks(time.Minute)
		startTime := s.GetTime()
		if stepClocks(-time.Minute); test.startsLater {
			startTime = s.GetTime()
		}
		s.checkClientError(s.clients[0], "read", startTime, hostapi.ErrNotAdmitted)
		if err := s.RunFor(time.Millisecond); test.isAccepted {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "read ended with an error", name)
		}
	}
}
