package kvstore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

const (
	benchmarkKeyCount   = 2_000_000
	benchmarkValueBytes = 650
	benchmarkBlockKeys  = 100
	// benchmarkCheckpointKeys is about the default checkpoint interval of 16 MiB.
	benchmarkCheckpointKeys = 20_000
)

// stateBenchmark drives a database on the real disk as a replica does: it reads a key, then writes
// the key and a small second record, while checkpoints persist in the background.
type stateBenchmark struct {
	store    *Store
	database *mvcc.Database
	source   *rand.ChaCha8
	random   *rand.Rand
}

func newStateBenchmark(b *testing.B) *stateBenchmark {
	store, err := createDirectory(b, vfs.Default, b.TempDir()).openStore()
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	database, err := mvcc.Open(store)
	require.NoError(b, err)
	source := rand.NewChaCha8([32]byte{})
	return &stateBenchmark{store: store, database: database, source: source, random: rand.New(source)}
}

// buildBenchmarkKey scatters consecutive indexes over the key space.
func buildBenchmarkKey(table byte, index int) []byte {
	return fmt.Appendf(nil, "%ccompany/namespace/%016x", table, uint64(index)*0x9e3779b97f4a7c15)
}

// drawZipfIndex approximates a Zipf distribution with exponent 1.
func (s *stateBenchmark) drawZipfIndex(int) int {
	return int(math.Pow(benchmarkKeyCount, s.random.Float64())) - 1
}

func (s *stateBenchmark) writeKeys(b *testing.B, count int, getIndex func(int) int) {
	checkpoints, finished := make(chan *mvcc.PendingCheckpoint, 2), make(chan struct{})
	var longestPersist time.Duration
	go func() {
		defer close(finished)
		for pending := range checkpoints {
			start := time.Now()
			if snapshot, err := pending.Persist(); err != nil {
				b.Error(err)
			} else {
				snapshot.Release()
			}
			longestPersist = max(longestPersist, time.Since(start))
		}
	}()
	bytesBefore, value := getWrittenBytes(b), make([]byte, benchmarkValueBytes)
	for written := 0; written < count; {
		batch := s.database.Begin()
		for range benchmarkBlockKeys {
			index := getIndex(written)
			key := buildBenchmarkKey('k', index)
			if _, err := batch.Get(key); err != nil {
				b.Fatal(err)
			}
			_, _ = s.source.Read(value)
			batch.Set(key, value)
			batch.Set(buildBenchmarkKey('v', index), value[:60])
			written++
		}
		batch.Commit(s.database.GetSequence()+1, time.Now().UnixNano())
		if written%benchmarkCheckpointKeys == 0 {
			checkpoints <- s.database.Freeze()
		}
	}
	close(checkpoints)
	<-finished
	b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "keys/s")
	b.ReportMetric(float64(longestPersist.Milliseconds()), "longest-persist-ms")
	b.ReportMetric(float64(getWrittenBytes(b)-bytesBefore)/float64(count), "disk-B/key")
}

func (s *stateBenchmark) readKeys(b *testing.B, count int, getIndex func(int) int) {
	for number := range count {
		view, err := s.database.Acquire(mvcc.Latest)
		if err != nil {
			b.Fatal(err)
		}
		if value, err := view.Get(buildBenchmarkKey('k', getIndex(number))); len(value) != benchmarkValueBytes {
			b.Fatalf("value has %d bytes: %v", len(value), err)
		}
		view.Release()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(count), "ns/read")
}

// BenchmarkTwoMillionKeys runs phases that build on each other. Use -benchtime=1x.
func BenchmarkTwoMillionKeys(b *testing.B) {
	state := newStateBenchmark(b)
	drawUniformIndex := func(int) int { return state.random.IntN(benchmarkKeyCount) }
	b.Run("load", func(b *testing.B) { state.writeKeys(b, benchmarkKeyCount, func(index int) int { return index }) })
	b.Run("write-zipf", func(b *testing.B) { state.writeKeys(b, 300_000, state.drawZipfIndex) })
	state.database.Begin().Commit(state.database.GetSequence()+1, time.Now().UnixNano())
	b.Run("read-uniform", func(b *testing.B) { state.readKeys(b, 100_000, drawUniformIndex) })
	b.Run("read-zipf", func(b *testing.B) { state.readKeys(b, 500_000, state.drawZipfIndex) })

	snapshot := state.database.OpenDurableSnapshot()
	chunks := make([][]byte, snapshot.GetChunkCount())
	b.Run("read-chunks", func(b *testing.B) {
		var err error
		for index := range chunks {
			chunks[index], err = snapshot.ReadChunk(index)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(len(chunks)), "chunks")
	})
	restored := newStateBenchmark(b)
	b.Run("restore", func(b *testing.B) {
		restore, err := restored.database.BeginRestore(snapshot.Digest, snapshot.ReadManifest())
		require.NoError(b, err)
		for index, data := range chunks {
			require.NoError(b, restore.AddChunk(index, data))
			chunks[index] = nil
		}
		start := time.Now()
		_, err = restore.Finish()
		require.NoError(b, err)
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "finish-ms")
	})
	b.Run("read-zipf-restored", func(b *testing.B) { restored.readKeys(b, 500_000, restored.drawZipfIndex) })
}
