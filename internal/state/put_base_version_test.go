package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
)

func TestPutReportsBaseVersionFromRevision2(t *testing.T) {
	f := newFixture(t)
	f.rules = rules.Revision1
	f.applyOperations(buildPut(testKey, "purged"), buildPurge(testKey))
	require.Zero(t, f.applyOperations(buildPut(testKey, "first")).Operations[0].BaseVersion)

	f.rules = rules.Current
	results := f.applyOperations(buildPut(testKey, "second"), buildPurge(testKey), buildPut(testKey, "first")).Operations
	require.Equal(t, []uint64{1, 0, 3}, []uint64{results[0].BaseVersion, results[1].BaseVersion, results[2].BaseVersion})
}
