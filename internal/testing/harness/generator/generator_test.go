package generator

import (
	"bytes"
	"compress/flate"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func buildGenerator(t testing.TB, target Target, phases string) *Generator {
	definition, err := workload.Parse(fmt.Appendf(nil, `{"name": "test", "seed": 3, "replica_count": 4, "session_count": 10, "key_count": 1000,
		"key_length": {"min": 20, "max": 40}, "value_sizes": [{"bytes": 13, "weight": 3}, {"bytes": 99, "weight": 0}, {"bytes": 1024, "weight": 1}],
		"rotation_interval": "1m", "phases": [%s]}`, phases))
	require.NoError(t, err)
	dataset, err := NewDataset(definition, []string{"org1", "org2"})
	require.NoError(t, err)
	return New(definition, dataset, target, 0)
}

const readPhase = `{"name": "read", "duration": "200ms", "rate": 1000, "mix": {"get": 1}, "read_keys": {"distribution": "uniform"}}`

func TestKeysAreDistinctAndWithinLength(t *testing.T) {
	dataset := buildGenerator(t, nil, readPhase).dataset
	keys, lengths := map[string]bool{}, map[int]bool{}
	for index := range uint32(20000) {
		key := dataset.BuildKey(index)
		require.True(t, len(key) >= 20 && len(key) <= 40 && strings.HasPrefix(key, dataset.Namespaces[index%70]+"/"), key)
		keys[key], lengths[len(key)] = true, true
	}
	require.Len(t, keys, 20000)
	require.Len(t, lengths, 21)
}

func TestValuesAreIncompressibleAndIdentifiable(t *testing.T) {
	dataset := buildGenerator(t, nil, readPhase).dataset
	var concatenated []byte
	countBySize := map[int]int{}
	for writeID := range uint64(4000) {
		value := dataset.BuildValue(writeID)
		concatenated = append(concatenated, value...)
		countBySize[len(value)]++
		identified, isValid := dataset.IdentifyValue(value)
		require.True(t, isValid)
		require.Equal(t, writeID, identified)

		modified := slices.Clone(value)
		modified[int(writeID)%len(value)] ^= 1
		for _, corrupt := range [][]byte{modified, value[:len(value)-1], append(value, 0), nil} {
			_, isValid := dataset.IdentifyValue(corrupt)
			require.False(t, isValid)
		}
	}
	require.Len(t, countBySize, 2)
	require.InEpsilon(t, 1000, countBySize[1024], 0.1)

	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(concatenated)
	require.NoError(t, errors.Join(err, writer.Close()))
	require.GreaterOrEqual(t, compressed.Len(), len(concatenated))
}

func TestDistributionsHaveExpectedFrequencies(t *testing.T) {
	const drawCount = 100000
	// Over 4 items, the Zipf weights for theta 1 are 12/25, 6/25, 4/25 and 3/25.
	for _, testCase := range []struct {
		distribution workload.Distribution
		written      []uint32
		expected     []float64
	}{
		{workload.Distribution{Name: workload.Uniform}, nil, []float64{0.25, 0.25, 0.25, 0.25}},
		{workload.Distribution{Name: workload.Sequential}, nil, []float64{0.25, 0.25, 0.25, 0.25}},
		{workload.Distribution{Name: workload.Zipf, Theta: new(1.0)}, nil, []float64{0.48, 0.24, 0.16, 0.12}},
		{workload.Distribution{Name: workload.Hotspot, HotKeyCount: new(1), HotFraction: new(0.7)}, nil, []float64{0.7, 0.1, 0.1, 0.1}},
		{workload.Distribution{Name: workload.Hotspot, HotKeyCount: new(4), HotFraction: new(0.1)}, nil, []float64{0.25, 0.25, 0.25, 0.25}},
		{workload.Distribution{Name: workload.Latest}, nil, []float64{0.12, 0.16, 0.24, 0.48}},
		{workload.Distribution{Name: workload.Latest}, []uint32{1, 0}, []float64{0.48, 0.24, 0.12, 0.16}},
	} {
		items := newPopulation(4)
		items.written = testCase.written
		drawItem := items.newSampler(&testCase.distribution, rand.New(rand.NewPCG(1, 2)))
		frequencies := make([]float64, 4)
		for range drawCount {
			frequencies[drawItem()] += 1.0 / drawCount
		}
		require.InDeltaSlice(t, testCase.expected, frequencies, 0.01, testCase.distribution.Name)
	}
}

func TestScheduleFollowsRatesAndIsReproducible(t *testing.T) {
	const phases = `{"name": "flat", "duration": "2s", "rate": 10000, "mix": {"get": 3, "put": 1},
			"read_keys": {"distribution": "uniform"}, "write_keys": {"distribution": "uniform"}},
		{"name": "ramp", "duration": "2s", "rate": 0, "end_rate": 20000, "mix": {"txn": 1}, "txn_key_count": 3,
			"write_keys": {"distribution": "hotspot", "hot_key_count": 1, "hot_fraction": 1}}`
	generator, repeated := buildGenerator(t, nil, phases), buildGenerator(t, nil, phases)
	requests := generator.BuildSchedule()
	require.Equal(t, requests, repeated.BuildSchedule())
	require.Equal(t, generator.operations, repeated.operations)

	countBySecond, writeCount, longGapCount := make([]float64, 4), 0, 0
	for index, request := range requests[1:] {
		gap := request.IntendedTime - requests[index].IntendedTime
		require.GreaterOrEqual(t, gap, time.Duration(0))
		countBySecond[request.IntendedTime/time.Second]++
		if request.IntendedTime < 2*time.Second && request.IsWrite {
			writeCount++
		}
		if request.IntendedTime < 2*time.Second && gap > 100*time.Microsecond {
			longGapCount++
		}
	}
	require.InEpsilonSlice(t, []float64{10000, 10000, 5000, 15000}, countBySecond, 0.05)
	require.InEpsilon(t, 5000, writeCount, 0.05)
	require.InEpsilon(t, 20000/2.718, longGapCount, 0.05, "a fraction 1/e of exponential gaps exceeds the mean")

	transaction := generator.operations[len(generator.operations)-3:]
	require.Equal(t, []uint32{0, 1, 2}, []uint32{transaction[0].Key, transaction[1].Key, transaction[2].Key})
	require.Equal(t, transaction[0].RequestID, transaction[2].RequestID)
}

// barrierTarget answers no read until all expected reads have arrived.
type barrierTarget struct {
	Target
	remainingCount atomic.Int64
	allArrived     chan struct{}
}

func (b *barrierTarget) Get(ctx context.Context, _ int, _ string) (Answer, error) {
	if b.remainingCount.Add(-1) == 0 {
		close(b.allArrived)
	}
	select {
	case <-b.allArrived:
		return Answer{Outcome: history.NotFound}, nil
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}

func TestLoadIsOpenLoopAndNeverEarly(t *testing.T) {
	target := &barrierTarget{allArrived: make(chan struct{})}
	generator := buildGenerator(t, target, readPhase)
	requests := generator.BuildSchedule()
	target.remainingCount.Store(int64(len(requests)))
	require.NoError(t, generator.RunSchedule(t.Context(), progress.NewLog(t.Output()), requests, time.Now()))
	for _, request := range requests {
		require.True(t, request.IsAnswered)
		require.GreaterOrEqual(t, request.SendTime, request.IntendedTime)
		require.GreaterOrEqual(t, request.EndTime, requests[len(requests)-1].IntendedTime)
	}
}

func TestRequestsBeyondMaxLagFailUnsent(t *testing.T) {
	generator := buildGenerator(t, nil, readPhase)
	requests := generator.BuildSchedule()
	require.NoError(t, generator.RunSchedule(t.Context(), progress.NewLog(t.Output()), requests, time.Now().Add(-2*maxLag)))
	require.Equal(t, map[string]int{errOverloaded.Error(): len(requests)}, generator.GetErrorCounts())
	require.False(t, slices.ContainsFunc(requests, func(request Request) bool { return request.IsAnswered }))
}

func TestCheckSupportRejectsListsOnTargetWithoutThem(t *testing.T) {
	require.NoError(t, buildGenerator(t, nil, readPhase).CheckSupport())
	require.ErrorContains(t, buildGenerator(t, nil, strings.Replace(readPhase, `"get"`, `"list"`, 1)).CheckSupport(), "mix.list")
}

// batchRecorder records the value bytes of each transaction.
type batchRecorder struct {
	Target
	byteCounts chan int
}

func (b batchRecorder) Write(_ context.Context, _ int, writes []Write) (Answer, error) {
	byteCount := 0
	for _, write := range writes {
		byteCount += len(write.Value)
	}
	b.byteCounts <- byteCount
	return Answer{Outcome: history.OK}, nil
}

func TestLoadKeysFillsTransactionsByActualValueSizes(t *testing.T) {
	target := batchRecorder{byteCounts: make(chan int, 1000)}
	generator := buildGenerator(t, target, readPhase)
	generator.dataset.Namespaces = generator.dataset.Namespaces[:1]
	generator.dataset.valueSizes[2].Bytes = 100 << 10 // A quarter of the 1,000 values.
	require.NoError(t, generator.LoadKeys(t.Context(), progress.NewLog(t.Output()), 1))
	require.Len(t, generator.operations, 1000)
	require.Less(t, len(target.byteCounts), 35)
	for len(target.byteCounts) > 0 {
		require.LessOrEqual(t, <-target.byteCounts, maxLoadBatchBytes)
	}
}
