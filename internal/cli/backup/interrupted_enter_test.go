package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// restoreAndReadmitLastMember returns the files that org5 receives after it has missed a restore.
func (c *testCluster) restoreAndReadmitLastMember() (genesis *membership.Genesis, trustPath string) {
	restore := c.planEarlierSource(nil, c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}))
	genesis, err := membership.BuildRestoredGenesis(restore.plan, restore.copyServerTrust(1, 2).approveByMembers(0, 1, 2).approvals)
	require.NoError(c, err)
	entry := &wire.CompanyEntry{Member: c.loadDescription(c.getPath(lastMember, provisioning.DescriptionFile)).Member}
	members, err := genesis.Epoch.ApplyStep(&wire.MemberListStep{Change: wire.Encode(&wire.ClusterChange{Kind: &wire.ClusterChange_AddMember{AddMember: entry}})})
	require.NoError(c, err)
	trustPath = filepath.Join(c.TempDir(), provisioning.TrustFile)
	require.NoError(c, config.SaveTrust(trustPath, config.NewTrust(genesis, members)))
	return genesis, trustPath
}

func TestEnterIsRepeatableBeforeTrustFileIsReplaced(t *testing.T) {
	c := newTestCluster(t)
	genesis, trustPath := c.restoreAndReadmitLastMember()
	previousTrust := c.loadCompany(lastMember).trust
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))

	require.NoError(t, config.SaveTrust(c.getPath(lastMember, provisioning.TrustFile), previousTrust))
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	expected, err := config.LoadTrust(trustPath)
	require.NoError(t, err)
	trust := c.loadCompany(lastMember).trust
	require.Equal(t, genesis.ClusterID, trust.ClusterID)
	require.Equal(t, expected.Members.Digest, trust.Members.Digest)
}

func TestEnterAcceptsPromotionThatPrecededIt(t *testing.T) {
	c := newTestCluster(t)
	genesis, trustPath := c.restoreAndReadmitLastMember()
	trust, err := config.LoadTrust(trustPath)
	require.NoError(t, err)
	members, err := trust.Members.ApplyStep(&wire.MemberListStep{Sequence: 1, PromotedMember: lastMember})
	require.NoError(t, err)
	require.NoError(t, config.SaveTrust(trustPath, config.NewTrust(genesis, members)))
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	require.Equal(t, genesis.ClusterID, c.loadCompany(lastMember).genesis.ClusterID)
	require.ErrorContains(t, EnterCluster(t.Context(), c.getPath(3), genesis, trustPath, c.now), "as a candidate")
}

func TestEnterAcceptsPromotionOfCandidateOfRestore(t *testing.T) {
	c := newTestCluster(t)
	restored, trustPath := c.restoreAndReadmitLastMember()
	trust, err := config.LoadTrust(trustPath)
	require.NoError(t, err)
	members, err := trust.Members.ApplyStep(&wire.MemberListStep{Sequence: 1, PromotedMember: lastMember})
	require.NoError(t, err)
	genesis, epoch := *restored, *restored.Epoch
	epoch.MemberList, genesis.Epoch = trust.Members, &epoch
	require.NoError(t, config.SaveTrust(trustPath, config.NewTrust(&genesis, members)))
	// EnterCluster moves the directory to the restored cluster after this error, and after no other.
	err = provisioning.JoinRunningCluster(c.getPath(lastMember), &genesis, trustPath)
	require.ErrorIs(t, err, provisioning.ErrOtherCluster)
}
