package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// batcherFixture negates each input. A batch lasts for an hour, and fails if it has the input 0.
type batcherFixture struct {
	batcher[int, int]
	recordMutex   sync.Mutex
	batches       [][]int
	canceledCount int
}

var errZeroInput = errors.New("input=0")

func newBatcherFixture() *batcherFixture {
	f := &batcherFixture{}
	f.maxLength, f.maxDelay = 3, time.Minute
	f.run = func(ctx context.Context, inputs []int) (outputs []int, _ error) {
		f.recordMutex.Lock()
		f.batches = append(f.batches, inputs)
		f.recordMutex.Unlock()
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
			f.canceledCount++
			return nil, ctx.Err()
		}
		if slices.Contains(inputs, 0) {
			return nil, errZeroInput
		}
		for _, input := range inputs {
			outputs = append(outputs, -input)
		}
		return outputs, nil
	}
	return f
}

func (f *batcherFixture) startCalls(ctx context.Context, t *testing.T, expectedErr error, inputs ...int) {
	for _, input := range inputs {
		go func() {
			output, err := f.submitInput(ctx, input)
			if assert.ErrorIs(t, err, expectedErr) && err == nil {
				assert.Equal(t, -input, output)
			}
		}()
		synctest.Wait()
	}
}

func (f *batcherFixture) requireBatches(t *testing.T, delay time.Duration, expected ...[]int) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	require.Equal(t, expected, f.batches)
	f.batches = nil
}

func TestBatcherStartsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBatcherFixture()
		f.startCalls(t.Context(), t, nil, 1, 2, 3, 4, 5, 6)
		f.requireBatches(t, 0, []int{1}, []int{2, 3, 4})
		f.requireBatches(t, f.maxDelay, []int{5, 6})
		f.requireBatches(t, time.Hour-time.Second)
		f.startCalls(t.Context(), t, errZeroInput, 7, 0)
		f.requireBatches(t, time.Second, []int{7, 0}) // The last running batch has ended.
		f.requireBatches(t, time.Hour)
	})
}

func TestBatcherCancelsAbandonedBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBatcherFixture()
		ctx, cancel := context.WithCancel(t.Context())
		f.startCalls(ctx, t, context.Canceled, 1, 2, 3)
		f.startCalls(t.Context(), t, nil, 4)
		f.startCalls(ctx, t, context.Canceled, 5)
		cancel()
		f.requireBatches(t, 2*time.Hour, []int{1}, []int{2, 3, 4})
		require.Equal(t, 1, f.canceledCount)
	})
}
