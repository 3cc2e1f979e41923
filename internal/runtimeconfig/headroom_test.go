package runtimeconfig

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomIsBounded(t *testing.T) {
	policy := Policy{gcPercent: 200, maxHeadroomBytes: 1500}
	for liveBytes, expectedPercent := range map[uint64]int{1: 200, 750: 200, 1000: 150, 10_000: minPercent} {
		tuner := headroomTuner{Policy: policy}
		require.Equal(t, expectedPercent, tuner.updatePercent(liveBytes, liveBytes), "liveBytes=%d", liveBytes)
	}
}

func TestHeadroomGrowsByScannedBytes(t *testing.T) {
	tuner := headroomTuner{Policy: Policy{gcPercent: 200, maxHeadroomBytes: 650}}
	for _, expectedPercent := range []int{100, 110, 120, 130, 130} {
		require.Equal(t, expectedPercent, tuner.updatePercent(500, 50))
	}
}

func TestCallbackFollowsEveryCollection(t *testing.T) {
	calls := make(chan struct{}, 1)
	callAfterEachCollection(func() { calls <- struct{}{} })
	for callCount := 0; callCount < 4; runtime.GC() {
		select {
		case <-calls:
			callCount++
		case <-time.After(time.Millisecond):
		}
	}
	require.LessOrEqual(t, getLiveBytes(), GetMemoryBytes())
}
