package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

// A suspended replica has erased its keys. The second block stands for the installation of those after the move.
func TestRecoveryIsRecognizedBesideMovedDataWithoutKeys(t *testing.T) {
	c := newTestCluster(t)
	restore, first, second := c.planSourceBeforeRevocation()
	movedPath := c.moveDataAside(false)
	require.NoError(t, os.RemoveAll(filepath.Join(movedPath, "keys")))
	path, movedName := filepath.Split(movedPath)
	require.NoError(t, datadir.MarkRecovered(vfs.Default, path, []string{movedName}, c.genesis.ClusterID, second.Sequence))

	c.writeWAL(0, c.buildDecisionRecords(0, first))
	require.ErrorContains(t, restore.approvePlan(0, ApprovalOptions{}), movedPath, "an earlier copy is no recovery")
	require.NoError(t, os.RemoveAll(filepath.Join(path, "current", "wal")))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second))
	require.NoError(t, restore.approvePlan(0, ApprovalOptions{}))
}
