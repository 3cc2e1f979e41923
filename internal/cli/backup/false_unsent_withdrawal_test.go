package backup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// confirmAfterNewGrant returns the principals whose access a confirmation of lastMember withdraws, if it has granted
// a namespace to org2 since its return. Its earlier disk has blockCount empty blocks, so a blockCount above 2, the
// sequence of its removal, stands for a return that the restore has missed.
func confirmAfterNewGrant(t *testing.T, blockCount int) []string {
	c := newTestCluster(t)
	blocks := []*operation.Block{c.buildBlock(nil)}
	for len(blocks) < blockCount {
		blocks = append(blocks, c.buildBlock(blocks[len(blocks)-1]))
	}
	c.writeWAL(lastMember, c.buildDecisionRecords(0, blocks...))
	confirmer, cluster := c.enterAfterRemoval(), &confirmedCluster{}
	unsent, err := confirmer.ListUnsentWithdrawals(t.Context(), cluster, &wire.HoldList{IsConfirmed: true})
	require.NoError(t, err)
	require.Empty(t, unsent)

	grant := client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionRead}
	cluster.grants = []client.ScopedGrant{{Scope: "org5/new", Grant: grant}}
	_, err = confirmer.ConfirmTrust(t.Context(), cluster, ConfirmOptions{})
	require.NoError(t, err)
	return cluster.principals
}

func TestConfirmationAfterMissedReturnKeepsLaterGrant(t *testing.T) {
	t.Parallel()
	t.Run("control", func(t *testing.T) { require.Empty(t, confirmAfterNewGrant(t, 1)) })
	t.Run("missed return", func(t *testing.T) {
		withdrawn := confirmAfterNewGrant(t, 3)
		knownbugtest.ExpectFailure(t, `^Should be empty, but was \[spiffe://org2\.example/\]`, func(t require.TestingT) {
			require.Empty(t, withdrawn)
		})
	})
}

// confirmAfterFirstReturn returns the principals whose access a confirmation of lastMember withdraws, if it was removed
// between two restores and then returns for the first time. Its only withdrawal precedes the first restore's source.
func confirmAfterFirstReturn(t *testing.T, appliesFirstRestore bool) []string {
	c := newTestCluster(t)
	c.writeWAL(lastMember, c.buildDecisionRecords(0, c.buildBlock(nil)))
	c.journalRevocation(1)
	first := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...).approveByMembers(lastMember)
	options := ApplyOptions{SourcePath: first.source.GetPath()}
	for _, member := range quorumMembers {
		require.NoError(t, first.applyRestore(member, options))
	}
	if appliesFirstRestore {
		require.NoError(t, first.applyRestore(lastMember, options))
	}

	restored, steps := c.loadCompany(0).genesis, c.buildReturnSteps(lastMember)
	removal, addition := steps[0], steps[1]
	removal.Sequence = restored.Restore.GetNumberFloor() + 2
	trust := config.NewTrust(restored, c.applySteps(restored.Epoch.MemberList, removal))
	for _, member := range quorumMembers {
		require.NoError(t, config.SaveTrust(c.getPath(member, provisioning.TrustFile), trust))
	}
	c.now = c.now.Add(time.Second)
	second := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
	genesis, err := membership.BuildRestoredGenesis(second.plan, second.approvals)
	require.NoError(t, err)

	trustPath := filepath.Join(t.TempDir(), provisioning.TrustFile)
	trust = config.NewTrust(genesis, c.applySteps(genesis.Epoch.MemberList, addition))
	require.NoError(t, config.SaveTrust(trustPath, trust))
	require.NoError(t, config.SaveTrust(c.getPath(lastMember, provisioning.TrustFile), trust))
	require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	confirmer, err := c.loadCompany(lastMember).NewConfirmer(c.getPath(lastMember, provisioning.RootFile), c.now)
	require.NoError(t, err)
	cluster := &confirmedCluster{}
	_, err = confirmer.ConfirmTrust(t.Context(), cluster, ConfirmOptions{})
	require.NoError(t, err)
	return cluster.principals
}

func TestFirstReturnAfterUnappliedRestoreRepeatsNoWithdrawal(t *testing.T) {
	t.Parallel()
	t.Run("control", func(t *testing.T) { require.Empty(t, confirmAfterFirstReturn(t, true)) })
	t.Run("unapplied restore", func(t *testing.T) {
		withdrawn := confirmAfterFirstReturn(t, false)
		knownbugtest.ExpectFailure(t, `^Should be empty, but was \[`+laterPrincipal+`\]`, func(t require.TestingT) {
			require.Empty(t, withdrawn)
		})
	})
}
