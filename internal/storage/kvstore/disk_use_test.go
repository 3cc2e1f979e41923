package kvstore

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// measureDiskUse overwrites five times the stored bytes. It returns the highest ratio of all files to the keys and
// values, and the bytes appended to files per byte of those writes.
func measureDiskUse(t *testing.T, keyCount int, drawIndex func(*rand.Rand) int) (peakRatio, amplification float64) {
	const commitCount, valueBytes = 500, 650
	model, value, storedBytes := newStoreModel(t, vfs.NewMem()), make([]byte, valueBytes), 0
	model.store.values.targetFileBytes = int64(keyCount) * valueBytes / 80 // As for a state of 5 GiB.
	records := make([]mvcc.Write, keyCount)
	for index := range records {
		records[index] = mvcc.Write{Key: appendRecordKey(nil, 'k', index), Value: value}
		storedBytes += len(records[index].Key) + valueBytes
	}
	require.NoError(t, applyWrites(model.store, records))
	model.random.Shuffle(keyCount, func(a, b int) { records[a], records[b] = records[b], records[a] })
	initialFileCount, indexBytes := model.store.values.lastNumber, int64(0)
	getFileBytes := func(path string) int64 {
		info, err := model.directory.fileSystem.Stat(path)
		require.NoError(t, err)
		return info.Size()
	}
	for range commitCount {
		var writes []mvcc.Write
		for isDrawn := map[int]bool{}; len(writes) < 5*keyCount/commitCount; {
			if index := drawIndex(model.random); !isDrawn[index] {
				isDrawn[index], writes = true, append(writes, records[index])
			}
		}
		require.NoError(t, applyWrites(model.store, writes))
		indexBytes += getFileBytes(model.store.files.getPath(model.store.getLastHeader().number, indexFileSuffix))
		names, err := model.directory.fileSystem.List(model.directory.path)
		require.NoError(t, err)
		var diskBytes int64
		for _, name := range names {
			diskBytes += getFileBytes(model.directory.joinPath(name))
		}
		peakRatio = max(peakRatio, float64(diskBytes)/float64(storedBytes))
	}
	require.NoError(t, model.store.Close())
	appendedBytes := int64(model.store.values.lastNumber-initialFileCount)*model.store.values.targetFileBytes + indexBytes
	return peakRatio, float64(appendedBytes) / float64(5*storedBytes)
}

func TestFilesStayWithinTwiceTheStoredBytes(t *testing.T) {
	const keyCount = 30_000
	for name, drawIndex := range map[string]func(*rand.Rand) int{
		"uniform": func(random *rand.Rand) int { return random.IntN(keyCount) },
		"zipf":    func(random *rand.Rand) int { return int(math.Pow(keyCount, random.Float64())) - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peakRatio, amplification := measureDiskUse(t, keyCount, drawIndex)
			t.Logf("peak ratio %.2f, write amplification %.2f", peakRatio, amplification)
			require.Less(t, peakRatio, 2.0)
			require.Less(t, amplification, 2.5)
		})
	}
}
