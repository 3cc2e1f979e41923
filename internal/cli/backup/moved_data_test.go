package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

const firstSegmentName, firstMirrorName = "00000000000000000001.wal", "00000000000000000001.mirror.wal.tmp"

func (c *testCluster) damageWAL(walPath string, names ...string) {
	for _, name := range names {
		require.NoError(c, os.WriteFile(filepath.Join(walPath, name), []byte("damaged"), 0o600))
	}
}

func TestExportReadsDamagedSegmentFromItsMirror(t *testing.T) {
	c := newTestCluster(t)
	_, _, second := c.planSourceBeforeRevocation()
	c.damageWAL(c.getPath(0, provisioning.ReplicaDataDirectory, "current", "wal"), firstSegmentName)
	require.Equal(t, second.Sequence, c.planRestore(1, c.exportDisk(0, mvcc.Latest)).plan.Sequence)
}

// moveDataAside leaves org1 with an empty disk, as its replica does after it has found damage.
func (c *testCluster) moveDataAside(isReadable bool) (movedPath string) {
	replica := c.loadCompany(0).replica
	movedPath, err := datadir.MoveAside(vfs.Default, replica.DataDirectory)
	require.NoError(c, err)
	if !isReadable {
		c.damageWAL(filepath.Join(movedPath, "wal"), firstSegmentName, firstMirrorName)
	}
	directory, err := datadir.OpenDirectory(vfs.Default, replica.DataDirectory, datadir.Owner{ClusterID: c.genesis.ClusterID, Member: replica.Company})
	require.NoError(c, err)
	require.NoError(c, directory.Close())
	return movedPath
}

// planSourceBeforeRevocation returns the source's block, and the next one, which only org1's disk holds.
func (c *testCluster) planSourceBeforeRevocation() (restore *testRestore, first, second *operation.Block) {
	first = c.buildBlock(nil, c.signGrant("spiffe://org2.example/", true, true))
	second = c.buildBlock(first, c.signRevocation(stalePrincipal))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second))
	return c.planRestore(0, c.exportDisk(0, first.Sequence)), first, second
}

func TestApplyReportsDataThatWasMovedAside(t *testing.T) {
	c := newTestCluster(t)
	restore, first, _ := c.planSourceBeforeRevocation()
	c.discardsLaterWrites = false
	skipsDisk := ApprovalOptions{DiskOptions: DiskOptions{SkipsOwnDisk: true}}
	require.NoError(t, restore.approveByMembers(1, 2, 3, 4).approvePlan(0, skipsDisk))
	require.NoError(t, provisioning.RemoveRestoreFiles(c.getPath(0)))
	c.moveDataAside(true)
	require.ErrorContains(t, restore.applyRestore(0, ApplyOptions{}), stalePrincipal)
	restore.approvals = restore.approvals[:4]
	require.NoError(t, restore.approvePlan(0, skipsDisk))
	options := ApplyOptions{SourcePath: restore.source.GetPath()}
	require.ErrorContains(t, restore.applyRestore(0, options), stalePrincipal)
	c.writeWAL(0, c.buildDecisionRecords(0, first)) // A recovery from peers that lag.
	require.ErrorContains(t, restore.applyRestore(0, options), stalePrincipal)
}

func TestApprovalReportsRevocationInDataThatWasMovedAside(t *testing.T) {
	c := newTestCluster(t)
	restore, _, second := c.planSourceBeforeRevocation()
	c.moveDataAside(true)
	c.moveDataAside(true) // The second one is empty.
	require.Equal(t, second.Sequence, c.planRestore(1, c.exportDisk(0, mvcc.Latest)).plan.Sequence)
	c.discardsLaterWrites = false
	require.ErrorContains(t, restore.approvePlan(0, ApprovalOptions{}), stalePrincipal)
}

func TestRestoreReportsUnreadableDataThatWasMovedAside(t *testing.T) {
	c := newTestCluster(t)
	restore, first, second := c.planSourceBeforeRevocation()
	restore.approveByMembers(1, 2, 3, 4)
	c.discardsLaterWrites = false
	options := ApplyOptions{SourcePath: restore.source.GetPath()}
	movedPath := c.moveDataAside(false)
	require.ErrorContains(t, restore.applyRestore(0, options), movedPath)
	require.ErrorContains(t, restore.approvePlan(0, ApprovalOptions{}), movedPath)
	require.NoError(t, restore.applyRestore(0, ApplyOptions{IsDryRun: true, DiskOptions: DiskOptions{SkipsOwnDisk: true}}))

	require.NoError(t, restore.approvePlan(0, ApprovalOptions{DiskOptions: DiskOptions{SkipsOwnDisk: true}}))
	options.IsDryRun = true
	require.NoError(t, restore.applyRestore(0, options))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second))
	require.ErrorContains(t, restore.applyRestore(0, options), stalePrincipal, "the readable data is still compared")
}

func TestRestoreIgnoresUnreadableDataThatRecoveryHasReplaced(t *testing.T) {
	c := newTestCluster(t)
	restore, first, second := c.planSourceBeforeRevocation()
	movedPath := c.moveDataAside(false)
	c.writeWAL(0, c.buildDecisionRecords(0, first, second))
	require.ErrorContains(t, restore.approvePlan(0, ApprovalOptions{}), movedPath)

	// The genesis keys stand for those that the recovery has installed.
	keyPath := c.getPath(0, provisioning.ReplicaDataDirectory, "current", "keys")
	require.NoError(t, os.CopyFS(keyPath, os.DirFS(filepath.Join(movedPath, "keys"))))
	require.NoError(t, os.RemoveAll(filepath.Join(movedPath, "keys")))
	require.ErrorContains(t, restore.approvePlan(0, ApprovalOptions{}), movedPath, "without the moved keys, a copy looks the same")

	otherKeyPath := c.getPath(1, provisioning.ReplicaDataDirectory, "current", "keys")
	require.NoError(t, os.CopyFS(filepath.Join(movedPath, "keys"), os.DirFS(otherKeyPath)))
	require.NoError(t, restore.approvePlan(0, ApprovalOptions{}))
	require.FileExists(t, c.exportDisk(0, mvcc.Latest))
}

func TestEarlierCopyBesideUnreadableDataIsNoRecovery(t *testing.T) {
	c := newTestCluster(t)
	restore, first, _ := c.planSourceBeforeRevocation()
	movedPath := c.moveDataAside(false)
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	keyPath := c.getPath(0, provisioning.ReplicaDataDirectory, "current", "keys")
	require.NoError(t, os.CopyFS(keyPath, os.DirFS(filepath.Join(movedPath, "keys"))))
	require.ErrorContains(t, restore.approvePlan(0, ApprovalOptions{}), movedPath)
	c.requireExportError(mvcc.Latest, movedPath)
}

func TestRestoreIgnoresMovedDataOfPreviousCluster(t *testing.T) {
	c := newTestCluster(t)
	restore, _, _ := c.planSourceBeforeRevocation()
	c.moveDataAside(false)
	require.NoError(t, restore.approveByMembers(1, 2, 3, 4).applyRestore(0, ApplyOptions{DiskOptions: DiskOptions{SkipsOwnDisk: true}}))
	require.NoError(t, c.loadCompany(0).useOwnDisk(false, func(*diskState) error { return nil }))
}
