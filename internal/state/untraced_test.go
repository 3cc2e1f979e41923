package state

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// newFirstReleaseFixture gives org1 a root as the first release created it.
func newFirstReleaseFixture(t *testing.T) (*fixture, *x509.Certificate) {
	authority := pkitest.NewCluster(pkitest.Options{}).Companies[0].Root
	template, key := *authority.Certificate, authority.GetKeyPair().PrivateKey
	template.MaxPathLen = 1
	encoded, err := x509.CreateCertificate(nil, &template, &template, key.Public(), key)
	require.NoError(t, err)
	root, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{EditMember: func(index int, member *wire.Member) {
		if index == 0 {
			member.RootCertificate = encoded
		}
	}}), mvcc.NewMemoryStore()), root
}

func TestRevocationCoversWhatFirstReleaseMayHaveRenewed(t *testing.T) {
	for _, revokesAuthority := range []bool{false, true} {
		f, root := newFirstReleaseFixture(t)
		company, validity := f.Companies[0], pki.NewValidity(f.now, time.Hour, 0)
		createKey := func(certify func(publicKey []byte) (*wire.CertificateChain, error)) pkitest.Key {
			signer := signature.NewEd25519Signer(company.GenerateKey())
			chain, err := certify(signer.GetPublicKey())
			require.NoError(t, err)
			return pkitest.Key{Credential: membership.Credential{Signer: signer, Chain: chain}}
		}
		authority, err := company.Root.IssueAuthority(company.GenerateKey(), validity)
		require.NoError(t, err)
		renewKey := func(previous pkitest.Key) pkitest.Key {
			return createKey(func(key []byte) (*wire.CertificateChain, error) {
				return authority.Renew(previous.Chain, key, validity)
			})
		}
		// The first release renewed with Issue.
		untraced := createKey(func(key []byte) (*wire.CertificateChain, error) {
			return authority.Issue(pki.RoleWorkload, "app", key, validity)
		})
		other := createKey(func(key []byte) (*wire.CertificateChain, error) {
			return authority.Issue(pki.RoleWorkload, "other", key, validity)
		})
		enrolled := createKey(func(key []byte) (*wire.CertificateChain, error) {
			return authority.Enroll(pki.RoleWorkload, "app", key, validity)
		})
		f.rules = rules.Revision1
		f.requireWrite(wire.Code_CODE_DENIED, untraced, buildDelete(testKey))
		f.rules = rules.Current

		revoked, err := x509.ParseCertificate(f.issueKey(0, pki.RoleWorkload, "app").Chain.Certificates[0])
		require.NoError(t, err)
		otherCode := wire.Code_CODE_DENIED // It is admitted, and has no grant.
		if revokesAuthority {
			revoked, otherCode = company.Issuer.Certificate, wire.Code_CODE_NOT_ADMITTED
		}
		_, isFound := pki.FindUntracedDescendants(revoked, company.Root.Certificate)
		require.False(t, isFound, "a later root has no untraced series")
		fingerprint, isFound := pki.FindUntracedDescendants(revoked, root)
		require.True(t, isFound)
		rescue := renewKey(company.GetExternalRoot().Issue(pki.RoleOperator, "rescue"))
		f.requireWrite(wire.Code_CODE_OK, rescue, buildRevokeFingerprint(fingerprint))

		f.requireResult(wire.Code_CODE_NOT_ADMITTED, f.signVariant(untraced, f.signTransaction(untraced, buildDelete(testKey)), removeChain))
		f.requireWrite(wire.Code_CODE_NOT_ADMITTED, untraced, buildDelete(testKey))
		f.requireWrite(wire.Code_CODE_NOT_ADMITTED, renewKey(untraced), buildDelete(testKey))
		f.requireWrite(otherCode, other, buildDelete(testKey))
		f.requireWrite(wire.Code_CODE_DENIED, renewKey(enrolled), buildDelete(testKey))
		f.requireWrite(wire.Code_CODE_OK, rescue, buildDelete(testKey))
	}
}

// Nothing distinguishes such a renewal from an enrollment, so the revocation covers every untraced series.
func TestRevokedExternalAuthorityCoversRenewalByFirstRelease(t *testing.T) {
	f, root := newFirstReleaseFixture(t)
	external := f.Companies[0].GetExternalRoot().CreateAuthority("external", f.Companies[0].GenerateKey()).Certificate
	operations := []*wire.Operation{buildRevokeFingerprint(pki.ComputeFingerprint(external))}
	if fingerprint, isFound := pki.FindUntracedDescendants(external, root); isFound {
		operations = append(operations, buildRevokeFingerprint(fingerprint))
	}
	f.applyOperations(operations...)
	code := f.executeBlock(f.signTransaction(f.issueKey(0, pki.RoleWorkload, "renewed"), buildDelete(testKey)))[0].Code
	require.Equal(t, wire.Code_CODE_NOT_ADMITTED, code)
}

func TestUpgradeEndsUntracedSeriesOnlyAfterEarlierRevocation(t *testing.T) {
	for expected, revocation := range map[wire.Code]*wire.Operation{
		wire.Code_CODE_NOT_ADMITTED: buildRevokeFingerprint(wire.Digest{1}),
		wire.Code_CODE_DENIED:       buildRevokeID("spiffe://org1.example/other"), // It is admitted, and has no grant.
	} {
		f, _ := newFirstReleaseFixture(t)
		f.rules = rules.Revision2
		f.applyOperations(revocation)
		f.rules = rules.Current
		f.requireWrite(expected, f.issueKey(0, pki.RoleWorkload, "renewed"), buildDelete(testKey))
		f.requireWrite(wire.Code_CODE_DENIED, f.certifySeriesKey(nil), buildDelete(testKey))
	}
}
