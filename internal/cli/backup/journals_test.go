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

// The revocation has reached neither the issuer, which has not started again, nor a directory that the approver has.
func TestJournalThatMissedRevocationIsNotComplete(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, c.buildBlock(first, c.signRevocation(stalePrincipal))))
	restore := c.planRestore(0, c.exportDisk(lastMember, first.Sequence))
	_, isComplete, err := c.loadCompany(0).readJournals(restore.plan, restore.source, nil)
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.False(t, isComplete) })
}
