package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestAdministratorChangesOnlyItsNamespaceAndAppointsNobody(t *testing.T) {
	f := newFixture(t)
	administrator := f.issueKey(0, pki.RoleWorkload, "lead")
	id := administrator.Identity.ID
	f.applyOperations(buildCreateNamespace("org1/other"), f.buildScopeGrant(testNamespace, id, permissionAdmin, time.Hour))
	f.requireWrite(wire.Code_CODE_OK, administrator, buildPut(testKey, "value"), buildCreateScope(testScope),
		f.buildScopeGrant(testScope, "spiffe://org2.example/", permissionRead, 0), buildSetBlock("spiffe://org3.example/", true),
		buildScopeRemoval(testScope, "spiffe://org2.example/"), buildDeleteScope(testScope))
	for _, denied := range []*wire.Operation{
		f.buildScopeGrant(testNamespace, id, permissionAdmin, 0), f.buildScopeGrant(testNamespace, id, permissionRead, 0),
		f.buildScopeGrant(testNamespace, id+"2", permissionAdmin, 0), f.buildScopeGrant("org1/other", id, permissionRead, 0),
		f.buildScopeGrant("org1/", id, permissionAudit, 0), buildRemoveGrant(id), buildCreateNamespace("org1/new"),
		buildDeleteScope(testNamespace), buildCreateScope("org1/other/a/"), buildRevokeID(id + "2"),
	} {
		f.requireWrite(wire.Code_CODE_DENIED, administrator, denied)
	}
	f.requireWrite(wire.Code_CODE_DENIED, administrator, buildSetBlock(id, true), buildSetBlock(id, false))
}

func TestAuditAndBackupAllowNothingElse(t *testing.T) {
	f := newFixture(t)
	auditor, archiver := f.issueKey(0, pki.RoleWorkload, "auditor"), f.issueKey(0, pki.RoleWorkload, "archiver")
	auditQuery := &wire.Query{Kind: &wire.Query_Audit{Audit: &wire.AuditQuery{}}}
	checkpoint := &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestCheckpoint{RequestCheckpoint: true}}
	rotation := &wire.MembershipCommand{Kind: &wire.MembershipCommand_RequestRotation{RequestRotation: &wire.RequestRotation{}}}
	f.applyOperations(f.buildScopeGrant("org1/", auditor.Identity.ID, permissionAudit, time.Minute),
		f.buildScopeGrant("org1/", archiver.Identity.ID, permissionBackup, time.Minute))

	f.requireRead(wire.Code_CODE_OK, auditor, auditQuery)
	f.requireRead(wire.Code_CODE_DENIED, archiver, auditQuery)
	namespaceQuery := &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{Company: "org1"}}}
	require.Equal(t, []string{testNamespace}, f.requireRead(wire.Code_CODE_OK, auditor, namespaceQuery).List.Names)
	require.Empty(t, f.requireRead(wire.Code_CODE_OK, archiver, namespaceQuery).List.Names)
	f.requireResult(wire.Code_CODE_DENIED, f.signCommand(auditor, checkpoint))
	f.requireResult(wire.Code_CODE_OK, f.signCommand(archiver, checkpoint))
	for _, grantee := range []pkitest.Key{auditor, archiver} {
		f.requireResult(wire.Code_CODE_DENIED, f.signCommand(grantee, rotation))
		f.requireRead(wire.Code_CODE_DENIED, grantee, buildGet(testKey, 0))
		f.requireRead(wire.Code_CODE_DENIED, f.issueKey(0, pki.RoleIssuer, ""), buildWrapsQuery(grantee))
		f.requireWrite(wire.Code_CODE_DENIED, grantee, f.buildScopeGrant("org1/", grantee.Identity.ID, permissionAudit, 0))
	}

	f.advanceTime(time.Minute)
	f.requireRead(wire.Code_CODE_DENIED, auditor, auditQuery)
	f.requireResult(wire.Code_CODE_DENIED, f.signCommand(archiver, checkpoint))
}

func TestGrantListShowsEachReaderOnlyWhatConcernsIt(t *testing.T) {
	f := newFixture(t)
	auditor, foreign := f.issueKey(0, pki.RoleWorkload, "auditor"), f.issueKey(1, pki.RoleWorkload, "app")
	f.applyOperations(f.buildScopeGrant("org1/", auditor.Identity.ID, permissionAudit, 0),
		buildCreateScope(testScope), buildCreateScope(testScopedKey),
		f.buildScopeGrant(testNamespace, "spiffe://org3.example/", permissionRead, 0),
		f.buildScopeGrant(testScope, "spiffe://org2.example/", permissionRead, 0),
		f.buildScopeGrant(testScopedKey, "spiffe://org2.example/other", permissionRead, 0))
	listScopes := func(reader pkitest.Key, scope, principal string) (scopes []string) {
		for _, entry := range f.requireRead(wire.Code_CODE_OK, reader, buildGrantListQuery(scope, principal)).ScopeGrants {
			scopes = append(scopes, entry.Scope)
		}
		return scopes
	}
	require.Equal(t, []string{"org1/", testNamespace, testScope, testScopedKey}, listScopes(auditor, "org1/", ""))
	require.Equal(t, []string{testScope, testScopedKey}, listScopes(f.owner, testScope, ""))
	require.Equal(t, []string{testScope}, listScopes(f.owner, "org1/", foreign.Identity.ID))
	require.Equal(t, []string{testScope, testScopedKey}, listScopes(f.Companies[1].Operator, "org1/", ""))
	require.Equal(t, []string{testScope}, listScopes(foreign, "org1/", ""))
	require.Empty(t, listScopes(f.Companies[3].Operator, "org1/", ""))
}
