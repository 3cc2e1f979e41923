package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// Porcupine takes time exponential in the number of concurrent operations, so it checks the keys
// with the most operations among those within these limits.
const (
	porcupineKeyCount          = 200
	porcupineMaxOperationCount = 2000
	porcupineMaxConcurrency    = 10
	porcupineTimeout           = 30 * time.Second
)

// register is the sequential specification of one key. It shares no code with keyState and ignores
// positions, so that a defect in one check does not affect the other.
type register struct {
	isPresent bool
	version   uint64
	writeID   uint64
}

func (r register) applyOperation(operation history.Operation) (bool, register) {
	expectedOutcome, next := history.OK, r
	switch {
	case operation.Kind == history.CompareAndSwap && operation.ExpectedVersion != r.version:
		expectedOutcome = history.Conflict
	case operation.Kind == history.Put || operation.Kind == history.CompareAndSwap:
		next = register{isPresent: true, version: r.version + 1, writeID: operation.WriteID}
	case !r.isPresent:
		expectedOutcome = history.NotFound
	case operation.Kind == history.Delete:
		next.isPresent = false
	}
	// An unknown write that never took effect is linearized after every other operation.
	if operation.Outcome == history.Unknown {
		return true, next
	}
	isLegal := operation.Version == 0 || operation.Version == next.version
	if expectedOutcome == history.OK && operation.Kind != history.Delete {
		isLegal = operation.Version == next.version && operation.WriteID == next.writeID
	}
	return isLegal && operation.Outcome == expectedOutcome, next
}

var registerModel = porcupine.Model{
	Step: func(state, input, _ any) (bool, any) {
		return state.(register).applyOperation(input.(history.Operation))
	},
}

// convertOperation extends the interval by clockError, which orders times only beyond that error.
func convertOperation(operation history.Operation, clockError time.Duration) porcupine.Operation {
	converted := porcupine.Operation{Input: operation, Call: operation.InvokeNs, Return: math.MaxInt64}
	if operation.Outcome != history.Unknown {
		converted.Return = operation.ReturnNs + clockError.Nanoseconds()
	}
	return converted
}

func computeConcurrency(operations []porcupine.Operation) int {
	slices.SortFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var pendingReturns []int64
	concurrency := 0
	for _, operation := range operations {
		pendingReturns = append(slices.DeleteFunc(pendingReturns, func(returnNs int64) bool { return returnNs < operation.Call }), operation.Return)
		concurrency = max(concurrency, len(pendingReturns))
	}
	return concurrency
}

func crossCheckKeys(operations []history.Operation, clockError time.Duration, bases keyBases, result *Result) {
	isRelevant := func(operation *history.Operation) bool {
		return operation.IsValid() && !operation.Kind.IsObservation() && (operation.Outcome == history.Unknown || (operation.IsAnswered() && operation.InvokeNs <= operation.ReturnNs))
	}
	countByKey := map[uint32]int{}
	for index := range operations {
		if isRelevant(&operations[index]) {
			countByKey[operations[index].Key]++
		}
	}
	keysByCount := make([][]uint32, porcupineMaxOperationCount+1)
	for key, count := range countByKey {
		if count >= 2 && count <= porcupineMaxOperationCount {
			keysByCount[count] = append(keysByCount[count], key)
		}
	}
	// After a stall most busy keys exceed the concurrency limit, so there are spare candidates.
	var keys []uint32
	for _, tied := range slices.Backward(keysByCount) {
		if missingCount := 10*porcupineKeyCount - len(keys); missingCount > 0 {
			slices.Sort(tied)
			keys = append(keys, tied[:min(len(tied), missingCount)]...)
		}
	}
	operationsByKey := map[uint32][]porcupine.Operation{}
	for _, key := range keys {
		operationsByKey[key] = nil
	}
	for index := range operations {
		operation := &operations[index]
		if selected, isSelected := operationsByKey[operation.Key]; isSelected && isRelevant(operation) {
			operationsByKey[operation.Key] = append(selected, convertOperation(*operation, clockError))
		}
	}
	maxKeyCount := result.PorcupineKeyCount + porcupineKeyCount
	for _, key := range keys {
		selected := operationsByKey[key]
		if result.PorcupineKeyCount == maxKeyCount || computeConcurrency(selected) > porcupineMaxConcurrency {
			continue
		}
		result.PorcupineKeyCount++
		result.PorcupineOperationCount += len(selected)
		model, base := registerModel, bases.getBase(key)
		model.Init = func() any { return register{base.state.isPresent, base.state.version, base.writeID} }
		switch porcupine.CheckOperationsTimeout(model, selected, porcupineTimeout) {
		case porcupine.Illegal:
			result.Violations.Add(PorcupineMismatch, "the %d operations on key %d are not linearizable", len(selected), key)
		case porcupine.Unknown:
			result.Violations.Add(IncompleteCheck, "Porcupine exceeded its timeout of %v on key %d", porcupineTimeout, key)
			return
		}
	}
}
