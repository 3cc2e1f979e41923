package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRecoveryMarkerHoldsOnlyForLaterBlocksOfItsClusterAndMove(t *testing.T) {
	const movedName, sequence = "corrupt-1", 10
	disk, clusterID := vfs.NewMem(), testOwner.ClusterID
	require.NoError(t, openDirectory(t, disk).Close())
	movedPath, err := MoveAside(disk, testPath)
	require.NoError(t, err)
	require.False(t, IsRecoveredAt(disk, testPath, movedName, clusterID, sequence))
	for _, markedSequence := range []uint64{sequence, 2 * sequence} {
		require.NoError(t, MarkRecovered(disk, testPath, []string{movedName}, clusterID, markedSequence))
		require.True(t, IsRecoveredAt(disk, testPath, movedName, clusterID, sequence))
	}
	require.False(t, IsRecoveredAt(disk, testPath, movedName, clusterID, sequence-1))
	require.False(t, IsRecoveredAt(disk, testPath, movedName, wire.Digest{2}, sequence))

	require.NoError(t, disk.Rename(movedPath, disk.PathJoin(testPath, currentDirectoryName)))
	_, err = MoveAside(disk, testPath)
	require.NoError(t, err)
	require.False(t, IsRecoveredAt(disk, testPath, movedName, clusterID, sequence), "the data may have later blocks now")
}
