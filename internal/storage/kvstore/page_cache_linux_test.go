package kvstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// writePageSizedValues returns a version on the real disk, and its records in random order.
func writePageSizedValues(t testing.TB, recordCount int) (*storeVersion, []mvcc.Write) {
	store, err := createDirectory(t, vfs.Default, t.TempDir()).openStore()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	records := make([]mvcc.Write, recordCount)
	for index := range records {
		key := fmt.Appendf(nil, "%08d", index)
		records[index] = mvcc.Write{Key: key, Value: bytes.Repeat(key, 512)}
	}
	require.NoError(t, applyWrites(store, records))
	rand.Shuffle(recordCount, func(a, b int) { records[a], records[b] = records[b], records[a] })
	return store.current, records
}

func (v *storeVersion) evictPages(t testing.TB) {
	for _, file := range v.files {
		require.NoError(t, unix.Fadvise(int(file.file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
}

func TestCachedReadReportsMissOfPageCache(t *testing.T) {
	version, records := writePageSizedValues(t, 64)
	version.evictPages(t)
	missCount := 0
	for _, record := range records {
		value, err := version.AppendCachedValue(nil, record.Key)
		if errors.Is(err, mvcc.ErrNotCached) {
			missCount++
			value, err = version.Get(record.Key)
		}
		require.NoError(t, err)
		require.Equal(t, record.Value, value)
	}
	if missCount == 0 {
		t.Skip("the file system of the temporary directory evicts no pages, or lacks RWF_NOWAIT")
	}
	require.True(t, slices.ContainsFunc(records, func(record mvcc.Write) bool {
		value, _ := version.AppendCachedValue(nil, record.Key)
		return bytes.Equal(value, record.Value)
	}), "a value that was read is cached")
}

// BenchmarkColdGets reads values that are not in the page cache, in groups as execution does.
func BenchmarkColdGets(b *testing.B) {
	const getCount = 2048
	version, records := writePageSizedValues(b, 50_000)
	for _, hasPrefetch := range []bool{false, true} {
		b.Run(fmt.Sprint("prefetch=", hasPrefetch), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				version.evictPages(b)
				b.StartTimer()
				for group := range slices.Chunk(records[:getCount], mvcc.MaxPrefetchCount) {
					var keys [][]byte
					for _, record := range group {
						keys = append(keys, record.Key)
					}
					if hasPrefetch {
						version.Prefetch(keys)
					}
					for _, key := range keys {
						_, err := version.Get(key)
						require.NoError(b, err)
					}
				}
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*getCount), "µs/get")
		})
	}
}

func TestSweepMovesValuesThatAreNotInPageCache(t *testing.T) {
	version, records := writePageSizedValues(t, 3*mvcc.MaxPrefetchCount)
	store := version.store
	require.NoError(t, applyWrites(store, []mvcc.Write{{Key: records[0].Key}}))
	require.NoError(t, store.runWrite(store.values.expireFilesWithDeadBytes))
	version.evictPages(t)
	require.NoError(t, applyWrites(store, nil))
	for _, record := range records[1:] {
		value, err := store.current.Get(record.Key)
		require.NoError(t, err)
		require.Equal(t, record.Value, value)
	}
	for number := range version.files {
		require.NotContains(t, store.current.files, number)
	}
}
