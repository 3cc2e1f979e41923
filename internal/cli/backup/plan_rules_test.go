package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRestoreOfSourceBeforeSwitchKeepsRulesOfDisk(t *testing.T) {
	c := newTestCluster(t)
	buildBaseBlock := func(parent *operation.Block, requests ...*operation.Request) *operation.Block {
		header := c.buildBlock(parent).BlockHeader
		header.Rules = rules.Base
		return operation.NewBlock(header, requests)
	}
	change := &wire.ClusterChange{Kind: &wire.ClusterChange_ProtocolVersion{ProtocolVersion: rules.MaxProtocolVersion}}
	first := buildBaseBlock(nil)
	c.writeWAL(0, c.buildDecisionRecords(0, first))
	c.writeWAL(1, c.buildDecisionRecords(0, first, buildBaseBlock(first, c.signDecision(change)...)))
	sourcePath := c.exportDisk(0, first.Sequence)
	writePlan := func(member int) *membership.RestorePlan {
		planPath := c.getPath(member, "plan.bin")
		plan, _, err := c.loadCompany(member).WritePlan(planPath, []string{sourcePath}, DiskOptions{}, c.now)
		require.NoError(t, err)
		return plan
	}
	require.Equal(t, rules.Current, writePlan(1).GetRules())

	earlierPlan := writePlan(0)
	require.Equal(t, rules.Base, earlierPlan.GetRules())
	options := ApprovalOptions{SourcePath: sourcePath, OutputPath: c.getPath(1, "approval")}
	_, err := c.loadCompany(1).Approve(t.Context(), earlierPlan, options, c.now, nil)
	require.ErrorContains(t, err, "the plan returns to protocol version 1")
}
