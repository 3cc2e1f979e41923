package pki_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func generateECDSAKey(t testing.TB, curve elliptic.Curve) crypto.Signer {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	require.NoError(t, err)
	return key
}

func generateRSAKey(t testing.TB, bitCount int) crypto.Signer {
	key, err := rsa.GenerateKey(rand.Reader, bitCount)
	require.NoError(t, err)
	return key
}

func TestAuthorityKeysAreRestrictedBeforeAnySignatureIsVerified(t *testing.T) {
	company := newCompany()
	root := company.GetExternalRoot()
	for _, key := range []crypto.Signer{company.GenerateKey(), generateECDSAKey(t, elliptic.P256()), generateRSAKey(t, 2048)} {
		_, err := verifyChain(company, root.CreateAuthority("external", key).Issue(pki.RoleWorkload, "web").Chain, pkitest.DefaultTime, pki.RoleWorkload)
		require.NoError(t, err, "key=%T", key)
	}
	buildRSAKey := func(bitCount uint, exponent int) *rsa.PublicKey {
		return &rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), int(bitCount)-1, 1), E: exponent}
	}
	authority := root.CreateAuthority("external", company.GenerateKey())
	leaf := authority.Issue(pki.RoleWorkload, "web").Chain.Certificates[0]
	for name, publicKey := range map[string]crypto.PublicKey{
		"RSA-512": buildRSAKey(512, 65537), "RSA-2047": buildRSAKey(2047, 65537), "RSA-4097": buildRSAKey(4097, 65537),
		"RSA-28000": buildRSAKey(28000, 65537), "large exponent": buildRSAKey(4096, 1<<31-1),
		"P-384": generateECDSAKey(t, elliptic.P384()).Public(), "P-521": generateECDSAKey(t, elliptic.P521()).Public(),
	} {
		// The leaf's signature is not by this key, so a verification would fail with another error.
		replaced := root.Certify(publicKey, func(template *x509.Certificate) {
			template.Subject, template.IsCA = authority.Certificate.Subject, true
		})
		_, err := verifyChain(company, &wire.CertificateChain{Certificates: [][]byte{leaf, replaced[0]}}, pkitest.DefaultTime, pki.RoleWorkload)
		require.ErrorIs(t, err, pki.ErrUnsupportedAuthorityKey, name)
	}
}

func TestChainIsOnePathWithFewPolicies(t *testing.T) {
	company := newCompany()
	root := company.GetExternalRoot()
	upper := root.CreateAuthority("upper", company.GenerateKey())
	valid := upper.CreateAuthority("lower", company.GenerateKey()).Issue(pki.RoleWorkload, "web").Chain.Certificates
	addPolicies := func(template *x509.Certificate) {
		for index := range uint64(17) {
			policy, err := x509.OIDFromInts([]uint64{1, 2, index})
			require.NoError(t, err)
			template.Policies = append(template.Policies, policy)
		}
	}
	for expectedText, certificates := range map[string][][]byte{
		"17 policies":                   upper.Issue(pki.RoleWorkload, "web", addPolicies).Chain.Certificates,
		"certificate 0 is not followed": {valid[0], valid[2], valid[1]},
		"certificate 2 is not followed": append(slices.Clone(valid), company.Issuer.Certificate.Raw),
		"two CAs have the subject":      upper.CreateAuthority("upper", company.GenerateKey()).Issue(pki.RoleWorkload, "web").Chain.Certificates,
	} {
		_, err := verifyChain(company, &wire.CertificateChain{Certificates: certificates}, pkitest.DefaultTime, pki.RoleWorkload)
		require.ErrorContains(t, err, expectedText)
	}
	_, err := verifyChain(company, &wire.CertificateChain{Certificates: append(valid, root.Certificate.Raw)}, pkitest.DefaultTime, pki.RoleWorkload)
	require.NoError(t, err, "the root may end the chain")
}

func TestExternalAuthorityCertifiesOnlyWorkloads(t *testing.T) {
	company := newCompany()
	company.Root.Certificate.MaxPathLen = 1 // As in the first release.
	external := company.GetExternalRoot().CreateAuthority("external", company.GenerateKey())
	for _, authority := range []*pkitest.ExternalAuthority{external, external.CreateAuthority("issuer", company.GenerateKey())} {
		for _, role := range allRoles {
			_, err := verifyChain(company, authority.Issue(role, "alice").Chain, pkitest.DefaultTime, role)
			if role == pki.RoleWorkload {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "any other CA certifies workloads", "role=%s", role)
			}
		}
	}
}

func TestSignWorkloadAuthorityRefusesPrivilegedSubjectsAndUnsupportedKeys(t *testing.T) {
	company := newCompany()
	signRequest := func(authority *pki.Authority, subject pkix.Name, key crypto.Signer) error {
		der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject}, key)
		require.NoError(t, err)
		request, err := x509.ParseCertificateRequest(der)
		require.NoError(t, err)
		_, err = authority.SignWorkloadAuthority(request, pki.NewValidity(pkitest.DefaultTime, time.Hour, 0))
		return err
	}
	subject := pkix.Name{CommonName: "external"}
	require.NoError(t, signRequest(company.Root, subject, company.GenerateKey()))
	require.ErrorContains(t, signRequest(company.Issuer, subject, company.GenerateKey()), "not a root")
	require.ErrorIs(t, signRequest(company.Root, subject, generateECDSAKey(t, elliptic.P384())), pki.ErrUnsupportedAuthorityKey)
	for _, subject := range []pkix.Name{{}, company.Issuer.Certificate.Subject, company.Root.Certificate.Subject} {
		require.ErrorIs(t, signRequest(company.Root, subject, company.GenerateKey()), pki.ErrInvalidName)
	}
}

// BenchmarkLongestChain shows what a byte of each kind of chain costs.
func BenchmarkLongestChain(b *testing.B) {
	company := newCompany()
	for name, key := range map[string]crypto.Signer{"Ed25519": company.GenerateKey(), "P-256": generateECDSAKey(b, elliptic.P256()), "RSA-4096": generateRSAKey(b, 4096)} {
		authority := company.GetExternalRoot()
		for _, commonName := range []string{"first", "second", "third"} {
			authority = authority.CreateAuthority(commonName, key)
		}
		encoded := authority.Issue(pki.RoleWorkload, "web").Chain
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				chain, err := pki.ParseChain(encoded)
				require.NoError(b, err)
				_, err = chain.Verify(company.Root.Certificate, nil, pkitest.DefaultTime, pki.RoleWorkload)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*encoded.SizeVT()), "ns/B")
		})
	}
}

// A restore derives the time of the root's signature from that date (C5).
func TestOnlyOwnAuthorityIsDated(t *testing.T) {
	company := newCompany()
	external := company.GetExternalRoot().CreateAuthority("external", company.GenerateKey()).Issue(pki.RoleWorkload, "web").Chain
	for chain, isDated := range map[*wire.CertificateChain]bool{external: false, company.Operator.Chain: true} {
		identity, err := verifyChain(company, chain, pkitest.DefaultTime, pki.RoleWorkload, pki.RoleOperator)
		require.NoError(t, err)
		require.Equal(t, isDated, identity.RootSigned.NotBeforeS != 0)
	}
}
