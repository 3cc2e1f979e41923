package backup

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
)

func TestLaterApprovalsKeepKeysOfSentApproval(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	options, unsent := ApplyOptions{SourcePath: restore.source.GetPath()}, *restore
	require.ErrorIs(t, unsent.approvePlan(0, ApprovalOptions{OutputPath: c.getPath(0, "missing", "approval")}), fs.ErrNotExist)
	unsent.approveByMembers(1)
	c.now = c.now.Add(1)
	c.planRestore(0, options.SourcePath).approveByMembers(2)
	for _, member := range quorumMembers {
		require.NoError(t, restore.applyRestore(member, options))
		paths, err := filepath.Glob(c.getPath(member, "keys", "restore-*"))
		require.NoError(t, err)
		require.Empty(t, paths)
	}
}

func TestApplyRefusesApprovalsWithoutOwnLatestOne(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	options, unsent := ApplyOptions{SourcePath: restore.source.GetPath()}, *restore
	require.NoError(t, unsent.approvePlan(0, ApprovalOptions{LiftedCompanies: []string{"org5"}}))
	require.ErrorContains(t, restore.applyRestore(0, options), "do not include the latest one of org1")
	require.NoError(t, os.Remove(provisioning.BuildRestoreApprovalPath(c.getPath(0), restore.plan)))
	require.NoError(t, restore.applyRestore(0, options))
}

func TestDryRunMakesEveryCheck(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	options := ApplyOptions{SourcePath: restore.source.GetPath(), IsDryRun: true}
	require.NoError(t, os.RemoveAll(c.getPath(1, provisioning.ReplicaDataDirectory)))
	require.NoError(t, restore.applyRestore(1, options))
	require.NoDirExists(t, c.getPath(1, provisioning.ReplicaDataDirectory))
	require.Equal(t, c.genesis.ClusterID, c.loadCompany(1).genesis.ClusterID)

	require.ErrorContains(t, restore.applyRestore(1, ApplyOptions{IsDryRun: true}), "must pass --source")
	require.NoError(t, provisioning.RemoveRestoreFiles(c.getPath(1)))
	require.ErrorContains(t, restore.applyRestore(1, options), "approve again before anyone applies")
	require.NoError(t, restore.applyRestore(1, ApplyOptions{}), "an approver without its keys joins like any other company")
}

func TestOutputNeverReplacesAnotherFile(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(1)
	for _, path := range []string{c.getPath(0, provisioning.RootFile), restore.source.GetPath(), c.getPath(1, "approval")} {
		expected := readFile(t, path)
		require.ErrorIs(t, restore.approvePlan(0, ApprovalOptions{OutputPath: path}), fs.ErrExist)
		_, _, err := c.loadCompany(0).WritePlan(path, []string{restore.source.GetPath()}, DiskOptions{}, c.now)
		require.ErrorIs(t, err, fs.ErrExist)
		require.Equal(t, expected, readFile(t, path))
	}
}

// A mount point, which a test cannot create without privileges, must keep its inode too.
func TestApplyEmptiesConfiguredDirectoriesWithoutReplacingThem(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	auditDirectory, statuses := c.loadCompany(0).replica.GetAuditDirectory(), map[string]fs.FileInfo{}
	for _, path := range []string{c.getPath(0, provisioning.IssuerDataDirectory, "000001.log"), filepath.Join(auditDirectory, "changes")} {
		require.NoError(t, os.MkdirAll(path, 0o700))
		status, err := os.Stat(filepath.Dir(path))
		require.NoError(t, err)
		statuses[path] = status
	}
	require.NoError(t, restore.applyRestore(0, ApplyOptions{SourcePath: restore.source.GetPath()}))
	for path, expected := range statuses {
		actual, err := os.Stat(filepath.Dir(path))
		require.NoError(t, err)
		require.True(t, os.SameFile(expected, actual), path)
		require.NoDirExists(t, path)
		archived, err := filepath.Glob(filepath.Join(filepath.Dir(path), archivePrefix+"*", filepath.Base(path)))
		require.NoError(t, err)
		require.Len(t, archived, 1)
	}
}
