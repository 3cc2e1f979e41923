package pki_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

var allRoles = []pki.Role{
	pki.RoleReplicaSigning, pki.RoleReplicaChannel, pki.RoleReplicaEnrollment, pki.RoleIssuer, pki.RoleRecovery, pki.RoleOperator, pki.RoleWorkload,
}

func verifyChain(company *pkitest.Company, encoded *wire.CertificateChain, now time.Time, roles ...pki.Role) (*pki.Identity, error) {
	chain, err := pki.ParseChain(encoded)
	if err != nil {
		return nil, err
	}
	root := company.Root.Certificate
	identity, err := chain.Verify(root, nil, now, roles...)

	// Every test also checks that a cached issuer changes no verdict.
	var cache pki.IssuerCache
	if operator, parseErr := pki.ParseChain(company.Operator.Chain); parseErr == nil {
		_, _ = operator.Verify(root, &cache, pkitest.DefaultTime, pki.RoleOperator)
	}
	for range 2 {
		if _, cachedErr := chain.Verify(root, &cache, now, roles...); (cachedErr == nil) != (err == nil) {
			panic(fmt.Sprintf("the error is %v with a cache and %v without", cachedErr, err))
		}
	}
	return identity, err
}

func newCompany() *pkitest.Company { return pkitest.NewCluster(pkitest.Options{}).Companies[0] }

func TestCertificateHasExactlyItsRole(t *testing.T) {
	company := newCompany()
	for _, role := range allRoles {
		name := ""
		if role == pki.RoleOperator || role == pki.RoleWorkload {
			name = "team/web"
		}
		key := company.Issue(role, name, pkitest.DefaultTime)
		for _, expectedRole := range allRoles {
			identity, err := verifyChain(company, key.Chain, pkitest.DefaultTime, expectedRole)
			if expectedRole != role {
				require.ErrorIs(t, err, pki.ErrWrongRole)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, name, identity.GetName())
			require.Equal(t, key.Signer.GetPublicKey(), identity.PublicKey)
			require.Equal(t, pki.ComputeFingerprint(company.Issuer.Certificate), identity.Fingerprints[1])
		}
	}
}

func TestWorkloadNameCannotClaimAnotherRole(t *testing.T) {
	company := newCompany()
	validity := pki.NewValidity(pkitest.DefaultTime, time.Hour, 0)
	for _, name := range []string{
		"", "heptad", "heptad/issuer", "heptad/operator/admin", "heptad/unknown", "../heptad/issuer", "a//b", "a/", "a b", "a%2f", "é",
		strings.Repeat("a", pki.MaxNameBytes+1),
	} {
		_, err := company.Issuer.IssueKeyPair(pki.RoleWorkload, name, company.GenerateKey(), validity)
		require.ErrorIs(t, err, pki.ErrInvalidName, "name=%q", name)
	}
	for _, trustDomain := range []string{"", "Upper.example", "spiffe://org1.example", "a/b"} {
		_, err := pki.NewRoot(trustDomain, company.GenerateKey(), validity)
		require.ErrorIs(t, err, pki.ErrInvalidName, "trust_domain=%q", trustDomain)
	}
}

func TestValidityCoversLifetimeAndSkew(t *testing.T) {
	company := newCompany()
	now := pkitest.DefaultTime.Add(700 * time.Millisecond)
	pair, err := company.Issuer.IssueKeyPair(pki.RoleWorkload, "web", company.GenerateKey(), pki.NewValidity(now, 4*time.Second, time.Second))
	require.NoError(t, err)
	for offset, expected := range map[time.Duration]error{
		-2 * time.Second: pki.ErrNotYetValid, -time.Second: nil, 4 * time.Second: nil, 5 * time.Second: pki.ErrExpired,
	} {
		_, err := verifyChain(company, pair.Chain, now.Add(offset), pki.RoleWorkload)
		require.ErrorIs(t, err, expected, "offset=%s", offset)
	}
}

func TestLeafExpiresWithItsAuthority(t *testing.T) {
	company, now := newCompany(), pkitest.DefaultTime
	issuer, err := company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(now, time.Minute, 0))
	require.NoError(t, err)
	pair, err := issuer.IssueKeyPair(pki.RoleWorkload, "web", company.GenerateKey(), pki.NewValidity(now, time.Hour, 0))
	require.NoError(t, err)
	identity, err := verifyChain(company, pair.Chain, now, pki.RoleWorkload)
	require.NoError(t, err)
	require.Equal(t, now.Add(time.Minute), identity.NotAfter)
}

func TestUntrustedAndMalformedChainsAreRefused(t *testing.T) {
	company, now := newCompany(), pkitest.DefaultTime
	validity := pki.NewValidity(now, time.Hour, 0)
	subordinate, err := company.Issuer.IssueAuthority(company.GenerateKey(), validity)
	require.NoError(t, err)
	subordinatePair, err := subordinate.IssueKeyPair(pki.RoleWorkload, "web", company.GenerateKey(), validity)
	require.NoError(t, err)
	valid := company.Issue(pki.RoleWorkload, "web", now).Chain.Certificates
	leaf, issuer := valid[0], valid[1]
	for name, test := range map[string]struct {
		certificates [][]byte
		expected     error
	}{
		"another root for the trust domain": {pkitest.NewCluster(pkitest.Options{Seed: 1}).Companies[0].Issue(pki.RoleWorkload, "web", now).Chain.Certificates, pki.ErrUntrustedChain},
		"CA created by the issuer":          {append(subordinatePair.Chain.Certificates, issuer), pki.ErrUntrustedChain},
		"no intermediate":                   {[][]byte{leaf}, pki.ErrUntrustedChain},
		"empty":                             {nil, pki.ErrMalformedChain},
		"CA as leaf":                        {[][]byte{issuer}, pki.ErrMalformedChain},
		"truncated":                         {[][]byte{leaf[:len(leaf)-1], issuer}, pki.ErrMalformedChain},
		"too many certificates":             {[][]byte{leaf, issuer, issuer, issuer, issuer}, pki.ErrMalformedChain},
		"oversized":                         {[][]byte{make([]byte, wire.MaxCertificateBytes+1)}, pki.ErrMalformedChain},
	} {
		_, err := verifyChain(company, &wire.CertificateChain{Certificates: test.certificates}, now, pki.RoleWorkload)
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestOnlyClientsMayUseP256(t *testing.T) {
	company := newCompany()
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	publicKey, err := signature.EncodePublicKey(privateKey.Public())
	require.NoError(t, err)
	validity := pki.NewValidity(pkitest.DefaultTime, time.Hour, 0)
	_, err = company.Issuer.Issue(pki.RoleReplicaSigning, "", publicKey, validity)
	require.ErrorIs(t, err, signature.ErrUnsupportedKey)

	chain, err := company.Issuer.Issue(pki.RoleWorkload, "web", publicKey, validity)
	require.NoError(t, err)
	encoded, err := pki.KeyPair{PrivateKey: privateKey, Chain: chain}.Encode()
	require.NoError(t, err)
	pair, err := pki.DecodeKeyPair(encoded)
	require.NoError(t, err)
	require.True(t, privateKey.Equal(pair.PrivateKey))
	identity, err := verifyChain(company, pair.Chain, pkitest.DefaultTime, pki.RoleWorkload)
	require.NoError(t, err)
	require.Equal(t, publicKey, identity.PublicKey)
}

func TestStoredAuthorityIssuesTheSameChains(t *testing.T) {
	company := newCompany()
	publicKey := company.GenerateKey()[ed25519.SeedSize:]
	validity := pki.NewValidity(pkitest.DefaultTime, time.Hour, 0)
	for chainLength, authority := range map[int]*pki.Authority{1: company.Root, 2: company.Issuer} {
		encoded, err := authority.GetKeyPair().Encode()
		require.NoError(t, err)
		pair, err := pki.DecodeKeyPair(encoded)
		require.NoError(t, err)
		loaded, err := pki.NewAuthority(pair)
		require.NoError(t, err)
		expected, err := authority.Issue(pki.RoleOperator, "a", publicKey, validity)
		require.NoError(t, err)
		actual, err := loaded.Issue(pki.RoleOperator, "a", publicKey, validity)
		require.NoError(t, err)
		require.Equal(t, expected.Certificates, actual.Certificates)
		require.Len(t, actual.Certificates, chainLength)
	}
	_, err := pki.NewAuthority(company.Operator.GetKeyPair())
	require.ErrorIs(t, err, pki.ErrMalformedChain)
}

func TestDecodeKeyPairRefusesInvalidFiles(t *testing.T) {
	company := newCompany()
	mismatched, err := pki.KeyPair{PrivateKey: company.GenerateKey(), Chain: company.Operator.Chain}.Encode()
	require.NoError(t, err)
	keyOnly, err := pki.KeyPair{PrivateKey: company.Operator.PrivateKey}.Encode()
	require.NoError(t, err)
	for _, encoded := range [][]byte{nil, mismatched, keyOnly, pki.EncodeChain(company.Operator.Chain)} {
		_, err := pki.DecodeKeyPair(encoded)
		require.ErrorIs(t, err, pki.ErrInvalidKeyPair)
	}
}

func FuzzVerifyChain(f *testing.F) {
	company := newCompany()
	f.Add(company.Operator.Chain.Certificates[0], company.Operator.Chain.Certificates[1])
	f.Add(company.Root.Certificate.Raw, []byte{})
	issuedKeys := [][]byte{company.Operator.Identity.PublicKey, company.ActiveKey.Identity.PublicKey, company.StandbyKey.Identity.PublicKey}
	f.Fuzz(func(t *testing.T, leaf, intermediate []byte) {
		identity, err := verifyChain(company, &wire.CertificateChain{Certificates: [][]byte{leaf, intermediate}}, pkitest.DefaultTime, allRoles...)
		if err == nil {
			require.Contains(t, issuedKeys, identity.PublicKey)
		}
	})
}

func FuzzDecodeKeyPair(f *testing.F) {
	seed, err := newCompany().Operator.GetKeyPair().Encode()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		pair, err := pki.DecodeKeyPair(encoded)
		if err != nil {
			require.ErrorIs(t, err, pki.ErrInvalidKeyPair)
			return
		}
		_, err = signature.NewSigner(pair.PrivateKey)
		require.NoError(t, err)
	})
}
