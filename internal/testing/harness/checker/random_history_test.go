package checker

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// generateHistory executes random operations sequentially, then widens their intervals.
func generateHistory(random *rand.Rand, operationCount, keyCount int, unknownFraction float64) []record {
	type storedKey struct {
		lastPut    record
		isPresent  bool
		lastChange uint64
	}
	records := make([]storedKey, keyCount)
	operations := make([]record, 0, operationCount)
	position := history.Position{Sequence: 1}
	for id := uint64(1); id <= uint64(operationCount); id++ {
		timeNs := int64(id) * 10
		next := record{Outcome: history.OK, Key: uint32(random.IntN(keyCount)), InvokeNs: timeNs - random.Int64N(25), ReturnNs: timeNs + random.Int64N(25)}
		next.Kind = []history.Kind{history.Get, history.Get, history.Get, history.Put, history.CompareAndSwap, history.Delete}[random.IntN(6)]
		stored := &records[next.Key]
		if next.Kind == history.Get || random.IntN(2) == 0 {
			position = history.Position{Sequence: position.Sequence + 1}
		}
		if next.Kind == history.Get {
			next.LastChange, next.Outcome = stored.lastChange, history.NotFound
			if stored.isPresent {
				next.Outcome, next.WriteID, next.Version, next.Position = history.OK, stored.lastPut.WriteID, stored.lastPut.Version, stored.lastPut.Position
			}
			operations = append(operations, next)
			continue
		}
		position.Index++
		next.RequestID, next.WriteID, next.Position = id, id, position
		isUnknown := random.Float64() < unknownFraction
		if random.IntN(2) == 0 {
			next.Version = stored.lastPut.Version
		}
		if next.Kind == history.CompareAndSwap {
			next.ExpectedVersion = []uint64{0, stored.lastPut.Version, stored.lastPut.Version, stored.lastPut.Version + 1}[random.IntN(4)]
		}
		switch {
		case isUnknown && random.IntN(3) == 0: // The request is lost.
		case next.Kind == history.CompareAndSwap && next.ExpectedVersion != stored.lastPut.Version:
			next.Outcome = history.Conflict
		case next.Kind == history.Delete && !stored.isPresent:
			next.Outcome = history.NotFound
		case next.Kind == history.Delete:
			stored.isPresent, stored.lastChange = false, position.Sequence
		default:
			next.Version = stored.lastPut.Version + 1
			*stored = storedKey{lastPut: next, isPresent: true, lastChange: position.Sequence}
		}
		if isUnknown {
			next.Outcome, next.Version, next.Position = history.Unknown, 0, history.Position{}
		}
		operations = append(operations, next)
	}
	return operations
}

// corruptHistory applies one random change, which may leave the history valid.
func corruptHistory(random *rand.Rand, operations []record) []record {
	index := random.IntN(len(operations))
	target, other := &operations[index], operations[random.IntN(len(operations))]
	switch choice := random.IntN(7); {
	case choice == 0:
		return slices.Delete(operations, index, index+1)
	case choice == 1 || target.Outcome == history.Unknown:
		target.InvokeNs, target.ReturnNs = other.InvokeNs, other.ReturnNs
	case choice == 2 && target.Kind == history.Get:
		target.LastChange = uint64(random.IntN(len(operations)))
	case choice == 2:
		target.Position = history.Position{Sequence: 1 + uint64(random.IntN(len(operations))), Index: uint32(random.IntN(3))}
	case choice == 3:
		target.Version = 1 + uint64(random.IntN(4))
	case choice == 4 && target.Kind == history.CompareAndSwap:
		target.ExpectedVersion = uint64(random.IntN(4))
	case target.Kind == history.Get && other.Kind == history.Get:
		other.InvokeNs, other.ReturnNs = target.InvokeNs, target.ReturnNs
		*target = other
	case target.Kind == history.Get || target.Kind == history.Delete:
		target.Outcome = history.NotFound
	case target.Kind == history.CompareAndSwap:
		target.Outcome = history.Conflict
	default:
		target.Key = other.Key
	}
	return operations
}

const modelKeyCount = 2

// orderedStore specifies all keys together with the positions, which are results like any other.
type orderedStore struct {
	registers      [modelKeyCount]register
	putPositions   [modelKeyCount]history.Position
	minLastChanges [modelKeyCount]uint64
	position       history.Position
}

func (s orderedStore) applyOperation(next record) (bool, orderedStore) {
	previous := s.registers[next.Key]
	isLegal, updated := previous.applyOperation(next)
	s.registers[next.Key] = updated
	changeSequence := next.Position.Sequence
	switch {
	case next.Kind == history.Get:
		isLegal = isLegal && next.LastChange >= s.minLastChanges[next.Key] && (next.Outcome != history.OK || next.Position == s.putPositions[next.Key])
		s.position = getLaterPosition(s.position, history.GetBlockEnd(next.LastChange))
	case next.Outcome == history.Unknown:
		if changeSequence = s.position.Sequence; s.position.Index == math.MaxUint32 {
			changeSequence++
		}
	default:
		isLegal = isLegal && next.Position.Compare(s.position) > 0
		s.position = next.Position
	}
	if updated != previous {
		s.minLastChanges[next.Key], s.putPositions[next.Key] = changeSequence, next.Position
	}
	return isLegal, s
}

func searchWithPorcupine(operations []record) bool {
	var converted []porcupine.Operation
	for _, original := range operations {
		next := convertOperation(original, 0)
		// The model cannot enumerate positions, so an unknown write takes the one that a read reported.
		readIndex := slices.IndexFunc(operations, func(read record) bool {
			return read.Kind == history.Get && read.Outcome == history.OK && read.WriteID == original.WriteID
		})
		if original.Outcome == history.Unknown && readIndex >= 0 {
			original.Outcome, original.Version, original.Position = history.OK, operations[readIndex].Version, operations[readIndex].Position
			next.Input = original
		}
		converted = append(converted, next)
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return orderedStore{} },
		Step: func(state, input, _ any) (bool, any) { return state.(orderedStore).applyOperation(input.(record)) },
	}, converted)
}

func TestVerdictsMatchPorcupine(t *testing.T) {
	const historyCount = 10000
	rejectedCount := 0
	for seed := range uint64(historyCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateHistory(random, 4+random.IntN(14), 1+random.IntN(modelKeyCount), []float64{0, 0.2, 0.6}[seed%3])
		require.Empty(t, Check(operations, Options{}).Violations, "seed=%d", seed)
		require.True(t, searchWithPorcupine(operations), "seed=%d", seed)

		operations = corruptHistory(random, operations)
		result := checkOrder(operations, Options{})
		require.Equal(t, searchWithPorcupine(operations), len(result.Violations) == 0, "seed=%d violations=%v operations=%v", seed, result.Violations, operations)
		if len(result.Violations) > 0 {
			rejectedCount++
			continue
		}
		// What passes with positions must also be linearizable without them.
		crossCheckKeys(operations, 0, nil, &result)
		require.Empty(t, result.Violations, "seed=%d", seed)
	}
	require.Greater(t, rejectedCount, historyCount/4)
	t.Logf("both checkers rejected %d of %d corrupted histories", rejectedCount, historyCount)
}

func TestCheckAcceptsLongHistoriesOnHotKeys(t *testing.T) {
	for _, unknownFraction := range []float64{0, 0.002} {
		operations := generateHistory(rand.New(rand.NewPCG(1, 0)), 50000, 3, unknownFraction)
		result := Check(operations, Options{MinOperationCount: 49000})
		require.Empty(t, result.Violations)
	}
}

func BenchmarkCheck(b *testing.B) {
	for name, testCase := range map[string]struct {
		operationCount, keyCount int
		unknownFraction          float64
	}{
		"one_key":          {4_000_000, 1, 0},
		"many_keys":        {4_000_000, 2_000_000, 0},
		"unknown_outcomes": {1_000_000, 100, 0.001},
	} {
		b.Run(name, func(b *testing.B) {
			operations := generateHistory(rand.New(rand.NewPCG(1, 0)), testCase.operationCount, testCase.keyCount, testCase.unknownFraction)
			for b.Loop() {
				require.Empty(b, Check(operations, Options{}).Violations)
			}
		})
	}
}
