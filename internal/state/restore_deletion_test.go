package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterWritesIncludeDeletedNamespace(t *testing.T) {
	const namespace = "org1/deleted"
	f := newFixture(t)
	createdSequence := f.applyOperations(buildCreateNamespace(namespace)).Sequence
	deletedSequence := f.applyOperations(buildDeleteScope(namespace)).Sequence
	f.executeBlock()
	require.NoError(t, f.machine.PersistHead(nil))
	known := f.machine.database.OpenDurableSnapshot()
	defer known.Release()
	for sequence, expected := range map[uint64][]string{createdSequence: {namespace}, deletedSequence: {}} {
		names, _, err := ListLaterWrites(known, sequence, 10)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, names)
	}
}
