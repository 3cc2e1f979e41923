package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) listRecipientCompanies(scope string) (companies []string) {
	for _, recipient := range f.readAsOwner(buildNamespaceQuery(scope)).Namespace.Recipients {
		if !recipient.IsRecovery {
			companies = append(companies, recipient.Company)
		}
	}
	return companies
}

func TestListPermissionShowsNamesAndObtainsNoWrap(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "value"))
	for member, name := range []string{"own", "other"} {
		lister, issuer := f.issueKey(member, pki.RoleWorkload, name), f.issueKey(member, pki.RoleIssuer, "")
		listQuery := wrapList(&wire.ListQuery{Prefix: testNamespace + "/", IsRecursive: true})
		f.requireRead(wire.Code_CODE_DENIED, lister, listQuery)
		f.applyOperations(f.buildScopeGrant(testNamespace, lister.Identity.ID, permissionList, 0))

		require.Equal(t, []string{testKey}, f.requireRead(wire.Code_CODE_OK, lister, listQuery).List.Names)
		f.requireRead(wire.Code_CODE_OK, lister, buildMetadataQuery(testKey))
		namespaceList := &wire.NamespaceListQuery{Company: "org1"}
		namespaceQuery := &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: namespaceList}}
		require.Equal(t, []string{testNamespace}, f.requireRead(wire.Code_CODE_OK, lister, namespaceQuery).List.Names)
		require.EqualValues(t, permissionList,
			f.requireRead(wire.Code_CODE_OK, lister, buildPermissionsQuery(testKey)).Permissions)
		for _, denied := range []*wire.Query{
			buildGet(testKey, 0), buildChangesQuery(testKey, nil, 0), buildStatusQuery(), buildNamespaceQuery(testNamespace),
		} {
			f.requireRead(wire.Code_CODE_DENIED, lister, denied)
		}
		f.requireRead(wire.Code_CODE_DENIED, issuer, buildWrapsQuery(lister))
		f.requireWrite(wire.Code_CODE_DENIED, lister, buildPut(testKey, "other"))
		require.Equal(t, []string{"org1"}, f.listRecipientCompanies(testNamespace))
	}
}

func TestReductionToListEndsWraps(t *testing.T) {
	const grantee = "spiffe://org2.example/"
	f := newFixture(t)
	f.applyOperations(f.buildScopeGrant(testNamespace, grantee, permissionRead, 0))
	f.installDataKey(f.issueKey(0, pki.RoleOperator, "installer"), testNamespace)
	require.Equal(t, []string{"org1", "org2"}, f.listRecipientCompanies(testNamespace))
	f.applyOperations(f.buildScopeGrant(testNamespace, grantee, permissionList, 0))
	require.Equal(t, []string{"org1"}, f.listRecipientCompanies(testNamespace))
	require.True(t, f.readDataKeyStatus().IsStale)
}

func TestOuterListPermissionOpensNoVersionUnderOuterDataKey(t *testing.T) {
	const key = testScope + "key"
	f := newFixture(t)
	owner, reader := f.issueKey(0, pki.RoleOperator, "writer"), f.issueKey(0, pki.RoleWorkload, "reader")
	f.putInScope(owner, key)
	f.applyOperations(buildCreateScope(testScope), f.buildScopeGrant(testScope, reader.Identity.ID, permissionRead, 0),
		f.buildScopeGrant(testNamespace, reader.Identity.ID, permissionList, 0))
	f.putInScope(owner, key)
	f.requireRead(wire.Code_CODE_OK, reader, buildGet(key, 2))
	f.requireRead(wire.Code_CODE_DENIED, reader, buildGet(key, 1))
}

func TestListPermissionNeedsRevision5(t *testing.T) {
	f := newFixture(t)
	f.rules = rules.Revision4
	owner := f.issueKey(0, pki.RoleOperator, "granter")
	for _, permissions := range []permission{permissionList, permissionList | permissionPut} {
		f.requireWrite(wire.Code_CODE_INVALID, owner,
			f.buildScopeGrant(testNamespace, "spiffe://org2.example/", permissions, 0))
	}
}

func TestGrantLimitKeepsOrRemovesListPermission(t *testing.T) {
	const grantee = "spiffe://org2.example/"
	record := &wire.NamespaceRecord{Grants: []*wire.GrantRecord{
		{Grant: &wire.Grant{Principal: grantee, Permissions: uint32(permissionList | permissionPut)}},
	}}
	limitGrant(record, grantee, permissionList)
	require.Equal(t, permissionList, findPermissions(record, grantee))
	limitGrant(record, grantee, 0)
	require.Empty(t, record.Grants)
}

// v0.5.0 rejects a limit with this bit, so a replica that accepted it would diverge.
func TestConfirmationCannotNameListPermission(t *testing.T) {
	for _, revision := range []rules.Revision{rules.Revision3, rules.Revision4} {
		f := restoreWithRemovedOwner(t, revision)
		limit := &wire.TrustChange{
			Kind: wire.TrustKind_TRUST_KIND_GRANT_LIMIT, Basis: wire.TrustBasis_TRUST_BASIS_ATTESTED,
			Company: "org1", Namespace: testNamespace, Principal: "spiffe://org2.example/",
			Permissions: uint32(permissionRead),
		}
		f.requireConfirmation(wire.Code_CODE_OK, 0, limit)
		limit.Permissions = uint32(permissionList)
		f.requireConfirmation(wire.Code_CODE_INVALID, 0, limit)
	}
}
