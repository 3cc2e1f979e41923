//go:build streams

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// One identity's part of a queue holds 16 MiB.
func TestBacklogBeyondTheQueueIsSentOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Zero(t, countBacklogResends(t, seed, 28, 200*time.Millisecond))
		})
	}
}

// The last of these writes waits for 16 s.
func TestMovingBacklogOutlastsTheReplicasTimeout(t *testing.T) {
	t.Parallel()
	require.Zero(t, countBacklogResends(t, 0, 60, 200*time.Millisecond))
}

// The last of these writes waits for over 60 s, after which a replica refuses it.
func TestBacklogOfOverOneMinuteIsSentOnce(t *testing.T) {
	t.Parallel()
	resendCount := countBacklogResends(t, 0, 40, time.Second)
	require.LessOrEqual(t, resendCount, uint64(40), "more than one resend per write")
	knownbugtest.ExpectFailure(t, `^Should be zero`, func(t require.TestingT) { require.Zero(t, resendCount) })
}

func countBacklogResends(t *testing.T, seed uint64, writeCount int, executionLatency time.Duration) uint64 {
	options := DefaultOptions(4)
	options.Seed = seed
	options.LaneLatencies[node.ExecutionLane] = executionLatency
	s := startClusterWithOptions(t, options)
	s.options.ValuePaddingBytes = 1000 << 10
	doneCount := keepWritesActive(s, writeCount, writeCount)
	require.NoError(t, s.RunUntil(300*executionLatency, func() bool { return *doneCount == writeCount }))
	var resendCount uint64
	for _, sender := range s.clients {
		resendCount += sender.host.GetStatistics().ResendCount
	}
	t.Logf("resend_count=%d", resendCount)
	return resendCount
}
