package kvstore

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

// storeBenchmark drives a store on the real disk with the records of the state machine: a write
// replaces a key's record, stores the old one as a version, and deletes the oldest version.
type storeBenchmark struct {
	directory testDirectory
	store     *Store
	random    *rand.Rand
	value     []byte
	// versionCounts holds the number of writes of each key.
	versionCounts []uint32
}

const benchmarkVersionCount = 10

func getProcess(b *testing.B) procfs.Proc {
	process, err := procfs.Self()
	require.NoError(b, err)
	return process
}

func getWrittenBytes(b *testing.B) uint64 {
	counters, err := getProcess(b).IO()
	require.NoError(b, err)
	return counters.WChar
}

func getProcessStatistics(b *testing.B) procfs.ProcStat {
	statistics, err := getProcess(b).Stat()
	require.NoError(b, err)
	return statistics
}

// appendRecordKey builds names of 32 to 80 bytes, and scatters consecutive indexes over the key space.
func appendRecordKey(output []byte, table byte, index int) []byte {
	const padding = "................................................"
	hash := uint64(index) * 0x9e3779b97f4a7c15
	return fmt.Appendf(output, "d%corg%d/namespace1/%016x%s", table, index%7, hash, padding[:hash>>8%49])
}

func (s *storeBenchmark) drawUniformIndex(int) int { return s.random.IntN(len(s.versionCounts)) }

// drawZipfIndex approximates a Zipf distribution with exponent 1.
func (s *storeBenchmark) drawZipfIndex(int) int {
	return int(math.Pow(float64(len(s.versionCounts)), s.random.Float64())) - 1
}

func (s *storeBenchmark) buildCheckpoint(firstNumber int, getIndex func(int) int) (writes []mvcc.Write) {
	values := map[string][]byte{}
	for number := range benchmarkCheckpointKeys {
		index := getIndex(firstNumber + number)
		values[string(appendRecordKey(nil, 'k', index))] = s.value
		versionKey := string(appendRecordKey(nil, 'v', index))
		if version := s.versionCounts[index]; version > 0 {
			values[fmt.Sprintf("%s%09d", versionKey, version)] = s.value
		}
		if s.versionCounts[index]++; s.versionCounts[index] > benchmarkVersionCount {
			oldestKey := fmt.Sprintf("%s%09d", versionKey, s.versionCounts[index]-benchmarkVersionCount)
			if values[oldestKey] != nil {
				delete(values, oldestKey)
			} else {
				values[oldestKey] = nil
			}
		}
	}
	for key, value := range values {
		writes = append(writes, mvcc.Write{Key: []byte(key), Value: value})
	}
	slices.SortFunc(writes, func(first, second mvcc.Write) int { return bytes.Compare(first.Key, second.Key) })
	return writes
}

// writeKeys reports the CPU time of the whole process during the commits.
func (s *storeBenchmark) writeKeys(b *testing.B, count int, getIndex func(int) int) {
	var longestCommit time.Duration
	var cpuSeconds float64
	var recordBytes int
	bytesBefore := getWrittenBytes(b)
	for number := 0; number < count; number += benchmarkCheckpointKeys {
		writes := s.buildCheckpoint(number, getIndex)
		for _, write := range writes {
			recordBytes += len(write.Key) + len(write.Value)
		}
		secondsBefore, start := getProcessStatistics(b).CPUTime(), time.Now()
		require.NoError(b, applyWrites(s.store, writes))
		longestCommit, cpuSeconds = max(longestCommit, time.Since(start)), cpuSeconds+getProcessStatistics(b).CPUTime()-secondsBefore
	}
	b.ReportMetric(cpuSeconds*1e6/float64(count), "cpu-us/write")
	b.ReportMetric(float64(longestCommit.Milliseconds()), "longest-commit-ms")
	b.ReportMetric(float64(getWrittenBytes(b)-bytesBefore)/float64(recordBytes), "write-amplification")
}

// readKeys gets one record if recordCount is 1, scans if it is more, and gets an absent key if it is 0.
func (s *storeBenchmark) readKeys(b *testing.B, count, recordCount int, getIndex func(int) int) {
	snapshot, err := s.store.OpenSnapshot()
	require.NoError(b, err)
	defer snapshot.Release()
	durations, buffer := make([]time.Duration, count), make([]byte, 0, len(s.value))
	var key, value []byte
	for number := range count {
		key = append(appendRecordKey(key[:0], 'k', getIndex(number)), strings.Repeat("!", 1-min(recordCount, 1))...)
		start, visitCount := time.Now(), 0
		if recordCount <= 1 {
			value, err = snapshot.AppendValue(buffer, key)
		} else {
			err = snapshot.Scan(key, nil, func(_, found []byte) bool {
				value, visitCount = found, visitCount+1
				return visitCount < recordCount
			})
		}
		if durations[number] = time.Since(start); err != nil || bytes.Equal(value, s.value) != (recordCount > 0) {
			b.Fatalf("key %q has %d bytes: %v", key, len(value), err)
		}
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[count/2]), "p50-ns")
	b.ReportMetric(float64(durations[count*99/100]), "p99-ns")
}

func (s *storeBenchmark) reportFootprint(b *testing.B) {
	runtime.GC()
	secondsBefore := getProcessStatistics(b).CPUTime()
	for range 5 {
		runtime.GC()
	}
	b.ReportMetric((getProcessStatistics(b).CPUTime()-secondsBefore)*1000/5, "gc-cpu-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(getProcessStatistics(b).ResidentMemory()>>20), "resident-MiB")
	names, err := s.directory.fileSystem.List(s.directory.path)
	require.NoError(b, err)
	var diskBytes int64
	for _, name := range names {
		if info, err := s.directory.fileSystem.Stat(s.directory.joinPath(name)); err == nil {
			diskBytes += info.Size()
		}
	}
	b.ReportMetric(float64(diskBytes>>20), "disk-MiB")
}

func (s *storeBenchmark) reopenStore(b *testing.B) {
	b.StopTimer()
	require.NoError(b, s.store.Close())
	s.store = nil
	runtime.GC()
	secondsBefore := getProcessStatistics(b).CPUTime()
	b.StartTimer()
	var err error
	s.store, err = s.directory.openStore()
	require.NoError(b, err)
	b.ReportMetric(getProcessStatistics(b).CPUTime()-secondsBefore, "cpu-s")
}

func (s *storeBenchmark) runPhases(b *testing.B, keyCount, valueBytes, versionCount int) {
	s.random, s.versionCounts = rand.New(rand.NewPCG(1, 2)), make([]uint32, keyCount)
	s.value = bytes.Repeat([]byte{1}, valueBytes)
	var err error
	s.store, err = s.directory.openStore()
	require.NoError(b, err)
	b.Run("load", func(b *testing.B) {
		s.writeKeys(b, keyCount*versionCount, func(number int) int { return number % keyCount })
	})
	b.Run("footprint", s.reportFootprint)
	b.Run("open", s.reopenStore)
	b.Run("get-uniform", func(b *testing.B) { s.readKeys(b, 100_000, 1, s.drawUniformIndex) })
	b.Run("get-zipf", func(b *testing.B) { s.readKeys(b, 200_000, 1, s.drawZipfIndex) })
	b.Run("get-hot", func(b *testing.B) { s.readKeys(b, 100_000, 1, func(number int) int { return number % 16 }) })
	b.Run("get-absent", func(b *testing.B) { s.readKeys(b, 50_000, 0, s.drawUniformIndex) })
	b.Run("scan-100", func(b *testing.B) { s.readKeys(b, 2000, 100, s.drawUniformIndex) })
	b.Run("scan-1000", func(b *testing.B) { s.readKeys(b, 300, 1000, s.drawUniformIndex) })
	b.Run("write-zipf", func(b *testing.B) { s.writeKeys(b, 1_000_000, s.drawZipfIndex) })
	b.Run("write-uniform", func(b *testing.B) { s.writeKeys(b, 1_000_000, s.drawUniformIndex) })
	b.Run("final-footprint", s.reportFootprint)
	b.Run("final-open", s.reopenStore)
	require.NoError(b, s.store.Close())
}

// BenchmarkStore runs phases that build on each other. Use -benchtime=1x and select one size.
func BenchmarkStore(b *testing.B) {
	// The record of a 64-byte secret has about 200 bytes.
	for _, size := range []struct{ keyCount, valueBytes, versionCount int }{{5e4, 650, benchmarkVersionCount}, {2e6, 650, 1}, {2e6, 200, 1}, {2e6, 200, benchmarkVersionCount}, {20e6, 200, 1}} {
		b.Run(fmt.Sprintf("%dk-%dB-%dv", size.keyCount/1000, size.valueBytes, size.versionCount), func(b *testing.B) {
			(&storeBenchmark{directory: createDirectory(b, vfs.Default, b.TempDir())}).runPhases(b, size.keyCount, size.valueBytes, size.versionCount)
		})
	}
}
