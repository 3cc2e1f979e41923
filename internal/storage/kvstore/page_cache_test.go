package kvstore

import (
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestPreloadReadsTheNewestValueFilesUpToItsLimit(t *testing.T) {
	const fileCount, valueBytes = 3 * preloadReaderCount, preloadReadBytes * 3 / 2
	var mutex sync.Mutex
	offsetsByPath := map[string][]int64{}
	store, err := openDirectory(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if mutex.Lock(); operation.Kind == errorfs.OpFileReadAt {
			offsetsByPath[operation.Path] = append(offsetsByPath[operation.Path], operation.Offset)
		}
		mutex.Unlock()
		return nil
	}))).openStore()
	require.NoError(t, err)
	store.values.targetFileBytes = valueBytes
	for index := range fileCount {
		require.NoError(t, applyWrites(store, []mvcc.Write{{Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}}))
	}
	preloadValues := func(maxBytes uint64) map[string][]int64 {
		clear(offsetsByPath)
		store.PreloadValues(maxBytes)
		require.Zero(t, store.current.snapshotCount.Load())
		return offsetsByPath
	}

	require.Len(t, preloadValues(math.MaxUint64), fileCount)
	for path, offsets := range offsetsByPath {
		require.Equal(t, []int64{0, preloadReadBytes}, offsets, path)
	}

	require.NotEmpty(t, preloadValues(valueBytes))
	for number := range uint64(fileCount - preloadReaderCount) {
		require.NotContains(t, offsetsByPath, store.files.getPath(number+1, valueFileSuffix))
	}

	require.NoError(t, store.Close())
	require.Empty(t, preloadValues(math.MaxUint64))
}
