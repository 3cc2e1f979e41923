package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/quorum"
)

// readRecorder completes ten reads a second.
type readRecorder struct {
	quorum.CollapseLimiter
	now       time.Time
	roundTrip time.Duration
}

// completeReads uses durations in rotation.
func (r *readRecorder) completeReads(period time.Duration, durations ...time.Duration) {
	for index := range int(period / (100 * time.Millisecond)) {
		r.now = r.now.Add(100 * time.Millisecond)
		r.RecordRead(r.now, durations[index%len(durations)], r.roundTrip)
	}
}

func TestCollapseLimitAppliesOnlyWhileMostReadsAreStalled(t *testing.T) {
	recorder := readRecorder{now: pkitest.DefaultTime}
	recorder.completeReads(time.Minute, time.Millisecond, time.Millisecond, 5*time.Second)
	require.True(t, recorder.AdmitRead(1000))
	recorder.completeReads(5*time.Second, time.Millisecond, 5*time.Second, 5*time.Second)
	require.False(t, recorder.AdmitRead(4))
	require.True(t, recorder.AdmitRead(3))
	recorder.completeReads(2*time.Second, time.Millisecond)
	require.True(t, recorder.AdmitRead(1000))
}

func TestOutagesAndDistanceAreNoCollapse(t *testing.T) {
	recorder := readRecorder{now: pkitest.DefaultTime}
	for range 10 {
		recorder.now = recorder.now.Add(10 * time.Second)
		recorder.completeReads(2*time.Second, 10*time.Second)
		require.False(t, recorder.IsLimiting())
	}
	recorder = readRecorder{now: pkitest.DefaultTime, roundTrip: 600 * time.Millisecond}
	recorder.completeReads(time.Minute, 2*recorder.roundTrip)
	require.False(t, recorder.IsLimiting())
}
