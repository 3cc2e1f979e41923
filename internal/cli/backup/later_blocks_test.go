package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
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
	restore.approveByMembers(quorumMembers...).requireRestoredGrants(decidedPrincipal+" read", lockedPrincipal+" read")
}

func TestLaggingSurvivorConfirmsSourceAfterMembershipCommand(t *testing.T) {
	suspend := &wire.MembershipCommand{Kind: &wire.MembershipCommand_Suspend{Suspend: &wire.Suspend{Member: lastMember}}}
	for name, hasLockedChild := range map[string]bool{"last block": false, "locked child": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.discardsLaterWrites = false
			first := c.buildBlock(nil)
			last := c.buildBlock(first, c.signCommand(0, suspend))
			records := c.buildDecisionRecords(0, first, last)
			var expectedAccess []string
			if hasLockedChild {
				last = c.buildBlock(last, c.signGrant(savedPrincipal, true, false))
				records = append(records, c.buildLockRecords(0, last)...)
				expectedAccess = []string{savedPrincipal + " read"}
			}
			c.writeWAL(0, records)
			c.writeWAL(1, c.buildDecisionRecords(0, first))
			path := filepath.Join(t.TempDir(), "export")
			info, err := c.loadCompany(0).ExportWithLaterBlocks(t.Context(), path, first.Sequence, nil)
			require.NoError(t, err)
			require.Equal(t, last.Sequence, info.LockedSequence)

			restore := c.planRestore(2, c.exportDisk(0, mvcc.Latest), c.exportDisk(1, mvcc.Latest), path)
			require.Equal(t, path, restore.source.GetPath())
			check, err := c.loadCompany(1).Export(t.Context(), path+"-check", restore.source.Sequence, nil)
			require.NoError(t, err)
			require.Equal(t, check.StateDigest, restore.source.StateDigest)
			restore.approveByMembers(quorumMembers...).requireRestoredGrants(expectedAccess...)
		})
	}
}

// buildRemovalBlocks returns an empty block, and its child, which ends the epoch.
func (c *testCluster) buildRemovalBlocks() (first, barrier *operation.Block) {
	first = c.buildBlock(nil)
	removal := &wire.ClusterChange{Kind: &wire.ClusterChange_RemoveMember{RemoveMember: "org5"}}
	return first, c.buildBlock(first, c.signDecision(removal)...)
}

// No correct company writes such a tail. Its state would have another member list than the one that approvers check.
func TestSourceWhoseTailEndsTheEpochIsRefused(t *testing.T) {
	c := newTestCluster(t)
	first, barrier := c.buildRemovalBlocks()
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	tail := &wire.LogTail{
		Certificate: c.buildCertificate(wire.Phase_PHASE_COMMIT, 0, barrier), Blocks: [][]byte{barrier.Encoded},
	}
	company, path := c.loadCompany(0), filepath.Join(t.TempDir(), "export")
	require.NoError(t, company.useDiskState("", mvcc.Latest, func(disk *diskState) error {
		_, err := company.writeExport(t.Context(), disk.store, disk.history.Members, tail, path, nil)
		return err
	}))
	require.ErrorContains(t, c.planRestore(1, path).approvePlan(1, ApprovalOptions{}), "its later blocks end epoch 0")
}

func TestLaggingSurvivorConfirmsSourceOfLaterEpoch(t *testing.T) {
	c := newTestCluster(t)
	first, barrier := c.buildRemovalBlocks()
	c.writeWAL(0, c.buildDecisionRecords(0, first, barrier))
	path := filepath.Join(t.TempDir(), "export")
	info, err := c.loadCompany(0).ExportWithLaterBlocks(t.Context(), path, first.Sequence, nil)
	require.True(t, err != nil || info.LockedSequence == barrier.Sequence, "the export omits a decision")
	const failurePattern = `no certificate of the epoch of sequence 1 covers the blocks up to 2`
	knownbugtest.ExpectFailure(t, failurePattern, func(t require.TestingT) { require.NoError(t, err) })
}
