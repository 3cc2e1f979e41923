package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildRegistration(id string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_RegisterWorkload{RegisterWorkload: &wire.RegisterWorkload{Id: id}}}
}

func buildWorkloadsQuery(idPrefix, after string) *wire.Query {
	return &wire.Query{Kind: &wire.Query_WorkloadList{WorkloadList: &wire.WorkloadListQuery{IdPrefix: idPrefix, After: after}}}
}

func TestRevokedWorkloadGetsNeitherGrantNorRegistration(t *testing.T) {
	f := newFixture(t)
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRevokeID(org2Prefix+"app"))
	f.requireWrite(wire.Code_CODE_PRINCIPAL_REVOKED, f.owner, f.buildGrant("org2", org2Prefix+"app", permissionRead))
	f.requireWrite(wire.Code_CODE_PRINCIPAL_REVOKED, f.Companies[1].Operator, buildRegistration(org2Prefix+"app"))
	f.applyOperations(f.buildGrant("org2", org2Prefix+"app/", permissionRead))
}

func TestWorkloadListShowsOnlyTheOwnCompanyToItsOperators(t *testing.T) {
	const prefix = "spiffe://org1.example/app"
	f := newFixture(t)
	writer := f.issueKey(0, pki.RoleWorkload, "app-writer")
	f.requireWrite(wire.Code_CODE_DENIED, writer, buildRegistration(prefix))
	f.requireWrite(wire.Code_CODE_DENIED, f.Companies[1].Operator, buildRegistration(prefix))
	f.requireRead(wire.Code_CODE_DENIED, writer, buildWorkloadsQuery(prefix, ""))
	f.requireRead(wire.Code_CODE_DENIED, f.Companies[1].Operator, buildWorkloadsQuery(prefix, ""))
	f.requireRead(wire.Code_CODE_DENIED, f.owner, buildWorkloadsQuery("spiffe://", ""))
	f.applyInBatches(wire.MaxPageCount, 500, func(index int) *wire.Operation { return buildRegistration(fmt.Sprint(prefix, "-", index)) })
	f.applyOperations(buildRevokeID(writer.Identity.ID))

	first := f.readAsOwner(buildWorkloadsQuery(prefix, ""))
	require.Len(t, first.Workloads, wire.MaxPageCount)
	require.False(t, first.Workloads[0].IsRevoked)
	last := f.readAsOwner(buildWorkloadsQuery(prefix, first.List.NextAfter))
	require.Len(t, last.Workloads, 1)
	require.Equal(t, writer.Identity.ID, last.Workloads[0].Id)
	require.True(t, last.Workloads[0].IsRevoked)
	require.Empty(t, last.List.NextAfter)
}
