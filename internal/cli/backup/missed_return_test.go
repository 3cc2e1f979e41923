package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const laterPrincipal = "spiffe://org5.example/later"

// journalRevocation adds the revocation of laterPrincipal at sequence to the journal of lastMember.
func (c *testCluster) journalRevocation(sequence uint64) {
	revocation := newRevocation(laterPrincipal)
	revocation.Company = "org5"
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{revocation}, Sequence: sequence}
	require.NoError(c, c.openJournal(lastMember).AppendEntry(entry))
}

// enterAfterRemoval returns the confirmer of lastMember after a restore whose plan has its removal at sequence 2.
func (c *testCluster) enterAfterRemoval() *Confirmer {
	genesis, trustPath := c.restoreAndReadmitLastMember()
	require.NoError(c, EnterCluster(c.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
	confirmer, err := c.loadCompany(lastMember).NewConfirmer(c.getPath(lastMember, provisioning.RootFile), c.now)
	require.NoError(c, err)
	return confirmer
}

// refusingCluster has no trust record of the company.
type refusingCluster struct{ confirmedCluster }

func (*refusingCluster) ConfirmTrust(context.Context, []byte, []byte) (client.WriteResult, error) {
	return client.WriteResult{}, client.ErrInvalid
}

func TestWithdrawalAfterMissedReturnIsSentOrNamed(t *testing.T) {
	for name, saveWithdrawal := range map[string]func(*testCluster){
		"disk": func(c *testCluster) {
			first := c.buildBlock(nil)
			second := c.buildBlock(first)
			revoke := &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: laterPrincipal}}}
			third := c.buildBlock(second, c.signOperation(lastMember, &wire.Operation{Kind: revoke}))
			c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second, third))
		},
		"journal without disk": func(c *testCluster) { c.journalRevocation(3) },
		"journal ahead of disk": func(c *testCluster) {
			c.writeWAL(lastMember, c.buildDecisionRecords(0, c.buildBlock(nil)))
			c.journalRevocation(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			saveWithdrawal(c)
			confirmer := c.enterAfterRemoval()
			_, err := confirmer.ConfirmTrust(t.Context(), &refusingCluster{}, ConfirmOptions{})
			require.ErrorContains(t, err, laterPrincipal)
			kept, err := confirmer.loadEarlierWithdrawals(true)
			require.NoError(t, err)
			require.Len(t, kept, 1, "a further restore must keep the withdrawal")

			cluster := &confirmedCluster{}
			_, err = confirmer.ConfirmTrust(t.Context(), cluster, ConfirmOptions{})
			require.NoError(t, err)
			require.Equal(t, []string{laterPrincipal}, cluster.principals)
			require.NoFileExists(t, confirmer.getPendingPath())
		})
	}
}

func TestWithdrawalBeforeRemovalIsNotSentByConfirmedCompany(t *testing.T) {
	c := newTestCluster(t)
	c.writeWAL(lastMember, c.buildDecisionRecords(0, c.buildBlock(nil)))
	c.journalRevocation(2)
	cluster := &confirmedCluster{}
	_, err := c.enterAfterRemoval().ConfirmTrust(t.Context(), cluster, ConfirmOptions{})
	require.NoError(t, err)
	require.Len(t, c.listPending(lastMember), 1)
	require.Empty(t, cluster.principals)
}

// A source that precedes a return looks like this one. The test shows that no confirmation is awaited, which is why
// the withdrawals after a return are undone.
func TestRestoreThatMissesReturnAwaitsConfirmation(t *testing.T) {
	c := newTestCluster(t)
	removal := &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}
	c.writeWAL(0, c.buildDecisionRecords(0, c.buildBlock(nil, c.signDecision(removal)...)))
	planned := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).copyServerTrust(1, 2).approveByMembers(0, 1, 2)
	require.NoError(t, planned.applyRestore(0, ApplyOptions{SourcePath: planned.source.GetPath()}))
	var isUnconfirmed bool
	require.NoError(t, c.loadCompany(0).useOwnDisk(false, func(disk *diskState) error {
		return disk.useDecidedState(func(restored mvcc.Reader) (err error) {
			isUnconfirmed, err = state.IsUnconfirmed(restored, "org5")
			return err
		})
	}))
	knownbugtest.ExpectFailure(t, `^Should be true`, func(t require.TestingT) { require.True(t, isUnconfirmed) })
}

func TestApplyWithoutSourceAndDiskDeletesStaleWithdrawals(t *testing.T) {
	c := newTestCluster(t)
	planned := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3, 4)
	c.savePending(0, stalePrincipal)
	require.NoError(t, planned.applyRestore(0, ApplyOptions{DiskOptions: DiskOptions{SkipsOwnDisk: true}}))
	pending := c.listPending(0)
	knownbugtest.ExpectFailure(t, `^Should be empty`, func(t require.TestingT) { require.Empty(t, pending) })
}
