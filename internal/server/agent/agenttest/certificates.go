package agenttest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
)

// ExternalAuthority is an ECDSA P-256 intermediate under a company's root, as in an existing PKI.
type ExternalAuthority struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// NewExternalAuthority signs an intermediate with the root in a company's directory.
func NewExternalAuthority(t testing.TB, companyDirectory string) *ExternalAuthority {
	pair, err := config.LoadKeyPair(filepath.Join(companyDirectory, provisioning.RootFile))
	require.NoError(t, err)
	root, err := x509.ParseCertificate(pair.Chain.Certificates[0])
	require.NoError(t, err)
	intermediate := createCertificate(t, &ExternalAuthority{certificate: root, key: pair.PrivateKey}, &x509.Certificate{
		Subject: pkix.Name{CommonName: "External CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	})
	return &ExternalAuthority{certificate: intermediate.Leaf, key: intermediate.PrivateKey.(crypto.Signer)}
}

// IssueCertificate returns a P-256 leaf with these URIs and no subject, followed by the intermediate.
func (a *ExternalAuthority) IssueCertificate(t testing.TB, notBefore, notAfter time.Time, ids ...string) tls.Certificate {
	template := &x509.Certificate{
		NotBefore: notBefore, NotAfter: notAfter, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, id := range ids {
		uri, err := url.Parse(id)
		require.NoError(t, err)
		template.URIs = append(template.URIs, uri)
	}
	certificate := createCertificate(t, a, template)
	certificate.Certificate = append(certificate.Certificate, a.certificate.Raw)
	return certificate
}

// createCertificate self-signs if parent is nil.
func createCertificate(t testing.TB, parent *ExternalAuthority, template *x509.Certificate) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	if parent == nil {
		parent = &ExternalAuthority{certificate: template, key: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent.certificate, key.Public(), parent.key)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}
}

// SaveCertificate writes tls.crt, and tls.key in SEC 1 format, into directory.
func SaveCertificate(t testing.TB, directory string, certificate tls.Certificate) (certificatePath, keyPath string) {
	require.NoError(t, os.MkdirAll(directory, config.PrivateDirectoryMode))
	var chain []byte
	for _, encoded := range certificate.Certificate {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	key, err := x509.MarshalECPrivateKey(certificate.PrivateKey.(*ecdsa.PrivateKey))
	require.NoError(t, err)
	certificatePath, keyPath = filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
	require.NoError(t, config.WriteFile(certificatePath, chain, config.PublicFileMode))
	require.NoError(t, config.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key}), config.PrivateFileMode))
	return certificatePath, keyPath
}

// CreateServerCertificate writes a self-signed certificate for 127.0.0.1.
func CreateServerCertificate(t testing.TB) (certificatePath, keyPath string) {
	return SaveCertificate(t, t.TempDir(), createCertificate(t, nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "agent"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}))
}

func loadPool(t testing.TB, path string) *x509.CertPool {
	pool := x509.NewCertPool()
	require.True(t, pool.AppendCertsFromPEM([]byte(ReadFile(t, path))))
	return pool
}
