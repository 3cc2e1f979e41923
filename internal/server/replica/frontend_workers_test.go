package replica

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturationOutlastsItsCauseInProportion(t *testing.T) {
	for busyDuration, holdTime := range map[time.Duration]time.Duration{minSaturationTime: 0, 50 * time.Millisecond: 200 * time.Millisecond, time.Minute: maxSaturationHoldTime} {
		pool, err := newWorkerPool(1)
		require.NoError(t, err)
		now := time.Now()
		pool.busyTime.Store(new(now.Add(-busyDuration)))
		require.Equal(t, holdTime > 0, pool.isSaturated(now))
		pool.recordIdleWorker(now)
		require.Equal(t, holdTime > 0, pool.isSaturated(now.Add(holdTime-1)))
		require.False(t, pool.isSaturated(now.Add(holdTime)))
	}
}

func TestThreadClockMeasuresTimeWithoutCPU(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	clock := newThreadClock()
	time.Sleep(100 * time.Millisecond)
	require.Greater(t, clock.takePreemptedTime(), 50*time.Millisecond)
}
