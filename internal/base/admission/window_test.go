package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testWindowConfig = WindowConfig{MinSize: 4, InitialSize: 16, MaxSize: 256, TargetDuration: time.Second, MaxDuration: 10 * time.Second}

// runBurst returns how long holderCount simultaneous calls of work take.
func runBurst(t *testing.T, window *Window[int], holderCount int, work func(index int)) time.Duration {
	startTime := time.Now()
	var holders sync.WaitGroup
	for index := range holderCount {
		holders.Go(func() {
			release, err := window.Acquire(t.Context(), 0)
			if assert.NoError(t, err) {
				work(index)
				release(true)
			}
		})
		synctest.Wait()
	}
	holders.Wait()
	return time.Since(startTime)
}

func TestWindowGrowsWithDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duration := runBurst(t, NewWindow[int](testWindowConfig), 1000, func(int) { time.Sleep(500 * time.Millisecond) })
		require.LessOrEqual(t, duration, 4*time.Second, "the initial size would take 31 s")
	})
}

func TestWindowBoundsTheQueueOfASaturatedServer(t *testing.T) {
	for _, serviceTime := range []time.Duration{10 * time.Millisecond, 120 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const holderCount = 1000
			server := make(chan struct{}, 1)
			startTimes, durations := make([]time.Time, holderCount), make([]time.Duration, holderCount)
			duration := runBurst(t, NewWindow[int](testWindowConfig), holderCount, func(index int) {
				startTimes[index] = time.Now()
				server <- struct{}{}
				time.Sleep(serviceTime)
				<-server
				durations[index] = time.Since(startTimes[index])
			})
			require.Equal(t, holderCount*serviceTime, duration, "the server is never idle")
			require.True(t, slices.IsSortedFunc(startTimes, time.Time.Compare), "order of admission")
			slices.Sort(durations)
			require.Less(t, durations[holderCount-1], 3*testWindowConfig.TargetDuration)
			require.Less(t, durations[holderCount/2], 1500*time.Millisecond)
		})
	}
}

func TestSilentSourceDelaysOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, startTime := NewWindow[string](testWindowConfig), time.Now()
		acquireSlot := func(source string) {
			_, err := window.Acquire(t.Context(), source)
			require.NoError(t, err)
		}
		for range testWindowConfig.InitialSize {
			acquireSlot("silent")
		}
		acquireSlot("other")
		require.Zero(t, time.Since(startTime))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := window.Acquire(ctx, "silent")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		acquireSlot("silent")
		require.Equal(t, testWindowConfig.MaxDuration, time.Since(startTime))
	})
}
