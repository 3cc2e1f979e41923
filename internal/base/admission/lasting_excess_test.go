package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runLastingExcess offers 100 logins per second from new sources for 40 s, to a window that carries 64. It returns how
// many have ended within 1 s, and within their timeout of 10 s.
func runLastingExcess(t *testing.T, prefersNewest bool) (timelyCount, completedCount int64) {
	const slotCount, loginDuration = 32, 500 * time.Millisecond
	var timely, completed atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow[int](WindowConfig{
			MinSize: slotCount, InitialSize: slotCount, MaxSize: slotCount, TargetDuration: loginDuration,
			MaxDuration: time.Hour, PrefersNewest: prefersNewest,
		})
		var logins sync.WaitGroup
		for source := range 4000 {
			logins.Go(func() {
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				release, err := window.Acquire(ctx, source)
				if err != nil {
					return
				}
				select {
				case <-time.After(loginDuration):
					completed.Add(1)
					if time.Since(startTime) <= time.Second {
						timely.Add(1)
					}
				case <-ctx.Done():
				}
				release(ctx.Err() == nil)
			})
			time.Sleep(10*time.Millisecond + time.Microsecond) // No two timers end together.
		}
		logins.Wait()
	})
	return timely.Load(), completed.Load()
}

func TestLastingExcessLeavesTheAdmittedWaitersTheirTime(t *testing.T) {
	orderedTimelyCount, orderedCompletedCount := runLastingExcess(t, false)
	timelyCount, completedCount := runLastingExcess(t, true)
	t.Logf("in order: timely_count=%d completed_count=%d; newest first: timely_count=%d completed_count=%d",
		orderedTimelyCount, orderedCompletedCount, timelyCount, completedCount)
	const capacity = 64 * 40
	require.Greater(t, timelyCount, int64(capacity*3/4))
	require.Greater(t, completedCount, int64(capacity*9/10))
}
