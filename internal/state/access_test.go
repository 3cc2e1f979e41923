package state

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestGrantsMatchOnPathBoundaries(t *testing.T) {
	const denied, ok = wire.Code_CODE_DENIED, wire.Code_CODE_OK
	for _, test := range []struct {
		principal                   string
		permissions                 permission
		expectedRead, expectedWrite wire.Code
	}{
		{"spiffe://org2.example/pay/api", permissionRead, ok, denied},
		{"spiffe://org2.example/pay/", permissionWrite, denied, ok},
		{"spiffe://org2.example/", permissionAny, ok, ok},
		{"spiffe://org2.example/pay", permissionAny, denied, denied},
		{"spiffe://org2.example/pa/", permissionAny, denied, denied},
		{"spiffe://org2.example/pay/api/", permissionAny, denied, denied},
	} {
		t.Run(test.principal, func(t *testing.T) {
			f := newFixture(t)
			workload := f.issueKey(1, pki.RoleWorkload, "pay/api")
			f.applyOperations(buildPut(testKey, "x"), f.buildGrant("org2", test.principal, test.permissions))
			f.requireRead(test.expectedRead, workload, buildGet(testKey, 0))
			f.requireWrite(test.expectedWrite, workload, buildPut(testKey, "y"))
			f.requireWrite(denied, workload, f.buildGrant("org2", workload.Identity.ID, permissionAny))
			f.requireRead(denied, f.issueKey(1, pki.RoleIssuer, ""), buildGet(testKey, 0))
			f.requireRead(denied, f.issueKey(0, pki.RoleWorkload, "pay/api"), buildGet(testKey, 0))
		})
	}
}

func TestNamespaceAdministration(t *testing.T) {
	f := newFixture(t)
	workload := f.issueKey(0, pki.RoleWorkload, "app")
	f.requireWrite(wire.Code_CODE_DENIED, workload, buildCreateNamespace("org1/new"))
	f.requireWrite(wire.Code_CODE_DENIED, f.owner, buildCreateNamespace("org2/new"))
	f.requireWrite(wire.Code_CODE_CONFLICT, f.owner, buildCreateNamespace(testNamespace))
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, f.buildGrant("org1", "spiffe://unknown.example/", permissionAny))
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, f.buildGrant("org1", workload.Identity.ID, 0))
	f.requireWrite(wire.Code_CODE_NOT_FOUND, f.owner, buildRemoveGrant(workload.Identity.ID))
	f.applyOperations(buildCreateNamespace("org1/new"), f.buildGrant("org1", workload.Identity.ID, permissionRead))
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, wrapPut(&wire.Put{Key: "org1/new/a", Ciphertext: []byte("x")}))

	query := &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{Company: "org1"}}}
	require.Equal(t, []string{testNamespace, "org1/new"}, f.readAsOwner(query).List.Names)
	require.Equal(t, []string{testNamespace}, f.requireRead(wire.Code_CODE_OK, workload, query).List.Names)
}

func TestWithdrawalMakesDataKeyStale(t *testing.T) {
	for name, test := range map[string]struct {
		withdraw     func(f *fixture, grantee pkitest.Key)
		expectedCode wire.Code
	}{
		"remove grant": {func(f *fixture, grantee pkitest.Key) { f.applyOperations(buildRemoveGrant(grantee.Identity.ID)) }, wire.Code_CODE_DENIED},
		"block":        {func(f *fixture, _ pkitest.Key) { f.applyOperations(buildSetBlock("spiffe://org2.example/", true)) }, wire.Code_CODE_DENIED},
		"revoke ID": {func(f *fixture, grantee pkitest.Key) {
			f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRevokeID(grantee.Identity.ID))
		}, wire.Code_CODE_NOT_ADMITTED},
		"revoke certificate": {func(f *fixture, grantee pkitest.Key) {
			f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRevokeFingerprint(grantee.Identity.Fingerprints[0]))
		}, wire.Code_CODE_NOT_ADMITTED},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			grantee, issuer := f.issueKey(1, pki.RoleWorkload, "app"), f.issueKey(1, pki.RoleIssuer, "")
			accessVersion := f.applyOperations(f.buildGrant("org2", grantee.Identity.ID, permissionAny)).Operations[0].Version
			f.requireWrite(wire.Code_CODE_OK, grantee, buildPut(testKey, "x"))
			require.Equal(t, "org2", f.requireRead(wire.Code_CODE_OK, issuer, buildWrapsQuery(grantee)).Wraps.Wraps[0].Company)
			earlierInstall := f.buildInstall(f.owner, testNamespace)

			test.withdraw(f, grantee)
			require.True(t, f.readDataKeyStatus().IsStale)
			f.requireRead(test.expectedCode, grantee, buildGet(testKey, 0))
			f.requireRead(test.expectedCode, issuer, buildWrapsQuery(grantee))
			f.requireWrite(test.expectedCode, grantee, buildDelete(testKey))
			f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, buildPut(testKey, "y"))
			if test.expectedCode == wire.Code_CODE_DENIED { // A revocation voids no install.
				require.Equal(t, accessVersion+1, f.readAsOwner(buildNamespaceQuery(testNamespace)).Namespace.AccessVersion)
				f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, earlierInstall)
			}

			f.applyOperations(f.buildGrant("org3", "spiffe://org3.example/", permissionRead))
			require.True(t, f.readDataKeyStatus().IsStale, "a later grant hid the withdrawal")
			f.applyOperations(f.buildInstall(f.owner, testNamespace), wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("y"), DataKeyVersion: 2}))
			require.False(t, f.readDataKeyStatus().IsStale)
		})
	}
}

func TestRevocationCacheRetainsNoFrame(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildRevokeID(f.issueKey(0, pki.RoleWorkload, "revoked").Identity.ID))
	subject := buildSubject(f.issueKey(0, pki.RoleWorkload, "app"))
	frame, query := wire.Encode(&wire.Query{Kind: &wire.Query_Admission{Admission: &wire.AdmissionQuery{Subject: subject}}}), &wire.Query{}
	require.NoError(t, query.UnmarshalVTUnsafe(frame))
	reference := weak.Make(&frame[0])
	f.requireRead(wire.Code_CODE_OK, f.owner, query)
	runtime.GC()
	require.Nil(t, reference.Value())
	runtime.KeepAlive(f)
}

func TestRevocationCoversOnlyTheOwnCompany(t *testing.T) {
	f := newFixture(t)
	other, issuer, workload := f.Companies[1].Operator, f.issueKey(0, pki.RoleIssuer, ""), f.issueKey(0, pki.RoleWorkload, "app")
	query := &wire.Query{Kind: &wire.Query_Admission{Admission: &wire.AdmissionQuery{Subject: buildSubject(workload)}}}
	f.requireWrite(wire.Code_CODE_DENIED, other, buildRevokeID(workload.Identity.ID))
	f.requireWrite(wire.Code_CODE_DENIED, workload, buildRevokeID(f.owner.Identity.ID))
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, buildRevokeID(issuer.Identity.ID))
	f.requireWrite(wire.Code_CODE_OK, other, buildRevokeFingerprint(workload.Identity.Fingerprints[0]))
	f.requireRead(wire.Code_CODE_OK, issuer, query)
	f.requireRead(wire.Code_CODE_DENIED, other, query)
	require.False(t, f.readDataKeyStatus().IsStale)

	f.applyOperations(buildRevokeID(workload.Identity.ID))
	f.requireRead(wire.Code_CODE_NOT_ADMITTED, issuer, query)
	f.applyOperations(buildRevokeFingerprint(issuer.Identity.Fingerprints[1]))
	f.requireRead(wire.Code_CODE_NOT_ADMITTED, issuer, buildStatusQuery())
}

func TestInstallNeedsExactlyTheRecipients(t *testing.T) {
	f := newFixture(t)
	writer := f.issueKey(1, pki.RoleWorkload, "app")
	grant := f.buildGrant("org2", writer.Identity.ID, permissionWrite)
	f.applyOperations(grant)

	f.applyOperations(buildSetBlock("spiffe://org3.example/", true))
	for _, modify := range []func(install *wire.InstallDataKey){
		func(install *wire.InstallDataKey) { install.Wraps = install.Wraps[1:] },
		func(install *wire.InstallDataKey) { install.Wraps[1] = install.Wraps[0] },
		func(install *wire.InstallDataKey) { install.Wraps[2].IsRecovery = false },
		func(install *wire.InstallDataKey) { install.Wraps[0].DataKeyVersion++ },
		func(install *wire.InstallDataKey) { install.PreviousVersion-- },
		func(install *wire.InstallDataKey) {
			install.Wraps = append(install.Wraps, &wire.KeyWrap{DataKeyVersion: 2, Company: "org3", Ciphertext: []byte("wrap")})
		},
	} {
		install := f.buildInstall(writer, testNamespace)
		modify(install.GetInstallDataKey())
		f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, writer, install)
	}
	f.installDataKey(writer, testNamespace)
	require.Equal(t, writer.Identity.ID, f.readAsOwner(&wire.Query{Kind: &wire.Query_Wraps{Wraps: &wire.WrapsQuery{Namespace: testNamespace, IsRecovery: true}}}).Wraps.DataKey.Author)

	f.applyOperations(buildRemoveGrant(writer.Identity.ID))
	require.Len(t, f.readAsOwner(buildNamespaceQuery(testNamespace)).Namespace.Recipients, 2)
}

func TestRepairKeepsTheOriginalWrap(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildGrant("org2", "spiffe://org2.example/", permissionRead))
	buildRepair := func(ciphertext string) *wire.Operation {
		wraps := []*wire.KeyWrap{{DataKeyVersion: 1, Company: "org1", IsRecovery: true, Ciphertext: []byte(ciphertext), Author: "claimed"}}
		return &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: &wire.RepairWraps{Namespace: testNamespace, Wraps: wraps}}}
	}
	f.requireWrite(wire.Code_CODE_DENIED, f.Companies[2].Operator, buildRepair("x"))
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRepair("first"), buildRepair("second"))
	query := &wire.Query{Kind: &wire.Query_Wraps{Wraps: &wire.WrapsQuery{Namespace: testNamespace, IsRecovery: true}}}
	wraps := f.readAsOwner(query).Wraps.Wraps
	require.Len(t, wraps, 2)
	require.Equal(t, []string{"wrap", "second", f.Companies[1].Operator.Identity.ID}, []string{string(wraps[0].Ciphertext), string(wraps[1].Ciphertext), wraps[1].Author})
	f.requireRead(wire.Code_CODE_DENIED, f.Companies[1].Operator, query)
}

func TestRepairAddsTheVersionsThatAFirstGrantOmitted(t *testing.T) {
	f := newFixture(t)
	f.installDataKey(f.owner, testNamespace)
	grant := f.buildGrant("org2", "spiffe://org2.example/", permissionRead)
	wraps := grant.GetSetGrant().Wraps
	grant.GetSetGrant().Wraps = wraps[:1]
	f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, grant)
	grant.GetSetGrant().Wraps = []*wire.KeyWrap{wraps[1], wraps[1]}
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, grant)
	buildRepair := func(version uint64, isRecovery bool) *wire.Operation {
		wrap := &wire.KeyWrap{DataKeyVersion: version, Company: "org2", IsRecovery: isRecovery, Ciphertext: []byte("wrap")}
		return &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: &wire.RepairWraps{Namespace: testNamespace, Wraps: []*wire.KeyWrap{wrap}}}}
	}
	f.requireWrite(wire.Code_CODE_NOT_FOUND, f.owner, buildRepair(1, false))
	grant.GetSetGrant().Wraps = wraps[1:]
	f.applyOperations(grant)

	issuer, query := f.issueKey(1, pki.RoleIssuer, ""), buildWrapsQuery(f.issueKey(1, pki.RoleWorkload, "app"))
	query.GetWraps().DataKeyVersion = 1
	f.requireRead(wire.Code_CODE_NOT_FOUND, issuer, query)
	for _, invalid := range []*wire.Operation{buildRepair(0, false), buildRepair(3, false), buildRepair(1, true)} {
		f.requireWrite(wire.Code_CODE_NOT_FOUND, f.owner, invalid)
	}
	f.applyOperations(buildRepair(1, false))
	require.Len(t, f.requireRead(wire.Code_CODE_OK, issuer, query).Wraps.Wraps, 1)
}

func TestPublishWrappingKeys(t *testing.T) {
	f := newFixture(t)
	issuer := f.issueKey(0, pki.RoleIssuer, "")
	publicKey := f.Companies[1].IssuerWrappingKey.GetPublicKey()
	key := envelope.SignWrappingKey(f.issueUnderRoot(f.Companies[0], pki.RoleIssuer).Credential, publicKey)
	f.requireWrite(wire.Code_CODE_DENIED, issuer, wrapPublish(&wire.PublishWrappingKeys{RecoveryKey: key}))
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, wrapPublish(&wire.PublishWrappingKeys{RecoveryKey: key}))
	f.requireWrite(wire.Code_CODE_INVALID, f.Companies[1].Operator, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: key}))
	f.requireWrite(wire.Code_CODE_OK, issuer, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: key}))
	require.True(t, f.readDataKeyStatus().IsStale)
	keys := f.readAsOwner(&wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: "org1"}}}).WrappingKeys
	require.Equal(t, publicKey, keys[0].Key.PublicKey)
	require.Equal(t, f.Companies[0].RecoveryWrappingKey.GetPublicKey(), keys[1].Key.PublicKey)
}
