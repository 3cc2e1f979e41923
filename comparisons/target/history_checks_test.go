package target

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// buildHistory returns two sequential puts to one key and then a read. Positions and versions are 1 and 2.
func buildHistory(readWriteID, readVersion uint64) []history.Operation {
	operations := []history.Operation{
		{Kind: history.Put, RequestID: 1, WriteID: 1, Version: 1},
		{Kind: history.Put, RequestID: 2, WriteID: 2, Version: 2},
		{Kind: history.Get, WriteID: readWriteID, Version: readVersion, LastChange: readVersion},
	}
	for index := range operations {
		operation := &operations[index]
		operation.Outcome, operation.Position.Sequence = history.OK, operation.Version
		operation.InvokeNs, operation.ReturnNs = int64(10*index), int64(10*index+5)
	}
	return operations
}

func TestHistoryChecksDetectWrongReads(t *testing.T) {
	checkRevisions := func(operations []history.Operation) checker.Result {
		return CheckRevisions(operations, checker.Options{})
	}
	for name, checkHistory := range map[string]func([]history.Operation) checker.Result{"per key": checkEachKey, "revisions": checkRevisions} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, checkHistory(buildHistory(2, 2)).Violations)
			for expectedKind, operations := range map[checker.ViolationKind][]history.Operation{
				checker.StaleRead: buildHistory(1, 1), checker.PhantomValue: buildHistory(3, 2), checker.DuplicateWrite: buildHistory(1, 2),
			} {
				violations := checkHistory(operations).Violations
				require.NotEmpty(t, violations, expectedKind)
				require.Equal(t, expectedKind, violations[0].Kind)
			}
		})
	}
}
