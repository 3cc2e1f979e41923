package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

func TestLaggingWatcherIsDistinguishedFromSkippedChange(t *testing.T) {
	put := history.Operation{Kind: history.Put, Outcome: history.OK, Version: 1, Position: history.Position{Sequence: 5}}
	watch := history.Operation{Kind: history.Watch, Outcome: history.OK, LastChange: 2, Position: history.GetBlockEnd(9)}
	expectedKinds := map[uint64]ViolationKind{0: MissedChange, 3: LaggingWatcher, 5: LaggingWatcher, 6: MissedChange}
	for cursorSequence, expectedKind := range expectedKinds {
		var result Result
		watch.Version = cursorSequence
		checkObservations([]entry{{Operation: put}}, []entry{{Operation: watch}}, &result)
		require.Len(t, result.Violations, 1)
		require.Equal(t, expectedKind, result.Violations[0].Kind, "cursorSequence=%d", cursorSequence)
	}
}
