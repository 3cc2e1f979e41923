package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompanyThatMissedRestoreApprovesTheNextAfterItsGenesis(t *testing.T) {
	c := newTestCluster(t)
	second := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...).restoreAgain()
	require.ErrorContains(t, second.approvePlan(lastMember, ApprovalOptions{}), "restore apply --genesis")
	require.NoError(t, c.loadCompany(lastMember).Apply(t.Context(), c.loadCompany(0).genesis, ApplyOptions{}, c.now, nil))

	second.approvals = second.approvals[1:] // The quorum needs org5.
	c.now = c.now.Add(time.Second)
	require.NoError(t, second.approvePlan(lastMember, ApprovalOptions{}))
	require.NoError(t, second.applyRestore(lastMember, ApplyOptions{SourcePath: second.source.GetPath()}))
	company := c.loadCompany(lastMember)
	require.NotNil(t, company.findOwnApproval(company.genesis.Restore))
}
