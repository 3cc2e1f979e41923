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
		require.Equal(t, expectedPercent, policy.computePercent(liveBytes, liveBytes), "liveBytes=%d", liveBytes)
	}
	for scannedBytes, expectedPercent := range map[uint64]int{1: minPercent, 50: 100, 100: 200} {
		require.Equal(t, expectedPercent, policy.computePercent(500, scannedBytes), "scannedBytes=%d", scannedBytes)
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
