package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLaggingSurvivorConfirmsSourceThatHoldsEveryWrite(t *testing.T) {
	c := newTestCluster(t)
	c.discardsLaterWrites = false
	const decidedPrincipal, lockedPrincipal = "spiffe://org2.example/", "spiffe://org3.example/"
	first := c.buildBlock(nil)
	second := c.buildBlock(first, c.signGrant(decidedPrincipal, true, false))
	third := c.buildBlock(second)
	locked := c.buildBlock(third, c.signGrant(lockedPrincipal, true, false))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second, third), c.buildLockRecords(0, locked))
	c.writeWAL(1, c.buildDecisionRecords(0, first))
	path := filepath.Join(t.TempDir(), "export")
	_, err := c.loadCompany(0).ExportWithLaterBlocks(t.Context(), path, first.Sequence, nil)
	require.NoError(t, err)

	restore := c.planRestore(2, c.exportDisk(0, mvcc.Latest), c.exportDisk(1, mvcc.Latest), path)
	require.Equal(t, path, restore.source.GetPath())
	check, err := c.loadCompany(1).Export(t.Context(), path+"-check", restore.source.Sequence, nil)
	require.NoError(t, err)
	require.Equal(t, check.StateDigest, restore.source.StateDigest)
	restore.approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		expected := []string{decidedPrincipal + " read=true write=false", lockedPrincipal + " read=true write=false"}
		require.Equal(t, expected, c.listAccess(machine))
	})
}

func TestLaggingSurvivorConfirmsSourceAfterMembershipCommand(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	suspend := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{Member: lastMember}}}
	last := c.buildBlock(first, c.signCommand(0, suspend))
	c.writeWAL(0, c.buildDecisionRecords(0, first, last))
	path := filepath.Join(t.TempDir(), "export")
	info, err := c.loadCompany(0).ExportWithLaterBlocks(t.Context(), path, first.Sequence, nil)
	require.True(t, err != nil || info.LockedSequence == last.Sequence, "the export omits a decision")
	const failurePattern = `no certificate of the epoch of sequence 1 covers the blocks up to 2`
	knownbugtest.ExpectFailure(t, failurePattern, func(t require.TestingT) { require.NoError(t, err) })
}
