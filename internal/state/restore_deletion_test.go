package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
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

func TestLaterWritesIncludeEscrow(t *testing.T) {
	f := newEscrowFixture(t, buildPolicy(2, 0))
	listLaterWrites := func(sequence uint64) []string {
		f.executeBlock()
		known, err := f.machine.GetDatabase().Acquire(mvcc.Latest)
		require.NoError(t, err)
		defer known.Release()
		names, _, err := ListLaterWrites(known, sequence, 10)
		require.NoError(t, err)
		return names
	}
	createdSequence := f.machine.GetHead().Sequence
	require.Equal(t, []string{"the escrow"}, listLaterWrites(createdSequence-1))
	require.Empty(t, listLaterWrites(createdSequence))

	destruction := f.fileRequest(actionDestroy)
	f.approveRequest(destruction, 0)
	pendingSequence := f.machine.GetHead().Sequence
	f.approveRequest(destruction, 1)
	require.Equal(t, []string{"the escrow"}, listLaterWrites(pendingSequence))
}
