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

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

const overloadServiceTime, overloadDuration = 10 * time.Millisecond, 20 * time.Second

// fullCompletionCount is the capacity of one slot during the overload.
const fullCompletionCount = int64(overloadDuration / overloadServiceTime)

func TestThroughputIsKeptAtFourTimesTheCapacity(t *testing.T) {
	for _, sourceCount := range []int{1, 50, 1 << 20} {
		const expectedCount = fullCompletionCount * 7 / 8
		require.GreaterOrEqual(t, countOverloadCompletions(t, sourceCount), expectedCount, "source_count=%d", sourceCount)
	}
}

// The oldest waiter's turn is wasted on work that is about to time out.
func TestFullThroughputIsKeptAtFourTimesTheCapacity(t *testing.T) {
	for _, sourceCount := range []int{1, 50, 1 << 20} {
		completedCount := countOverloadCompletions(t, sourceCount)
		knownbugtest.ExpectFailure(t, `is not greater than or equal to "2000"`, func(t require.TestingT) {
			require.GreaterOrEqual(t, completedCount, fullCompletionCount, "source_count=%d", sourceCount)
		})
	}
}

func countOverloadCompletions(t *testing.T, sourceCount int) int64 {
	const serviceTime, timeout, duration = overloadServiceTime, 2 * time.Second, overloadDuration
	var completedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue[int](1)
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
		require.Equal(t, 1, queue.CountFreeSlots())
		require.Empty(t, queue.flows)
	})
	return completedCount.Load()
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
