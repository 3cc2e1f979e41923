package state

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func wrapRevoke(revoke *wire.Revoke) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}}
}

func (f *fixture) setMaxBytes(maxBytes uint64) {
	set := &wire.SetQuota{Company: "org1", Quota: &wire.Quota{MaxBytes: maxBytes}}
	f.decide(&wire.ClusterChange{Kind: &wire.ClusterChange_SetQuota{SetQuota: set}})
}

// certifySeriesKey enrolls the workload org1/app, or renews previous.
func (f *fixture) certifySeriesKey(previous *wire.CertificateChain) pkitest.Key {
	company := f.Companies[0]
	signer, validity := signature.NewEd25519Signer(company.GenerateKey()), pki.NewValidity(f.now, time.Hour, 0)
	chain, err := company.Issuer.Enroll(pki.RoleWorkload, "app", signer.GetPublicKey(), validity)
	if previous != nil {
		chain, err = company.Issuer.Renew(previous, signer.GetPublicKey(), validity)
	}
	require.NoError(f, err)
	identity, err := f.machine.VerifyChain(chain, f.now, pki.RoleWorkload)
	require.NoError(f, err)
	return pkitest.Key{Credential: membership.Credential{Signer: signer, Chain: chain}, Identity: identity}
}

func TestRevocationsAreBoundedByQuota(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.installDataKey(f.owner, testNamespace)
	registered := f.issueKey(0, pki.RoleWorkload, "team/registered")
	f.requireWrite(wire.Code_CODE_DENIED, registered, buildDelete(testKey))
	f.applyOperations(f.buildGrant("org1", "spiffe://org1.example/team/", permissionRead))
	f.setMaxBytes(1)

	f.requireWrite(wire.Code_CODE_TOO_MANY_REVOCATIONS, f.owner, buildUnusedRevocations(strings.Repeat("x", 250), 210)...)
	require.Zero(t, f.countRecords(tableRevocation))
	require.Zero(t, f.readQuota().RevocationByteCount)
	for _, revocation := range buildUnusedRevocations("unused", 700) {
		f.executeBlock(f.signTransaction(f.owner, revocation))
	}
	require.InDelta(t, minRevocationQuota-200, f.readQuota().RevocationByteCount, 200)
	fullCount := f.countRecords(tableRevocation)
	f.requireWrite(wire.Code_CODE_TOO_MANY_REVOCATIONS, f.owner, buildRevokeID("spiffe://org1.example/unused-999"))
	f.applyOperations(buildRevokeID("spiffe://org1.example/unused-0"))
	authority, err := f.Companies[0].Root.IssueAuthority(f.Companies[0].GenerateKey(), pki.NewValidity(f.now, time.Hour, 0))
	require.NoError(t, err)
	foreignAuthority := f.Companies[1].Issuer.Certificate
	for fingerprint, certificate := range map[wire.Digest][]byte{
		{1}: nil, {2}: []byte("malformed"), {3}: authority.Certificate.Raw,
		registered.Identity.Fingerprints[0]:      registered.Chain.Certificates[0],
		pki.ComputeFingerprint(foreignAuthority): foreignAuthority.Raw,
	} {
		revocation := buildRevokeFingerprint(fingerprint)
		revocation.GetRevoke().Certificate = certificate
		f.requireWrite(wire.Code_CODE_TOO_MANY_REVOCATIONS, f.owner, revocation)
	}
	require.Equal(t, fullCount, f.countRecords(tableRevocation))

	f.applyOperations(buildRevokeID(registered.Identity.ID))
	f.requireRead(wire.Code_CODE_NOT_ADMITTED, registered, buildStatusQuery())
	require.True(t, f.readDataKeyStatus().IsStale)
	revocation := buildRevokeFingerprint(pki.ComputeFingerprint(authority.Certificate))
	revocation.GetRevoke().Certificate = authority.Certificate.Raw
	f.applyOperations(revocation)
	exemptCount := f.countRecords(tableRevocation)
	for range 3 {
		f.advanceTime(time.Second)
		f.applyOperations(wrapRevoke(&wire.Revoke{WorkloadsBeforeS: f.now.Unix()}))
	}
	require.Equal(t, exemptCount+1, f.countRecords(tableRevocation))
}

func TestCutoffCoversSeriesThatBeganEarlier(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(f.buildGrant("org1", "spiffe://org1.example/", permissionAny))
	earlier, foreign := f.certifySeriesKey(nil), f.issueKey(1, pki.RoleWorkload, "app")
	issuer := f.issueKey(0, pki.RoleIssuer, "")
	f.advanceTime(time.Minute)
	renewed, later := f.certifySeriesKey(f.certifySeriesKey(earlier.Chain).Chain), f.certifySeriesKey(nil)
	writeWithoutChain := func(expected wire.Code, signer pkitest.Key) {
		f.requireResult(expected, f.signVariant(signer, f.signTransaction(signer, buildDelete(testKey)), removeChain))
	}
	cutoff := wrapRevoke(&wire.Revoke{WorkloadsBeforeS: f.now.Unix()})
	f.rules = rules.Revision2
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, cutoff)
	f.requireWrite(wire.Code_CODE_OK, later, buildDelete(testKey))
	f.rules = rules.Current
	f.requireWrite(wire.Code_CODE_OK, renewed, buildDelete(testKey))
	f.requireWrite(wire.Code_CODE_DENIED, issuer, cutoff)

	f.applyOperations(cutoff, wrapRevoke(&wire.Revoke{WorkloadsBeforeS: 1}))
	require.True(t, f.readDataKeyStatus().IsStale)
	for _, key := range []pkitest.Key{earlier, renewed, f.issueKey(0, pki.RoleWorkload, "untraced")} {
		f.requireRead(wire.Code_CODE_NOT_ADMITTED, key, buildStatusQuery())
		f.requireRead(wire.Code_CODE_NOT_ADMITTED, issuer, buildWrapsQuery(key))
		f.requireWrite(wire.Code_CODE_NOT_ADMITTED, key, buildDelete(testKey))
		writeWithoutChain(wire.Code_CODE_NOT_ADMITTED, key)
	}
	_, err := f.machine.AdmitRequest(f.signVariant(later, f.signTransaction(later, buildDelete(testKey)), removeChain), f.now)
	require.ErrorIs(t, err, ErrUnknownSigner, "revision 2 did not record the first issuance")
	for _, key := range []pkitest.Key{later, f.certifySeriesKey(later.Chain)} {
		f.requireRead(wire.Code_CODE_OK, issuer, buildWrapsQuery(key))
		f.requireWrite(wire.Code_CODE_OK, key, buildDelete(testKey))
		writeWithoutChain(wire.Code_CODE_OK, key)
	}
	f.requireRead(wire.Code_CODE_DENIED, foreign, buildStatusQuery())
	f.applyOperations(f.buildGrant("org1", earlier.Identity.ID, permissionRead))
}

func TestCutoffLocksOutNoLaterOperator(t *testing.T) {
	f := newGovernanceFixture(t, 4)
	f.advanceTime(time.Hour)
	company, nowS := f.Companies[0], f.now.Unix()
	pair, err := company.Root.IssueKeyPair(pki.RoleOperator, "rescue", company.GenerateKey(), pki.NewValidity(f.now, time.Hour, 0))
	require.NoError(t, err)
	credential, err := membership.NewCredential(pair)
	require.NoError(t, err)
	rescue := pkitest.Key{Credential: credential}
	for _, invalid := range []*wire.Revoke{
		{}, {WorkloadsBeforeS: -1}, {WorkloadsBeforeS: nowS + 3600}, {WorkloadsBeforeS: 1, OperatorsBeforeS: 1},
	} {
		f.requireWrite(wire.Code_CODE_INVALID, rescue, wrapRevoke(invalid))
	}
	cutoff := wrapRevoke(&wire.Revoke{OperatorsBeforeS: nowS})
	f.requireWrite(wire.Code_CODE_DENIED, f.owner, cutoff)
	f.requireWrite(wire.Code_CODE_OK, rescue, cutoff)
	f.requireWrite(wire.Code_CODE_NOT_ADMITTED, f.owner, buildDelete(testKey))
	f.requireWrite(wire.Code_CODE_OK, rescue, buildDelete(testKey))

	next := pkitest.NewCluster(pkitest.Options{Seed: 1}).Companies[0]
	f.owner = f.Companies[1].Operator // The fixture reads the membership with this key.
	replacement := buildRootReplacement(next.BuildEntry(f.now))
	for _, approver := range f.Companies[1:] {
		f.executeBlock(f.signCommand(approver.Operator, f.buildApproval(approver.Operator, replacement)))
	}
	f.requireWrite(wire.Code_CODE_OK, next.Operator, buildDelete(testKey))
}
