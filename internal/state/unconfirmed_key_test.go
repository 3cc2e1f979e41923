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

func TestUpgradeMarksWrappingKeyThatMayHaveBeenReinstated(t *testing.T) {
	f := newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{MemberCount: 6}), mvcc.NewMemoryStore())
	isUnconfirmed := func(company string) bool {
		return f.readAsOwner(&wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: company}}}).WrappingKeys[0].IsUnconfirmed
	}
	f.rules = rules.Revision1
	f.requireWrite(wire.Code_CODE_OK, f.Companies[1].Operator, buildRevokeFingerprint(wire.Digest{1}))
	f.decide(buildRemoval("org5"))
	f.readmitCompany(f.Companies[4].BuildEntry(f.now))
	f.decide(buildRemoval("org4"))
	require.False(t, isUnconfirmed("org5"))

	f.rules = rules.Current
	f.executeBlock()
	for company, expected := range map[string]bool{"org1": false, "org2": false, "org4": true, "org5": true} {
		require.Equal(t, expected, isUnconfirmed(company), company)
	}
	f.decide(buildAddition(f.Companies[3].BuildEntry(f.now)))
	f.requireResult(wire.Code_CODE_OK, f.signRotation(3))
	require.True(t, isUnconfirmed("org4"), "after a return that follows the upgrade")
	company := f.Companies[4]
	f.requireWrite(wire.Code_CODE_OK, company.Operator, buildRevokeFingerprint(wire.Digest{1}))
	f.decide(buildExpulsion("org5"))
	f.logMemberList(f.getMembers().GetVoters()...)
	f.readmitCompany(company.BuildEntry(f.now))
	require.True(t, isUnconfirmed("org5"))
	f.requireWrite(wire.Code_CODE_OK, company.Operator, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: f.certifyWrappingKey(company, pki.RoleIssuer)}))
	require.False(t, isUnconfirmed("org5"))
}

// An issuer confirms the keys of its earlier roots too, so only the log keeps wraps from them.
func TestWrappingKeyOfReplacedRootIsNeverPublished(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	previous, next := f.Companies[1], pkitest.NewCluster(pkitest.Options{Seed: 1}).Companies[1]
	f.decide(buildRootReplacement(next.BuildEntry(f.now)))
	f.advanceTime(time.Hour)
	f.requireWrite(wire.Code_CODE_INVALID, next.Operator, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: f.certifyWrappingKey(previous, pki.RoleIssuer)}))
	actual := f.readAsOwner(&wire.Query{Kind: &wire.Query_WrappingKeys{WrappingKeys: &wire.WrappingKeysQuery{Company: next.Name}}}).WrappingKeys[0].Key
	require.Equal(t, next.IssuerWrappingKey.GetPublicKey(), actual.PublicKey)
	f.requireWrite(wire.Code_CODE_OK, next.Operator, wrapPublish(&wire.PublishWrappingKeys{IssuerKey: f.certifyWrappingKey(next, pki.RoleIssuer)}))
}
