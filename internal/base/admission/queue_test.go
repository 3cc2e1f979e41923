package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestThroughputIsKeptAtFourTimesTheCapacity(t *testing.T) {
	for _, sourceCount := range []int{1, 50, 1 << 20} {
		requireFullThroughput(t, sourceCount)
	}
}

func requireFullThroughput(t *testing.T, sourceCount int) {
	const serviceTime, timeout, duration = 10 * time.Millisecond, 2 * time.Second, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue[int](1)
		var completedCount atomic.Int64
		var callers sync.WaitGroup
		for index := range int(4 * duration / serviceTime) {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if queue.Acquire(ctx, index%sourceCount) != nil {
					return
				}
				defer queue.Release()
				time.Sleep(serviceTime)
				if ctx.Err() == nil {
					completedCount.Add(1)
				}
			})
			time.Sleep(serviceTime / 4)
		}
		callers.Wait()
		const expectedCount = int64(duration/serviceTime) * (oldestTurnPeriod - 1) / oldestTurnPeriod
		require.GreaterOrEqual(t, completedCount.Load(), expectedCount, "source_count=%d", sourceCount)
		require.Equal(t, 1, queue.CountFreeSlots())
		require.Empty(t, queue.flows)
	})
}

func TestSourcesTakeTurnsAfterContinuingWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, admitted := NewQueue[byte](0), make(chan string)
		for _, name := range []string{"a1", "a2", "a3", "b1", "b2"} {
			go func() {
				_ = queue.Acquire(t.Context(), name[0])
				admitted <- name
			}()
			synctest.Wait()
		}
		go func() {
			_ = queue.AcquireFirst(t.Context())
			admitted <- "continuing"
		}()
		synctest.Wait()
		for _, expected := range []string{"continuing", "a1", "b1", "a2", "b2", "a3"} {
			queue.Release()
			require.Equal(t, expected, <-admitted)
		}
	})
}

func TestClosedLoopCallersStarveNoWaiter(t *testing.T) {
	const callerCount, serviceTime = 20, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue[int](1)
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				for range 100 {
					startTime := time.Now()
					assert.NoError(t, queue.Acquire(t.Context(), 0))
					assert.LessOrEqual(t, time.Since(startTime), oldestTurnPeriod*callerCount*serviceTime)
					time.Sleep(serviceTime)
					queue.Release()
				}
			})
		}
		callers.Wait()
	})
}
