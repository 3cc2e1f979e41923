package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestApplyAcceptsTrustFileOfRestoredCluster(t *testing.T) {
	t.Run("with source", func(t *testing.T) { testLateApply(t, true) })
	t.Run("without source", func(t *testing.T) { testLateApply(t, false) })
}

// testLateApply lets lastMember miss the removal of a member, and then the restore.
func testLateApply(t *testing.T, hasSource bool) {
	c := newTestCluster(t)
	approvers, removal := []int{0, 1, 2}, &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org4"}}
	for _, member := range approvers {
		trust := c.loadCompany(member).trust
		members, err := trust.Members.ApplyStep(&wire.MemberListStep{Sequence: 1, Change: wire.Encode(removal)})
		require.NoError(t, err)
		trust.Members = members
		require.NoError(t, config.SaveTrust(c.getPath(member, provisioning.TrustFile), trust))
	}
	restore := c.planEarlierSource(nil, nil).approveByMembers(approvers...)
	options := ApplyOptions{SourcePath: restore.source.GetPath()}
	require.NoError(t, restore.applyRestore(0, options))
	if !hasSource {
		options.SourcePath = ""
	}
	require.ErrorContains(t, restore.applyRestore(lastMember, options), "by a current trust file")

	current := c.loadCompany(0).trust
	require.NoError(t, config.SaveTrust(c.getPath(lastMember, provisioning.TrustFile), &config.Trust{ClusterID: wire.Digest{1}, Members: current.Members}))
	require.Error(t, restore.applyRestore(lastMember, options), "the trust file of another cluster")

	require.NoError(t, config.SaveTrust(c.getPath(lastMember, provisioning.TrustFile), current))
	require.NoError(t, restore.applyRestore(lastMember, options))
	late := c.loadCompany(lastMember)
	require.Equal(t, current.ClusterID, late.genesis.ClusterID)
	require.Equal(t, current.Members.Digest, late.trust.Members.Digest)
	require.Equal(t, "org5", late.trust.Company)
}

func TestApplyArchivesNoFileThatServersNeed(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	configPath := c.getPath(lastMember, provisioning.IssuerConfigFile)
	issuer, err := config.LoadIssuer(configPath)
	require.NoError(t, err)
	for _, directory := range []string{".", "keys"} {
		issuer.DataDirectory = directory
		require.NoError(t, config.Save(configPath, issuer))
		require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{}), "set it to a new directory")
		archived, err := filepath.Glob(c.getPath(lastMember, directory, archivePrefix+"*"))
		require.NoError(t, err)
		require.Empty(t, archived)
	}
	issuer.DataDirectory = "new"
	require.NoError(t, config.Save(configPath, issuer))
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{}))
}
