package runtimeconfig

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsCollectionIntervalWithinItsBounds(t *testing.T) {
	state := headroom{basePercent: 200, maxBytes: 1500, maxSpareBytes: 1000}
	for index, step := range []struct {
		liveBytes       uint64
		interval        time.Duration
		expectedPercent int
	}{
		{100, time.Second, 200}, {100, time.Second, 400}, {100, 30 * time.Second, 400}, {100, time.Second, 800}, {100, time.Second, 1000},
		{100, time.Hour, 500}, {100, time.Hour, 250}, {100, time.Hour, 200},
		{600, time.Hour, 200}, {1000, time.Second, 150}, {10_000, time.Second, minPercent},
	} {
		require.Equal(t, step.expectedPercent, state.computePercent(step.liveBytes, 0, step.interval), "index=%d", index)
	}
}

func TestHeadroomGrowsWithScannedHeapUpToItsShareOfMemory(t *testing.T) {
	for maxScaledBytes, expectedPercent := range map[uint64]int{500: 100, 3000: 300, 9000: 400} {
		state, percent := headroom{basePercent: 200, maxBytes: 1000, maxSpareBytes: 2000, maxScaledBytes: maxScaledBytes}, 0
		for range 4 {
			percent = state.computePercent(1000, 2*baseScanBytes, 3*minCollectionInterval/2)
		}
		require.Equal(t, expectedPercent, percent, "maxScaledBytes=%d", maxScaledBytes)
	}
}

func TestHeadroomOfLargeHeapStaysAtItsBaseWhileCollectionsAreRare(t *testing.T) {
	state := headroom{basePercent: 200, maxBytes: 1000, maxSpareBytes: 2000, maxScaledBytes: 9000}
	for range 4 {
		require.Equal(t, 50, state.computePercent(2000, 3*baseScanBytes, 4*minCollectionInterval))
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
