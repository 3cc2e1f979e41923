package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRemovedOwnerIsNoRecipient(t *testing.T) {
	const namespace = "org5/default"
	for _, removalRules := range []rules.Revision{rules.Revision2, rules.Current} {
		f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: 5}), mvcc.NewMemoryStore())
		f.rules = removalRules
		grant := f.buildGrant("org1", "spiffe://org1.example/", permissionAny)
		grant.GetSetGrant().Namespace = namespace
		f.requireWrite(wire.Code_CODE_OK, f.Companies[4].Operator, grant)
		f.installDataKey(f.owner, namespace)
		f.decide(buildRemoval("org5"))
		if removalRules == rules.Revision2 {
			f.installDataKey(f.owner, namespace) // This version is wrapped to org5.
		}
		f.rules = rules.Current
		f.executeBlock()

		record := f.readAsOwner(buildNamespaceQuery(namespace)).Namespace
		require.Len(t, record.Recipients, 1)
		require.Equal(t, "org1", record.Recipients[0].Company)
		require.True(t, record.DataKeyStatus.IsStale)
		ownerWraps := []*wire.KeyWrap{
			{DataKeyVersion: 2, Company: "org5", Ciphertext: []byte("wrap")},
			{DataKeyVersion: 2, Company: "org5", Ciphertext: []byte("wrap"), IsRecovery: true},
		}
		install := f.buildInstall(f.owner, namespace)
		install.GetInstallDataKey().Wraps = append(install.GetInstallDataKey().Wraps, ownerWraps...)
		f.requireWrite(wire.Code_CODE_STALE_DATA_KEY, f.owner, install)
		f.installDataKey(f.owner, namespace)
		repair := &wire.Operation{Kind: &wire.Operation_RepairWraps{
			RepairWraps: &wire.RepairWraps{Namespace: namespace, Wraps: ownerWraps},
		}}
		f.requireWrite(wire.Code_CODE_NOT_FOUND, f.owner, repair)

		f.readmitCompany(f.Companies[4].BuildEntry(f.now))
		record = f.readAsOwner(buildNamespaceQuery(namespace)).Namespace
		require.Len(t, record.Recipients, 3)
		require.True(t, record.DataKeyStatus.IsStale)
		f.applyOperations(repair)
		query := &wire.WrapsQuery{Namespace: namespace, DataKeyVersion: 2, IsRecovery: true}
		f.requireRead(wire.Code_CODE_OK, f.Companies[4].Operator, &wire.Query{Kind: &wire.Query_Wraps{Wraps: query}})
	}
}
