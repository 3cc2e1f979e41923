package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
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
	c.discardsLaterWrites = false
	withSource := ApplyOptions{SourcePath: restore.source.GetPath()}
	require.ErrorContains(t, restore.applyRestore(lastMember, withSource), "org1/default")
	require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{}), "org1/default")
}

func TestAbandonedLocksOfSourceHideNoWithdrawal(t *testing.T) {
	for name, signWithdrawal := range map[string]func(c *testCluster) *operation.Request{
		"revocation": func(c *testCluster) *operation.Request { return c.signRevocation(stalePrincipal) },
		"grant":      func(c *testCluster) *operation.Request { return c.signGrant(grantedPrincipal, false, false) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, false))
			c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLongLock(first, c.signGrant(grantedPrincipal, true, true)))
			c.writeWAL(lastMember, c.buildDecisionRecords(0, first),
				c.buildDecisionRecords(1, c.buildBlock(first, signWithdrawal(c))))
			restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
			c.discardsLaterWrites = false
			require.ErrorContains(t, restore.applyRestore(lastMember, ApplyOptions{IsDryRun: true}), "Pass --source")
			withSource := ApplyOptions{SourcePath: restore.source.GetPath()}
			require.ErrorContains(t, restore.applyRestore(lastMember, withSource), "does not hold that block")
		})
	}
}

func TestApplyNeedsNoSourceForLockedBlockThatItsDiskHolds(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, true))
	second := c.buildBlock(first, c.signBlock(blockedPrincipal, true))
	c.writeWAL(0, c.buildDecisionRecords(0, first), c.buildLockRecords(0, second))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second, c.buildBlock(second)))
	restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest)).approveByMembers(quorumMembers...)
	c.discardsLaterWrites = false
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{}))
}
