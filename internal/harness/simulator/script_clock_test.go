package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A step of 20 minutes also makes every replica install keys whose certificates are not valid after the correction.
func TestWritesResumeSoonAfterClockStepIsCorrected(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Minute, 20 * time.Minute, 24 * time.Hour, -5 * time.Minute} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			s := startCluster(t, 4)
			s.StepClocks(step)
			require.NoError(t, s.RunFor(10*time.Second))
			require.WithinDuration(t, s.GetTime().Add(step), s.GetStatus(1).LogTime, time.Second)

			s.StepClocks(-step)
			require.NoError(t, s.RunFor(5*time.Second))
			require.WithinDuration(t, s.GetTime(), s.GetStatus(1).LogTime, time.Second)
			require.False(t, slices.ContainsFunc(s.machines, func(target *machine) bool { return !s.isServing(target, 0) }), s.describeCluster())
			write := s.Put(0)
			require.NoError(t, s.RunUntil(time.Second, func() bool { return write.Result != nil }))
			requireVersion(t, s, 0, 2)
		})
	}
}
