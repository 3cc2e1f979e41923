package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const org5Prefix = "spiffe://org5.example/"

func (f *fixture) removeBlockedCompany() {
	f.applyOperations(f.buildGrant("org5", org5Prefix+"app", permissionAny), buildSetBlock(org5Prefix, true))
	f.decide(buildRemoval("org5"))
	f.applyOperations(buildSetBlock(org5Prefix, false))
}

func (f *fixture) readmitCompany(entry *wire.CompanyEntry) {
	f.decide(buildAddition(entry))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(4))
}

func TestM9RemovalEndsBlockedGrants(t *testing.T) {
	f := newGovernanceFixture(t, 5)
	f.removeBlockedCompany()
	require.Empty(t, f.readAsOwner(buildNamespaceQuery(testNamespace)).Namespace.Grants)
}

func TestUpgradeEndsGrantsThatOutlivedRemoval(t *testing.T) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: 5}), mvcc.NewMemoryStore())
	f.rules = rules.Revision1
	f.installDataKey(f.owner, testNamespace)
	f.removeBlockedCompany()
	f.readmitCompany(f.Companies[4].BuildEntry(f.now))
	f.applyOperations(f.buildGrant("org5", org5Prefix+"later", permissionRead))
	app := f.issueKey(4, pki.RoleWorkload, "app")
	f.requireRead(wire.Code_CODE_OK, app, buildStatusQuery())

	f.rules = rules.Current
	f.executeBlock()
	f.requireRead(wire.Code_CODE_DENIED, app, buildStatusQuery())
	f.requireRead(wire.Code_CODE_OK, f.issueKey(4, pki.RoleIssuer, ""), buildWrapsQuery(f.issueKey(4, pki.RoleWorkload, "later")))
	require.Len(t, f.readAsOwner(buildNamespaceQuery(testNamespace)).Namespace.Recipients, 3)
}

func TestM9ReturnReinstatesNoReplacedWrappingKey(t *testing.T) {
	for _, name := range []string{"earlier", "revoked", "under the issuer's CA", "later"} {
		t.Run(name, func(t *testing.T) {
			f := newGovernanceFixture(t, 5)
			company := f.Companies[4]
			candidates := map[string]*wire.WrappingKey{"earlier": f.certifyWrappingKey(company, pki.RoleIssuer)}
			f.advanceTime(time.Minute)
			current := f.certifyWrappingKey(company, pki.RoleIssuer)
			f.advanceTime(time.Hour)
			entry := company.BuildEntry(f.now)
			candidates["under the issuer's CA"], candidates["revoked"], candidates["later"] = entry.IssuerWrappingKey, f.certifyWrappingKey(company, pki.RoleIssuer), f.certifyWrappingKey(company, pki.RoleIssuer)
			revoked, err := pki.ParseChain(candidates["revoked"].Chain)
			require.NoError(t, err)
			f.requireWrite(wire.Code_CODE_OK, company.Operator, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: current}), buildRevokeFingerprint(revoked.GetUnverifiedIdentity().Fingerprints[0]))
			f.decide(buildRemoval("org5"))
			entry.IssuerWrappingKey = candidates[name]
			f.readmitCompany(entry)

			actual := f.readAsOwner(&wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: "org5"}}}).WrappingKeys[0].Key
			require.Equal(t, name != "later", actual.EqualVT(current))
		})
	}
}
