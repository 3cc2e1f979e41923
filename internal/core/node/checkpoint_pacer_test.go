package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckpointPausesLongOnlyIfNothingWaits(t *testing.T) {
	var durations []time.Duration
	pacer := checkpointPacer{sleep: func(duration time.Duration) { durations = append(durations, duration) }}
	pacer.pauseCheckpoint(false)
	pacer.pauseCheckpoint(true)
	pacer.isAwaited.Store(true)
	pacer.pauseCheckpoint(false)
	pacer.pauseCheckpoint(true)
	require.Equal(t, []time.Duration{backgroundCheckpointPause, 0, awaitedCheckpointPause, 0}, durations)
}
