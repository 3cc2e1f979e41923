package target

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// checkEachKey checks a history whose positions are per-key version numbers. Linearizability is a
// local property, so the history is linearizable if that of each key is.
func checkEachKey(operations []history.Operation) (total checker.Result) {
	operationsByKey := map[uint32][]history.Operation{}
	for _, operation := range operations {
		if operation.Outcome != history.Failed {
			operationsByKey[operation.Key] = append(operationsByKey[operation.Key], operation)
		}
	}
	for _, keyOperations := range operationsByKey {
		result := checker.Check(keyOperations, checker.Options{})
		total.CheckedOperationCount += result.CheckedOperationCount
		total.UnknownWriteCount += result.UnknownWriteCount
		total.PorcupineKeyCount += result.PorcupineKeyCount
		total.PorcupineOperationCount += result.PorcupineOperationCount
		for _, violation := range result.Violations {
			total.Violations.Add(violation.Kind, "%s", violation.Description)
		}
	}
	return total
}

// CheckRevisions checks a history whose positions are etcd revisions. A put returns no version unless
// etcd also reads the key, so each version is derived: it is the rank among the key's observed revisions.
func CheckRevisions(operations []history.Operation, options checker.Options) checker.Result {
	revisionsByKey := map[uint32][]uint64{}
	for _, operation := range operations {
		if operation.Outcome == history.OK {
			revisionsByKey[operation.Key] = append(revisionsByKey[operation.Key], operation.Position.Sequence)
		}
	}
	// A read also proves the other puts of a transaction with an unknown outcome.
	unknownRequestByWriteID, revisionByRequest := map[uint64]uint64{}, map[uint64]uint64{}
	for _, operation := range operations {
		if operation.Outcome == history.Unknown {
			unknownRequestByWriteID[operation.WriteID] = operation.RequestID
		}
	}
	for _, operation := range operations {
		if requestID, isUnknown := unknownRequestByWriteID[operation.WriteID]; isUnknown && operation.Outcome == history.OK {
			revisionByRequest[requestID] = operation.Position.Sequence
		}
	}
	for _, operation := range operations {
		if revision, isApplied := revisionByRequest[operation.RequestID]; isApplied {
			revisionsByKey[operation.Key] = append(revisionsByKey[operation.Key], revision)
		}
	}
	for key, revisions := range revisionsByKey {
		slices.Sort(revisions)
		revisionsByKey[key] = slices.Compact(revisions)
	}
	for index := range operations {
		if operation := &operations[index]; operation.Outcome == history.OK {
			rank, _ := slices.BinarySearch(revisionsByKey[operation.Key], operation.Position.Sequence)
			operation.Version = uint64(rank) + 1
		}
	}
	return checker.Check(operations, options)
}
