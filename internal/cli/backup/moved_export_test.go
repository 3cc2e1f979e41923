package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
)

// moveCheckpointAside moves org1's data aside with a checkpoint after two blocks, and returns the first.
func (c *testCluster) moveCheckpointAside() (movedPath string, first *operation.Block) {
	first = c.buildBlock(nil, c.signGrant("spiffe://org2.example/", true, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first, c.buildBlock(first)))
	company := c.loadCompany(0)
	require.NoError(c, company.useStore(company.replica.DataDirectory, c.genesis, func(directory *datadir.Directory, store *kvstore.Store) error {
		wal, records, err := directory.OpenWAL()
		require.NoError(c, err)
		require.NoError(c, wal.Close())
		_, err = node.ReplayDisk(c.genesis, store, records, mvcc.Latest)
		return err
	}))
	return c.moveDataAside(true), first
}

func TestExportReportsDamagedValueInLaterMovedData(t *testing.T) {
	c := newTestCluster(t)
	movedPath, first := c.moveCheckpointAside()
	statePath, value := filepath.Join(movedPath, "state"), c.loadDescription(c.getPath(0, provisioning.DescriptionFile)).Keys.IssuerWrappingKey.PublicKey
	names := disktest.FindFilesContaining(t, vfs.Default, statePath, value)
	require.Len(t, names, 1)
	path := filepath.Join(statePath, names[0])
	disktest.FlipBit(t, vfs.Default, path, bytes.Index(readFile(t, path), value))
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	movedName, err := c.loadCompany(0).selectMovedData()
	require.NoError(t, err)
	require.Equal(t, filepath.Base(movedPath), movedName, "the replay does not read the damaged value")
	c.requireEarlierExportOnlyOnRequest(movedPath, first.Sequence)
}

func (c *testCluster) requireExportError(sequence uint64, movedPath string) {
	path := filepath.Join(c.TempDir(), "export")
	_, err := c.loadCompany(0).Export(c.Context(), path, sequence, nil)
	require.ErrorContains(c, err, movedPath+" may hold saved writes")
	require.NoFileExists(c, path)
}

// requireEarlierExportOnlyOnRequest takes the last decision that org1's disk can export without movedPath.
func (c *testCluster) requireEarlierExportOnlyOnRequest(movedPath string, earlierSequence uint64) {
	c.requireExportError(mvcc.Latest, movedPath)
	require.Equal(c, earlierSequence, c.planRestore(1, c.exportDisk(0, earlierSequence)).plan.Sequence)
	require.NoError(c, os.Rename(movedPath, filepath.Join(c.TempDir(), "moved")))
	require.Equal(c, earlierSequence, c.planRestore(1, c.exportDisk(0, mvcc.Latest)).plan.Sequence)
}

func TestExportReportsUnreadableMovedData(t *testing.T) {
	c := newTestCluster(t)
	_, first, second := c.planSourceBeforeRevocation()
	movedPath := c.moveDataAside(false)
	c.requireExportError(mvcc.Latest, movedPath)
	c.requireExportError(second.Sequence, movedPath)
	c.writeWAL(0, c.buildDecisionRecords(0, first)) // A recovery from peers that lag.
	c.requireEarlierExportOnlyOnRequest(movedPath, first.Sequence)
}

func TestExportUsesCurrentDataForSequenceBeforeMovedCheckpoint(t *testing.T) {
	c := newTestCluster(t)
	_, first := c.moveCheckpointAside()
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	info, err := c.loadCompany(0).Export(t.Context(), filepath.Join(t.TempDir(), "export"), first.Sequence, nil)
	require.NoError(t, err)
	require.Equal(t, first.Sequence, info.Sequence)
}
