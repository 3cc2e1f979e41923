package backup

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// restoreAgain applies r at the first four companies, and returns their next restore, which they have approved.
func (r *testRestore) restoreAgain() *testRestore {
	for _, member := range quorumMembers {
		require.NoError(r, r.applyRestore(member, ApplyOptions{SourcePath: r.source.GetPath()}))
	}
	r.now = r.now.Add(time.Second)
	return r.planRestore(0, r.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
}

func TestCompanyThatMissedTwoRestoresAppliesTheLatest(t *testing.T) {
	c := newTestCluster(t)
	second := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...).restoreAgain()
	for range 2 {
		require.NoError(t, second.applyRestore(lastMember, ApplyOptions{SourcePath: second.source.GetPath()}))
		require.Equal(t, second.plan.Digest, c.loadCompany(lastMember).genesis.Restore.Plan.Digest)
	}
}

func TestCompanyThatMissedRestoreAndChangeOfMembersNeedsCurrentTrustFile(t *testing.T) {
	c := newTestCluster(t)
	addresses := &wire.Member{Name: "org2", ClientAddress: "moved.example:1", PeerAddress: "moved.example:2"}
	decision := c.signDecision(&wire.ClusterChange{Kind: &wire.ClusterChange_SetAddresses{SetAddresses: addresses}})
	second := c.planEarlierSource(nil, decision).copyServerTrust(1, 2, 3).approveByMembers(quorumMembers...).restoreAgain()
	require.ErrorContains(t, second.applyRestore(lastMember, ApplyOptions{}), "has missed an earlier restore")

	require.NoError(t, second.applyRestore(0, ApplyOptions{SourcePath: second.source.GetPath()}))
	trust := readFile(t, c.getPath(0, provisioning.TrustFile))
	require.NoError(t, os.WriteFile(c.getPath(lastMember, provisioning.TrustFile), trust, 0o600))
	require.NoError(t, second.applyRestore(lastMember, ApplyOptions{}))
	require.Equal(t, "org5", c.loadCompany(lastMember).trust.Company)
}
