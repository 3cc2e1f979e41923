package gateways

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func measureHeapBytes() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second one empties each sync.Pool.
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

// The replicas are other processes, and no other test runs meanwhile, so the heap is the host's.
func TestH3WatchStartsWithOneReadAndCostsAKibibyte(t *testing.T) {
	const watchCount = 2000
	cluster, ctx := endtoend.StartCluster(t, endtoend.Options{}), endtoend.NewContext(t)
	session := cluster.OpenSession(0)
	endtoend.PutValue(t, session, "org1/default/other", nil)
	initialBytes, initialReadCount := measureHeapBytes(), session.GetClient().GetStatistics().ReadCount
	watchers := make([]*client.SecretWatcher, watchCount)
	const callerCount = 100
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := caller; index < watchCount; index += callerCount {
				watcher, err := session.WatchSecret(ctx, fmt.Sprintf("org1/default/%032d", index))
				if watchers[index] = watcher; assert.NoError(t, err) {
					_, err = watcher.Next(ctx)
					assert.ErrorIs(t, err, client.ErrNotFound)
				}
			}
		})
	}
	callers.Wait()
	time.Sleep(200 * time.Millisecond) // A first hint would make each watch due.
	for _, watcher := range watchers {
		shortContext, cancel := context.WithTimeout(ctx, 100*time.Microsecond)
		_, err := watcher.Next(shortContext)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	readCount := session.GetClient().GetStatistics().ReadCount - initialReadCount
	bytesPerWatch := (measureHeapBytes() - initialBytes) / watchCount
	t.Logf("read_count=%d bytes_per_watch=%d", readCount, bytesPerWatch)
	require.Less(t, int(readCount), watchCount*11/10)
	require.LessOrEqual(t, bytesPerWatch, int64(1<<10))
	t.Run("NextFunc", func(t *testing.T) { testNextFunc(t, session, watchers, initialBytes) })
}

// testNextFunc takes watchers of absent keys.
func testNextFunc(t *testing.T, session *client.Session, watchers []*client.SecretWatcher, initialBytes int64) {
	type result struct {
		value string
		err   error
	}
	ctx, results, goroutineCount := endtoend.NewContext(t), make(chan result, len(watchers)), runtime.NumGoroutine()
	handle := func(secret client.Secret, err error) { results <- result{string(secret.Value), err} }
	for _, watcher := range watchers {
		watcher.NextFunc(ctx, handle)
	}
	require.Less(t, runtime.NumGoroutine(), goroutineCount+len(watchers)/10)
	bytesPerWatch := (measureHeapBytes() - initialBytes) / int64(len(watchers))
	t.Logf("bytes_per_watch=%d", bytesPerWatch)
	require.LessOrEqual(t, bytesPerWatch, int64(1<<10))
	receiveResult := func() result {
		select {
		case received := <-results:
			return received
		case <-ctx.Done():
			return result{err: ctx.Err()}
		}
	}
	for _, value := range []string{"first", "second"} {
		endtoend.PutValue(t, session, fmt.Sprintf("org1/default/%032d", 7), []byte(value))
		require.Equal(t, result{value: value}, receiveResult())
		watchers[7].NextFunc(ctx, handle)
	}
	for _, watcher := range watchers {
		watcher.Close()
		require.ErrorIs(t, receiveResult().err, client.ErrClosed)
	}
	watchers[0].NextFunc(ctx, handle)
	require.ErrorIs(t, receiveResult().err, client.ErrClosed)
	require.Empty(t, results)
}
