package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
)

func TestClientErrorIsAcceptedOnlyIfItsOperationOverlapsAClockStep(t *testing.T) {
	options := DefaultOptions(4)
	options.Faults = []FaultKind{"clock_skew", "clock_step"}
	s := New(options)
	reportError := func(startTime time.Time) error {
		s.checkClientError(s.clients[0], "read", startTime, clientcore.ErrNotAdmitted)
		return s.RunFor(time.Millisecond)
	}
	s.StepClock(0, time.Minute)
	require.NoError(t, s.RunFor(time.Millisecond))
	overlappingStartTime := s.GetTime()
	require.NoError(t, reportError(overlappingStartTime))
	s.StepClock(0, -time.Minute)
	require.NoError(t, reportError(overlappingStartTime))
	require.ErrorContains(t, reportError(s.GetTime()), "read ended with an error")
}
