package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestFirstStateOfRestoredClusterNeedsNoDisk(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	locked := c.buildBlock(first, c.signGrant(savedPrincipal, true, false))
	c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLockRecords(0, locked))
	otherPath := c.exportDisk(0, first.Sequence)
	restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
	exportFirstState := func(sourcePath string) (Info, error) {
		return c.loadCompany(0).ExportFirstState(t.Context(), filepath.Join(t.TempDir(), "export"), sourcePath, nil)
	}
	_, err := exportFirstState(restore.source.GetPath())
	require.ErrorContains(t, err, "the cluster before the last restore")

	require.NoError(t, restore.applyRestore(0, ApplyOptions{SourcePath: restore.source.GetPath()}))
	expected, err := c.loadCompany(0).Export(t.Context(), filepath.Join(t.TempDir(), "export"), mvcc.Latest, nil)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(c.getPath(0, provisioning.ReplicaDataDirectory)))
	actual, err := exportFirstState(restore.source.GetPath())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = exportFirstState(otherPath)
	require.ErrorContains(t, err, "has digest")
}
