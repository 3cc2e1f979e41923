package replica

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadClockMeasuresTimeWithoutCPU(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	clock := newThreadClock()
	time.Sleep(100 * time.Millisecond)
	require.Greater(t, clock.takePreemptedTime(), 50*time.Millisecond)
}

func TestSaturationOutlastsItsCauseInProportion(t *testing.T) {
	for busyDuration, holdTime := range map[time.Duration]time.Duration{minSaturationTime: 0, 50 * time.Millisecond: 200 * time.Millisecond, time.Minute: maxSaturationHoldTime} {
		pool, now := newWorkerPool(1), time.Now()
		pool.recordBusyWorker(busyDuration, now)
		require.Equal(t, holdTime > 0, pool.isSaturated(now.Add(holdTime-1)))
		require.False(t, pool.isSaturated(now.Add(holdTime)))
	}
}
