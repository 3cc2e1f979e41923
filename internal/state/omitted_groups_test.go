package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// logInStaff returns a login of org1 in the group staff.
func (f *fixture) logInStaff(omittedGroups ...string) pkitest.Key {
	company := f.Companies[0]
	signer, validity := signature.NewEd25519Signer(company.GenerateKey()), pki.NewValidity(f.now, time.Hour, 0)
	chain, err := company.Issuer.IssuePartialLogin(
		"ann", signer.GetPublicKey(), validity, []string{"staff"}, omittedGroups)
	require.NoError(f, err)
	identity, err := f.machine.VerifyChain(chain, f.now, pki.RoleWorkload)
	require.NoError(f, err)
	return pkitest.Key{Credential: membership.Credential{Signer: signer, Chain: chain}, Identity: identity}
}

func newStaffFixture(t *testing.T, revision rules.Revision) *fixture {
	f := newFixture(t)
	f.rules = revision
	f.applyOperations(f.buildGrant("org1", pki.BuildGroupID("org1.example", "staff"), permissionAny))
	return f
}

func TestBlockCoversOmittedGroup(t *testing.T) {
	f := newStaffFixture(t, rules.Current)
	issuer := f.issueKey(0, pki.RoleIssuer, "")
	requireAccess := func(expected wire.Code, keys ...pkitest.Key) {
		t.Helper()
		for _, key := range keys {
			f.requireRead(expected, key, buildStatusQuery())
			f.requireRead(expected, issuer, buildWrapsQuery(key))
			f.requireWrite(expected, key, buildDelete(testKey))
			f.requireResult(expected, f.signVariant(key, f.signTransaction(key, buildDelete(testKey)), removeChain))
		}
	}
	f.applyOperations(buildPut(testKey, "value"))
	contractor, unknown, other := f.logInStaff("a", "contractors"), f.logInStaff(pki.AnyGroup), f.logInStaff("a")
	f.applyOperations(buildSetBlock(pki.BuildGroupID("org2.example", "contractors"), true))
	requireAccess(wire.Code_CODE_OK, contractor, unknown, other)
	f.applyOperations(buildSetBlock(pki.BuildGroupID("org1.example", "contractors"), true))
	requireAccess(wire.Code_CODE_DENIED, contractor, unknown)
	requireAccess(wire.Code_CODE_OK, other, f.logInStaff())

	removal := &wire.RemoveGrant{Namespace: testNamespace, Principal: pki.BuildGroupID("org1.example", "staff")}
	f.applyOperations(&wire.Operation{Kind: &wire.Operation_RemoveGrant{RemoveGrant: removal}},
		f.buildGrant("org1", pki.BuildGroupID("org1.example", "a"), permissionAny))
	requireAccess(wire.Code_CODE_DENIED, other)
}

func TestBlockCoversOmittedGroupUnderProtocolVersion1(t *testing.T) {
	f := newStaffFixture(t, rules.Base)
	f.applyOperations(buildPut(testKey, "value"), buildSetBlock(pki.BuildGroupID("org1.example", "contractors"), true))
	contractor := f.logInStaff("contractors")
	code := f.executeBlock(f.signTransaction(contractor, buildDelete(testKey)))[0].Code
	stored := f.machine.latest.Load().signers.getIdentity(contractor.Identity.PublicKey)
	require.Empty(t, stored.OmittedGroups, "the signer's record must equal that of v0.4.0")
	knownbugtest.ExpectFailure(t, `^Not equal: expected: "CODE_DENIED" actual : "CODE_OK"`, func(t require.TestingT) {
		require.Equal(t, "CODE_DENIED", code.String())
	})
}
