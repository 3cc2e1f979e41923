package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	grantedPrincipal = "spiffe://org2.example/"
	blockedPrincipal = grantedPrincipal + "thief"
)

// buildLongLock returns the locks of view 0 on three blocks after parent, of which the first holds requests.
func (c *testCluster) buildLongLock(parent *operation.Block, requests ...*operation.Request) (records []*wire.Record) {
	for range 3 {
		parent, requests = c.buildBlock(parent, requests...), nil
		records = append(records, c.buildLockRecords(0, parent)...)
	}
	return records
}

func TestAbandonedLocksOfApproverHideNoWithdrawal(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLongLock(first))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first), c.buildDecisionRecords(1, c.buildBlock(first, c.signBlock(blockedPrincipal, true))))
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(quorumMembers...)
	require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{SourcePath: restore.source.GetPath()}), blockedPrincipal)
	require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{}), "Pass --source")
}

func TestAbandonedLocksOfSourceHideNoWithdrawal(t *testing.T) {
	for name, testCase := range map[string]struct {
		signWithdrawal func(c *testCluster) *operation.Request
		expectedError  string
	}{
		"revocation": {func(c *testCluster) *operation.Request { return c.signRevocation(stalePrincipal) }, stalePrincipal},
		"grant":      {func(c *testCluster) *operation.Request { return c.signGrant(grantedPrincipal, false, false) }, "does not hold that block"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, false))
			c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLongLock(first, c.signGrant(grantedPrincipal, true, true)))
			c.writeWAL(lastMember, c.buildDecisionRecords(0, first), c.buildDecisionRecords(1, c.buildBlock(first, testCase.signWithdrawal(c))))
			restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
			require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{IsDryRun: true}), "Pass --source")
			require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{SourcePath: restore.source.GetPath()}), testCase.expectedError)
		})
	}
}

func TestApplyAcceptsAbandonedLocksThatPrecedeUnblock(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, true))
	second := c.buildBlock(first, c.signBlock(blockedPrincipal, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second), c.buildLockRecords(1, c.buildBlock(second, c.signBlock(blockedPrincipal, false))))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second), c.buildLongLock(second))
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(quorumMembers...)
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{SourcePath: restore.source.GetPath()}))
}

func TestApplyNeedsNoSourceForLockedBlockThatItsDiskHolds(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, true))
	second := c.buildBlock(first, c.signBlock(blockedPrincipal, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLockRecords(0, second))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second, c.buildBlock(second)))
	restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{}))
}

// writeAbandonedRevocation gives lockHolder a revocation of view 0, and laterMembers the block of view 1 that has replaced it.
func (c *testCluster) writeAbandonedRevocation(lockHolder int, laterMembers ...int) (commonSequence uint64) {
	first := c.buildBlock(nil)
	c.writeWAL(lockHolder, c.buildDecisionRecords(0, first), c.buildLongLock(first, c.signRevocation(savedPrincipal)))
	for _, member := range laterMembers {
		c.writeWAL(member, c.buildDecisionRecords(0, first), c.buildDecisionRecords(1, c.buildBlock(first)))
	}
	return first.Sequence
}

func TestRestoreSkipsRevocationThatTheSourceHasAbandoned(t *testing.T) {
	c := newTestCluster(t)
	c.writeAbandonedRevocation(lastMember, 0)
	restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(0, 1, 2)
	require.NoError(t, restore.approvePlan(3, ApprovalOptions{KnownPaths: []string{c.exportDisk(lastMember, mvcc.Latest)}}))
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{SourcePath: restore.source.GetPath(), IsDryRun: true}))
	restore.approveByMembers(lastMember).inspectRestoredState(func(machine *state.Machine) { require.Empty(t, c.listRevocations(machine)) })
}

func TestEarlierFileBringsBackNoBlockThatOwnDiskHasLifted(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil)
	second := c.buildBlock(first, c.signBlock(blockedPrincipal, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first, second, c.buildBlock(second, c.signBlock(blockedPrincipal, false))))
	restore := c.planRestore(0, c.exportDisk(0, first.Sequence)).approveByMembers(1, 2, 3)
	require.NoError(t, restore.approvePlan(0, ApprovalOptions{KnownPaths: []string{c.exportDisk(0, second.Sequence)}}))
	restore.inspectRestoredState(func(machine *state.Machine) { require.Empty(t, c.listAccess(machine)) })
}

// The export may be a liar's, and the locked revocation a confirmed one.
func TestUncertifiedFileDropsNoLockedRevocation(t *testing.T) {
	c := newTestCluster(t)
	sequence := c.writeAbandonedRevocation(3, lastMember)
	restore := c.planRestore(0, c.exportDisk(3, sequence)).approveByMembers(0, 1, 2)
	require.NoError(t, restore.approvePlan(3, ApprovalOptions{KnownPaths: []string{c.exportDisk(lastMember, sequence+1)}}))
	restore.inspectRestoredState(func(machine *state.Machine) { c.requireOnlyHold(machine, savedPrincipal) })
}

// It becomes a hold: the source is too early to show that the lock was abandoned, and one approver's history is only its word.
func TestRestoreSkipsRevocationThatAnotherApproverHasAbandoned(t *testing.T) {
	c := newTestCluster(t)
	sequence := c.writeAbandonedRevocation(1, 0)
	c.planRestore(0, c.exportDisk(0, sequence)).approveByMembers(quorumMembers...).inspectRestoredState(func(machine *state.Machine) {
		c.requireOnlyHold(machine, savedPrincipal)
	})
}
