package backup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRemovedCompanyReturnsToRestoredCluster(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}))
	genesis, err := membership.BuildRestoredGenesis(restore.plan, restore.copyServerTrust(1, 2).approveByMembers(0, 1, 2).approvals)
	require.NoError(t, err)
	trustPath := filepath.Join(t.TempDir(), provisioning.TrustFile)
	require.NoError(t, config.SaveTrust(trustPath, config.NewTrust(genesis, genesis.Epoch.MemberList)))
	require.ErrorContains(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now), "as a candidate")
	require.Equal(t, c.genesis.ClusterID, c.loadCompany(lastMember).genesis.ClusterID)

	entry := &wire.CompanyEntry{Member: c.loadDescription(c.getPath(lastMember, provisioning.DescriptionFile)).Member}
	members, err := genesis.Epoch.ApplyStep(&wire.MemberListStep{Change: wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}})})
	require.NoError(t, err)
	require.NoError(t, config.SaveTrust(trustPath, config.NewTrust(genesis, members)))
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	company := c.loadCompany(lastMember)
	require.Equal(t, genesis.ClusterID, company.genesis.ClusterID)
	require.Equal(t, members.Digest, company.trust.Members.Digest)
	require.NoError(t, company.useStore(company.replica.DataDirectory, genesis, func(*datadir.Directory, *kvstore.Store) error { return nil }))
}

func TestPlanNamesEveryEarlierCluster(t *testing.T) {
	c := newTestCluster(t)
	restore, expected := c.planEarlierSource(nil, nil), []wire.Digest{c.genesis.ClusterID}
	for range 3 {
		c.now = c.now.Add(time.Second)
		restore.approveByMembers(quorumMembers...)
		for _, member := range quorumMembers {
			require.NoError(t, restore.applyRestore(member, ApplyOptions{SourcePath: restore.source.GetPath()}))
		}
		genesis, err := membership.BuildRestoredGenesis(restore.plan, restore.approvals)
		require.NoError(t, err)
		restore, expected = c.planRestore(0, c.exportDisk(0, mvcc.Latest)), append(expected, genesis.ClusterID)
		require.Equal(t, expected, restore.plan.ListEarlierClusterIDs())
		require.Greater(t, restore.plan.GetNumberFloor(), genesis.Restore.GetNumberFloor()+audit.AnchorInterval)
	}
}
