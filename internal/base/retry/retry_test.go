package retry

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelaysAreJitteredAndDoubleUpToMaxDelay(t *testing.T) {
	backoff, delays := Backoff{MinDelay: time.Second, MaxDelay: 5 * time.Second}, map[time.Duration]bool{}
	for range 20 {
		for _, boundSeconds := range []float64{1, 2, 4, 5, 5} {
			delay := backoff.DrawDelay()
			require.InDelta(t, 0.75*boundSeconds, delay.Seconds(), 0.25*boundSeconds)
			delays[delay] = true
		}
		backoff.Reset()
	}
	require.Greater(t, len(delays), 50)
}

func TestCallsShareOneBudgetUntilTheServerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 100
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		budget := NewBudget(Backoff{MinDelay: 2 * time.Second, MaxDelay: 2 * time.Second})
		var retryCount atomic.Int64
		for range callCount {
			go func() {
				_ = budget.Acquire(ctx)
				retryCount.Add(1)
			}()
		}
		time.Sleep(10 * time.Second)
		synctest.Wait()
		budget.Postpone(time.Minute)
		time.Sleep(20 * time.Second)
		require.InDelta(t, 8, retryCount.Load(), 3)
		budget.Refill()
		synctest.Wait()
		require.EqualValues(t, callCount, retryCount.Load())
	})
}

func TestSleepEndsAfterItsDurationOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.True(t, SleepFor(ctx, 2*time.Second))
		require.False(t, SleepFor(ctx, 2*time.Second))
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}
