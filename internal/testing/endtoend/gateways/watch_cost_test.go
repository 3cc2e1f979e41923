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
	runtime.KeepAlive(watchers)
}
