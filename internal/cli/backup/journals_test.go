package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRestoreKeepsWithdrawalThatOnlyAnotherClientHasSaved(t *testing.T) {
	c := newTestCluster(t)
	directory := t.TempDir()
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{newRevocation(stalePrincipal)}, Sequence: 2}
	require.NoError(t, config.SaveWithdrawals(config.BuildUnjournaledPath(directory, c.genesis.ClusterID), "entry", entry))
	restore := c.planEarlierSource(nil, nil).approveByMembers(1, 2, 3)
	options := ApprovalOptions{StatementOptions: StatementOptions{JournalDirectories: []string{directory}}}
	require.NoError(t, restore.approvePlan(0, options))
	restore.inspectRestoredState(func(machine *state.Machine) { c.requireOnlyHold(machine, stalePrincipal) })
}

// org5 misses the first of two restores, which org1 confirms by its approval.
func TestClientDirectoryIsReadForEachClusterSinceLastConfirmation(t *testing.T) {
	c := newTestCluster(t)
	directory, ownRevocation := t.TempDir(), newRevocation("spiffe://org5.example/revoked")
	ownRevocation.Company = "org5"
	entry := &wire.JournalEntry{Changes: []*wire.TrustChange{ownRevocation}, Sequence: 2}
	require.NoError(t, config.SaveWithdrawals(config.BuildUnjournaledPath(directory, c.genesis.ClusterID), "entry", entry))
	second := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...).restoreAgain()
	require.NoError(t, second.applyRestore(lastMember, ApplyOptions{}))

	changes, _, err := c.loadCompany(lastMember).readJournals(second.plan, nil, []string{directory})
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.Equal(t, ownRevocation.Principal, changes[0].Principal)
	_, _, err = c.loadCompany(0).readJournals(second.plan, nil, []string{directory})
	require.ErrorContains(t, err, "holds no journal")
}

// The revocation has reached neither the issuer, which has not started again, nor a directory that the approver has.
func TestJournalThatMissedRevocationIsNotComplete(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, c.buildBlock(first, c.signRevocation(stalePrincipal))))
	restore := c.planRestore(0, c.exportDisk(lastMember, first.Sequence))
	_, isComplete, err := c.loadCompany(0).readJournals(restore.plan, restore.source, nil)
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, `^Should be false`, func(t require.TestingT) { require.False(t, isComplete) })
}
