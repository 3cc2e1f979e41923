package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRestoreUsesOnlyPlanOfPresentRules(t *testing.T) {
	c := newTestCluster(t)
	header := c.buildBlock(nil).BlockHeader
	header.Rules = rules.Base
	c.writeWAL(0, c.buildDecisionRecords(0, operation.NewBlock(header, nil)))
	restore := c.planRestore(0, c.exportDisk(0, mvcc.Latest))
	require.Equal(t, rules.Current, restore.plan.GetRules())

	message := restore.plan.CloneVT()
	message.RulesRevision = uint32(rules.Revision4)
	var err error
	restore.plan, err = membership.DecodeRestorePlan(wire.Encode(message))
	require.NoError(t, err)
	require.ErrorContains(t, restore.approvePlan(1, ApprovalOptions{}), "an earlier release wrote the plan")
	for _, member := range quorumMembers {
		body := &wire.RestoreApprovalBody{Statement: &wire.TrustStatement{IsConfirmation: true, TimeS: c.now.Unix()}}
		approval, err := provisioning.SignRestoreApproval(
			c.getPath(member),
			c.getPath(member, provisioning.RootFile),
			restore.plan,
			body,
		)
		require.NoError(t, err)
		restore.approvals = append(restore.approvals, approval)
	}
	options := ApplyOptions{SourcePath: restore.source.GetPath()}
	require.ErrorContains(t, restore.applyRestore(1, options), "an earlier release wrote the plan")
	require.NoError(t, restore.applyRestore(lastMember, options), "a company that has missed that restore can still join")
}

func TestEarlierReleasesGenesisWithManyRevocationsLoads(t *testing.T) {
	c := newTestCluster(t)
	message, statement := c.planEarlierSource(nil, nil).plan.CloneVT(), &wire.TrustStatement{TimeS: c.now.Unix()}
	message.RulesRevision = uint32(rules.Revision4)
	plan, err := membership.DecodeRestorePlan(wire.Encode(message))
	require.NoError(t, err)
	for index := range 5000 {
		statement.Changes = append(statement.Changes, &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_REVOKED_ID, Basis: wire.TrustBasis_TRUST_BASIS_ATTESTED, Company: "org1",
			Principal: fmt.Sprint("spiffe://org1.example/", strings.Repeat("a", 450), index),
		})
	}
	restore := &testRestore{testCluster: c, plan: plan}
	for _, member := range quorumMembers {
		rootPath, body := c.getPath(member, provisioning.RootFile), &wire.RestoreApprovalBody{Statement: statement}
		approval, err := provisioning.SignRestoreApproval(c.getPath(member), rootPath, plan, body)
		require.NoError(t, err)
		restore.approvals = append(restore.approvals, approval)
	}
	require.NoError(t, restore.applyRestore(lastMember, ApplyOptions{}))
	require.Greater(t, len(c.loadCompany(lastMember).genesis.Encoded), 8<<20)
}
