package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestApplyNamesOwnCompanyInCopiedTrustFile(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	require.NoError(t, config.SaveTrust(c.getPath(lastMember, provisioning.TrustFile), c.loadCompany(0).trust))
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{}))
	require.Equal(t, "org5", c.loadCompany(lastMember).trust.Company)
}

func TestEnterNamesOwnCompanyInCopiedTrustFile(t *testing.T) {
	c := newTestCluster(t)
	trust, path := c.loadCompany(0).trust, c.getPath(lastMember, provisioning.TrustFile)
	entry := &wire.CompanyEntry{Member: c.loadDescription(c.getPath(lastMember, provisioning.DescriptionFile)).Member}
	for _, change := range []*wire.ClusterChange{{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}, {Kind: &wire.ClusterChange_AddMember{AddMember: entry}}} {
		members, err := trust.Members.ApplyStep(&wire.MemberListStep{Sequence: 1, Change: wire.Encode(change)})
		require.NoError(t, err)
		trust.Members = members
	}
	require.NoError(t, config.SaveTrust(path, trust))
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), c.genesis, path, c.now))
	require.Equal(t, "org5", c.loadCompany(lastMember).trust.Company)
}
