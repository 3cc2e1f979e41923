package governance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestProposalAgainstOwnCompanyIsShownUntilWithdrawn(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	requireProposals := func(pendingCount, againstCount float64) {
		t.Helper()
		for name, expected := range map[string]float64{
			"pending_proposals": pendingCount, "proposals_against_company": againstCount,
		} {
			endtoend.WaitUntil(t, func() error {
				value, err := cluster.SumReplicaMetric(0, "heptad_replica_"+name)
				if err == nil && value != expected {
					return fmt.Errorf("%s is %v, expected %v", name, value, expected)
				}
				return err
			})
		}
	}
	cluster.RequireCommand(1, "member", "suspend", "org1")
	cluster.RequireCommand(2, "member", "suspend", "org1")
	cluster.RequireCommand(1, "member", "suspend", "org3")
	cluster.RequireCommand(1, "proposal", "quota", "org1", "--max-keys=1")
	requireProposals(3, 2)
	status := cluster.RequireCommand(0, "status")
	require.Contains(t, status, "PROPOSAL AGAINST org1: suspend org1, with 2 of 3 approvals (org2, org3)")
	require.Contains(t, status, "Pending proposal: suspend org3, with 1 of 3 approvals (org2)")

	cluster.RequireCommand(0, "proposal", "quota", "org1", "--max-keys=1")
	for _, member := range []int{1, 2} {
		require.Contains(t, cluster.RequireCommand(member, "member", "lift", "org1"), "Withdrew the approval")
	}
	require.Contains(t, cluster.RequireCommand(1, "member", "lift", "org1"), "Nothing changed")
	requireProposals(2, 0)
	require.NotContains(t, cluster.RequireCommand(0, "status"), "AGAINST")
}
