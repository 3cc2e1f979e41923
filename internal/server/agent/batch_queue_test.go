package agent

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// listTestChanges yields a log of 1,000 changes with long keys in the block with sequence number 1.
func listTestChanges(from client.Cursor) iter.Seq2[client.Change, error] {
	return func(yield func(client.Change, error) bool) {
		for offset := from.Offset; offset < 1000; offset++ {
			cursor := client.Cursor{Sequence: 1, Offset: offset + 1}
			if !yield(client.Change{Key: strings.Repeat("a", client.MaxKeyBytes), Cursor: cursor}, nil) {
				return
			}
		}
	}
}

func buildTestBatch(t *testing.T) []client.Change {
	changes, err := collectChanges(listTestChanges(client.Cursor{Offset: 100}), client.Cursor{Sequence: 1, Offset: 600})
	assert.NoError(t, err)
	return changes
}

func TestWaitingWatchesHoldNoBatches(t *testing.T) {
	const watchCount = 400
	initialBytes := MeasureLiveHeapBytes()
	synctest.Test(t, func(t *testing.T) {
		queue := newBatchQueue(nil)
		var watches sync.WaitGroup
		for range watchCount {
			watches.Go(func() { assert.NoError(t, queue.sendBatch(t.Context(), buildTestBatch(t), listTestChanges)) })
		}
		synctest.Wait()
		assert.Less(t, MeasureLiveHeapBytes()-initialBytes, int64(50<<20), "the batches have 200 MiB")
		expected := buildTestBatch(t)
		for range watchCount {
			assert.True(t, slices.Equal(expected, <-queue.batches))
		}
		watches.Wait()
	})
}

func TestManySubscriptionsShareOneBudgetOfBatches(t *testing.T) {
	const subscriptionCount = 200
	initialBytes := MeasureLiveHeapBytes()
	var growthMiB int64
	synctest.Test(t, func(t *testing.T) {
		for range subscriptionCount { // No subscriber takes its batch before the context ends.
			go func() { _ = newBatchQueue(nil).sendBatch(t.Context(), buildTestBatch(t), listTestChanges) }()
		}
		synctest.Wait()
		growthMiB = (MeasureLiveHeapBytes() - initialBytes) >> 20
	})
	require.Less(t, growthMiB, int64(subscriptionCount), "expected at most two batches per subscription")
	knownbugtest.ExpectFailure(t, `is not less than "50"`, func(t require.TestingT) {
		require.Less(t, growthMiB, int64(50))
	})
}

func TestDeniedBacklogEndsFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		queue := newBatchQueue(cancel)
		for range 2 {
			go func() {
				_ = queue.sendBatch(ctx, buildTestBatch(t), func(client.Cursor) iter.Seq2[client.Change, error] {
					return func(yield func(client.Change, error) bool) { yield(client.Change{}, client.ErrDenied) }
				})
			}()
		}
		synctest.Wait()
		<-queue.batches
		synctest.Wait()
		require.ErrorContains(t, context.Cause(ctx), "cannot read a backlog")
	})
}

// MeasureLiveHeapBytes is exported for package agent_test.
func MeasureLiveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
