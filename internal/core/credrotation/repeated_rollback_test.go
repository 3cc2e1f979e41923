package credrotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// selectAfterRollbacks saves a revocation after versions 1 and 2 of v0.4.0, and then rolls back to each of versions.
func selectAfterRollbacks(t *testing.T, versions ...int) Record {
	revoking := Record{Generation: 2, Version: 3}
	revoking.AddRequest(4, true)
	history := []Record{{}, {Generation: 1}, {Generation: 2}, revoking}
	for _, version := range versions {
		history = append(history, history[version])
	}
	readVersion := func(version uint64) (StoredRecord, error) {
		return StoredRecord{Record: history[version], Version: version}, nil
	}
	current, _ := readVersion(uint64(len(history) - 1))
	selected, err := SelectRecord(current, readVersion)
	require.NoError(t, err)
	return selected.Record
}

func TestRepeatedRollbackToEarlierReleasesRecordKeepsRevocation(t *testing.T) {
	expected := Record{Version: 3, Generation: 2, RequiredGeneration: 4, IsRevoking: true, IsUnverified: true}
	for _, versions := range [][]int{{2}, {2, 2}, {1, 1, 1}, {2, 1}, {2, 2, 1, 1}, {3, 2, 2}} {
		require.Equal(t, expected, selectAfterRollbacks(t, versions...), "versions=%v", versions)
	}
}

func TestRollbacksToTwoRecordsOfEarlierReleaseKeepRevocation(t *testing.T) {
	selected := selectAfterRollbacks(t, 1, 2)
	knownbugtest.ExpectFailure(t, `expected: int\(4\) actual : uint64\(0x0\)`, func(t require.TestingT) {
		require.EqualValues(t, 4, selected.RequiredGeneration)
	})
}
