package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// feedStream passes operations in parts of partLength. Each horizon is up to horizonDelayNs earlier than it could be.
func feedStream(stream *Stream, operations []record, partLength int, horizonDelayNs int64) {
	sorted := slices.SortedStableFunc(slices.Values(operations), func(a, b record) int { return cmp.Compare(a.InvokeNs, b.InvokeNs) })
	for start := 0; start < len(sorted); start += partLength {
		end := min(start+partLength, len(sorted))
		stream.AddOperations(sorted[start:end], sorted[min(end, len(sorted)-1)].InvokeNs-horizonDelayNs)
	}
}

func checkInParts(operations []record, options Options, partLength int, horizonDelayNs int64) Result {
	stream := NewStream(options)
	feedStream(stream, operations, partLength, horizonDelayNs)
	return stream.Finish()
}

func TestStreamVerdictsMatchCheck(t *testing.T) {
	const historyCount = 4000
	rejectedCount := 0
	for seed := range uint64(historyCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		operations := generateHistory(random, 4+random.IntN(30), 1+random.IntN(3), []float64{0, 0.1, 0.4}[seed%3])
		options, partLength, horizonDelayNs := Options{}, 1+random.IntN(6), random.Int64N(20)
		if seed%2 == 0 {
			options.ClockError = 15
			for index := range operations {
				operations[index].Machine = uint16(index % 2)
			}
		}
		require.Empty(t, checkInParts(operations, options, partLength, horizonDelayNs).Violations, "seed=%d", seed)

		operations = corruptHistory(random, operations)
		expected, actual := Check(operations, options), checkInParts(operations, options, partLength, horizonDelayNs)
		require.Equal(t, len(expected.Violations) > 0, len(actual.Violations) > 0, "seed=%d expected=%v actual=%v", seed, expected.Violations, actual.Violations)
		require.Equal(t, expected.CheckedOperationCount, actual.CheckedOperationCount)
		if len(actual.Violations) > 0 {
			rejectedCount++
		}
	}
	require.Greater(t, rejectedCount, historyCount/4)
}

func TestStreamRetainsFewOperations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	operations := generateHistory(random, 50_000, 10, 0)
	// Key 10 has a write with an unknown outcome, and as many reads as all other keys have operations.
	operations = append(operations, buildUnknown(history.Put, 10, 0, 1<<40))
	for index := range int64(50_000) {
		operations = append(operations, buildNotFound(10, 10*index, 0))
	}
	stream := NewStream(Options{})
	feedStream(stream, operations, 5000, 0)
	require.Less(t, len(stream.early)+len(stream.retained)+len(stream.floors.global)+len(stream.floors.byMachine[0]), 40)
	result := stream.Finish()
	require.Empty(t, result.Violations)
	require.Equal(t, 100_000, result.CheckedOperationCount)
}

func TestStreamFailsOnListsAndTooFewOperations(t *testing.T) {
	require.Equal(t, []ViolationKind{IncompleteCheck}, getKinds(checkInParts([]record{{Kind: history.List, Outcome: history.NotFound}}, Options{}, 1, 0).Violations))
	require.Equal(t, []ViolationKind{IncompleteCheck}, getKinds(checkInParts([]record{buildPut(0, 0, 1, 1)}, Options{MinOperationCount: 2}, 1, 0).Violations))
}
