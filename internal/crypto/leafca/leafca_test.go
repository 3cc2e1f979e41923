package leafca

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// createCA returns the private key and the certificate of a CA that lasts for two days. A nil parent makes a root.
func createCA(t testing.TB, parent *Authority, isCA bool, maxPathLength int) (keyPEM, certificatePEM []byte) {
	key, err := generateKey("ed25519", 0)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, NotBefore: startTime, NotAfter: startTime.Add(48 * time.Hour),
		IsCA: isCA, BasicConstraintsValid: true, MaxPathLen: maxPathLength, MaxPathLenZero: maxPathLength == 0,
	}
	if parent == nil {
		parent = &Authority{Chain: []*x509.Certificate{template}, key: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent.Chain[0], key.Public(), parent.key)
	require.NoError(t, err)
	block, err := EncodePrivateKey(key, true)
	require.NoError(t, err)
	return pem.EncodeToMemory(block), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func createRoot(t testing.TB, maxPathLength int) (_ *Authority, certificatePEM []byte) {
	key, certificate := createCA(t, nil, true, maxPathLength)
	root, err := ParseAuthority(slices.Concat(key, certificate))
	require.NoError(t, err)
	return root, certificate
}

func parseRole(t testing.TB, text string) *Role {
	role, err := ParseRole([]byte(text))
	require.NoError(t, err)
	return role
}

func createCSR(t testing.TB, template *x509.CertificateRequest) []byte {
	key, err := generateKey("ec", 256)
	require.NoError(t, err)
	csr, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	require.NoError(t, err)
	return csr
}

func encodeCSR(csr []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: csr}))
}

func TestParseAuthorityRefusesAChainThatValidatesNoLeaf(t *testing.T) {
	root, rootPEM := createRoot(t, 1)
	limitedRoot, limitedPEM := createRoot(t, 0)
	key, intermediate := createCA(t, root, true, 0)
	_, err := ParseAuthority(slices.Concat(key, intermediate, rootPEM))
	require.NoError(t, err)
	limitedKey, limitedIntermediate := createCA(t, limitedRoot, true, 0)
	leafKey, leaf := createCA(t, root, false, -1)
	for expected, bundle := range map[string][]byte{
		"does not match":          slices.Concat(key, rootPEM),
		"certificate 2 of the CA": slices.Concat(key, intermediate, limitedPEM),
		"fewer than 1":            slices.Concat(limitedKey, limitedIntermediate, limitedPEM),
		"is no CA":                slices.Concat(leafKey, leaf),
	} {
		_, err := ParseAuthority(bundle)
		require.ErrorContains(t, err, expected)
	}
}

func TestParseRoleNamesEachInvalidField(t *testing.T) {
	for text, expected := range map[string]string{
		`{"generate_lease":true}`: "generate_lease", `{"issuer_ref":"other"}`: "issuer_ref", `{"max_ttl":"1y"}`: "max_ttl",
		`{"enforce_hostnames":null}`: "enforce_hostnames", `{"allowed_domains":"a"}`: "allowed_domains",
		`{"key_bits":1024}`: "key_bits", `{"key_usage":["CertSign"]}`: "CertSign", `null`: "object",
		`{"ext_key_usage":["OCSPSigning"]}`: "OCSPSigning",
	} {
		_, err := ParseRole([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestLifetimeEndsWithTheRoleAndTheCA(t *testing.T) {
	root, _ := createRoot(t, 0)
	role, request := parseRole(t, `{"key_type":"ed25519","ttl":"1h"}`), Request{Names: Names{CommonName: "localhost"}}
	for _, test := range []struct{ ageHours, ttlHours, expectedHours, warningCount int }{
		{0, 0, 1, 0}, {0, 24, 24, 0}, {0, 25, 24, 1}, {46, 3, 2, 1},
	} {
		now := startTime.Add(time.Duration(test.ageHours) * time.Hour)
		request.TTL = time.Duration(test.ttlHours) * time.Hour
		leaf, err := root.Issue(role, request, now)
		require.NoError(t, err)
		require.Equal(t, now.Add(time.Duration(test.expectedHours)*time.Hour), leaf.Certificate.NotAfter)
		require.Len(t, leaf.Warnings, test.warningCount)
	}
	_, err := root.Issue(role, request, startTime.Add(48*time.Hour))
	require.ErrorContains(t, err, "expired")
}

func TestCSRSuppliesOnlyAKeyAndAllowedNames(t *testing.T) {
	root, _ := createRoot(t, 0)
	sign := func(role string, csr []byte) (Leaf, error) {
		return root.Issue(parseRole(t, role), Request{Names: Names{CommonName: "localhost"}, CSR: encodeCSR(csr)}, startTime)
	}
	const role = `{"key_type":"ec"}`
	isCA := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Value: []byte{0x30, 3, 1, 1, 0xff}}
	csr := createCSR(t, &x509.CertificateRequest{
		Subject: pkix.Name{Organization: []string{"Other"}}, ExtraExtensions: []pkix.Extension{isCA},
	})
	leaf, err := sign(role, csr)
	require.NoError(t, err)
	require.False(t, leaf.Certificate.IsCA)
	require.Equal(t, "CN=localhost", leaf.Certificate.Subject.String())
	forged := slices.Clone(csr)
	forged[len(forged)-1] ^= 1
	registeredID := pkix.Extension{Id: alternativeNamesID, Value: []byte{0x30, 3, 0x88, 1, 1}}
	for _, test := range []struct {
		role     string
		csr      []byte
		expected string
	}{
		{role, forged, "signature"}, {`{}`, csr, "type rsa"}, {`{"key_type":"ec","key_bits":384}`, csr, "256 bits"},
		{role, createCSR(t, &x509.CertificateRequest{DNSNames: []string{"other.example"}}), "other.example"},
		{role, createCSR(t, &x509.CertificateRequest{Subject: pkix.Name{SerialNumber: "1"}}), "serial number"},
		{role, createCSR(t, &x509.CertificateRequest{ExtraExtensions: []pkix.Extension{registeredID}}), "alternative"},
	} {
		_, err := sign(test.role, test.csr)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzParseRole(f *testing.F) {
	f.Add([]byte(`{"ttl":"1h","max_ttl":7200,"key_type":"ec","ou":["a"],"no_store":true,"ext_key_usage":["IPSECUser"]}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		if role, err := ParseRole(value); err == nil {
			encoded, err := role.Encode()
			require.NoError(t, err)
			repeated, err := parseRole(t, string(encoded)).Encode()
			require.NoError(t, err)
			require.Equal(t, encoded, repeated)
		}
	})
}

// FuzzIssue requires that a certificate has names only in the role's domain.
func FuzzIssue(f *testing.F) {
	root, _ := createRoot(f, 0)
	role := parseRole(f, `{"key_type":"ec","allowed_domains":["a.example"],"allow_subdomains":true,`+
		`"allow_localhost":false}`)
	f.Add("b.a.example", "ann@c.a.example", []byte(nil))
	f.Add("*.a.example", "", createCSR(f, &x509.CertificateRequest{DNSNames: []string{"c.a.example"}}))
	f.Fuzz(func(t *testing.T, commonName, alternative string, csr []byte) {
		request := Request{Names: Names{CommonName: commonName, Alternatives: []string{alternative}}}
		if len(csr) > 0 {
			request.CSR = encodeCSR(csr)
		}
		leaf, err := root.Issue(role, request, startTime)
		if err != nil {
			return
		}
		c := leaf.Certificate
		for _, name := range slices.Concat([]string{c.Subject.CommonName}, c.DNSNames, c.EmailAddresses) {
			require.Regexp(t, `(?i)^(\*|([^@]*@)?[a-z0-9.-]+)\.a\.example$`, name)
		}
	})
}

func FuzzMatchesGlob(f *testing.F) {
	f.Add("a*ab*b", "aab")
	f.Add("*a*", "bab")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		expression, err := regexp.Compile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + `$`)
		if err == nil && !strings.ContainsAny(pattern, "\\\ufffd") {
			require.Equal(t, expression.MatchString(text), matchesGlob(pattern, text))
		}
	})
}

func TestPrivateKeysSurviveEachEncoding(t *testing.T) {
	for keyType, bits := range map[string]int{"rsa": 2048, "ec": 384, "ed25519": 0} {
		key, err := generateKey(keyType, bits)
		require.NoError(t, err)
		for _, isPKCS8 := range []bool{false, true} {
			block, err := EncodePrivateKey(key, isPKCS8)
			require.NoError(t, err)
			require.Equal(t, key.Public(), parsePrivateKey(block).Public())
		}
	}
}

// FuzzParseAuthority requires that an accepted CA signs with the key of its certificate.
func FuzzParseAuthority(f *testing.F) {
	key, certificate := createCA(f, nil, true, 0)
	f.Add(slices.Concat(key, certificate))
	role := parseRole(f, `{"key_type":"ed25519"}`)
	f.Fuzz(func(t *testing.T, bundle []byte) {
		authority, err := ParseAuthority(bundle)
		if err != nil {
			return
		}
		if leaf, err := authority.Issue(role, Request{Names: Names{CommonName: "localhost"}}, startTime); err == nil {
			require.NoError(t, leaf.Certificate.CheckSignatureFrom(authority.Chain[0]))
		}
	})
}
