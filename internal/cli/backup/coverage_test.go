package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyOwnerOrEnoughApproversSupersedeRemovedGrant(t *testing.T) {
	c := newTestCluster(t)
	first := c.buildBlock(nil, c.signGrant(grantedPrincipal, true, true))
	second := c.buildBlock(first, c.signGrant(grantedPrincipal, false, false))
	c.writeWAL(lastMember, c.buildDecisionRecords(0, first, second))
	restore := c.planRestore(0, c.exportDisk(lastMember, first.Sequence)).approveByMembers(quorumMembers...)
	trueApprovals := restore.approvals
	// stateHistory makes members state a history that ends at sequence, and list nothing.
	stateHistory := func(sequence uint64, members ...int) {
		restore.approvals = append([][]byte(nil), trueApprovals...)
		for _, member := range members {
			body := &wire.RestoreApprovalBody{History: &wire.KnownHistory{Sequence: sequence, BlockDigest: second.Digest[:]}}
			body.Statement = &wire.TrustStatement{IsConfirmation: true, TimeS: c.now.Unix()}
			var err error
			restore.approvals[member], err = provisioning.SignRestoreApproval(c.getPath(member), c.getPath(member, provisioning.RootFile), restore.plan, body)
			require.NoError(t, err)
		}
	}
	withSource, withoutSource := ApplyOptions{SourcePath: restore.source.GetPath(), IsDryRun: true}, ApplyOptions{IsDryRun: true}
	for _, sequence := range []uint64{second.Sequence, 1 << 62} {
		stateHistory(sequence, 1)
		require.ErrorContains(t, restore.applyRestore(lastMember, withSource), fmt.Sprintf("grant removed: %q", grantedPrincipal))
		require.ErrorContains(t, restore.applyRestore(lastMember, withoutSource), "Pass --source")
	}
	require.ErrorContains(t, restore.applyRestore(lastMember, withSource), "later history: org2.")

	stateHistory(second.Sequence+1, 0)
	require.NoError(t, restore.applyRestore(lastMember, withSource), "org1 owns the namespace")
	stateHistory(second.Sequence+1, 1, 2)
	require.NoError(t, restore.applyRestore(lastMember, withSource))
	require.NoError(t, restore.applyRestore(lastMember, withoutSource))
}
