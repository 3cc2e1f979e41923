package pkitest

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net/url"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ExternalAuthority signs any template, as software other than Heptad may. Its output is deterministic
// unless a key is an ECDSA key.
type ExternalAuthority struct {
	Certificate *x509.Certificate
	// Chain follows each certificate that this authority signs.
	Chain [][]byte

	company *Company
	key     crypto.Signer
}

// GetExternalRoot returns the company's root as an ExternalAuthority.
func (c *Company) GetExternalRoot() *ExternalAuthority {
	return &ExternalAuthority{Certificate: c.Root.Certificate, company: c, key: c.Root.GetKeyPair().PrivateKey}
}

// Certify returns the chain of a certificate that is valid as long as the authority's, unless edits change that.
func (a *ExternalAuthority) Certify(publicKey crypto.PublicKey, edits ...func(*x509.Certificate)) [][]byte {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: a.Certificate.NotBefore, NotAfter: a.Certificate.NotAfter, BasicConstraintsValid: true}
	for _, edit := range edits {
		edit(template)
	}
	return append([][]byte{requireValue(x509.CreateCertificate(nil, template, a.Certificate, publicKey, a.key))}, a.Chain...)
}

// CreateAuthority returns a CA below this one.
func (a *ExternalAuthority) CreateAuthority(commonName string, key crypto.Signer, edits ...func(*x509.Certificate)) *ExternalAuthority {
	chain := a.Certify(key.Public(), slices.Insert(slices.Clone(edits), 0, func(template *x509.Certificate) {
		template.Subject = pkix.Name{CommonName: commonName, Organization: []string{a.company.TrustDomain}}
		template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	})...)
	return &ExternalAuthority{Certificate: requireValue(x509.ParseCertificate(chain[0])), Chain: chain, company: a.company, key: key}
}

// Issue returns a new key and its chain, which need not be valid.
func (a *ExternalAuthority) Issue(role pki.Role, name string, edits ...func(*x509.Certificate)) Key {
	key := a.company.GenerateKey()
	chain := a.Certify(key.Public(), slices.Insert(slices.Clone(edits), 0, func(template *x509.Certificate) {
		template.URIs = []*url.URL{{Scheme: "spiffe", Host: a.company.TrustDomain, Path: pki.BuildPath(role, name)}}
	})...)
	return Key{Credential: membership.Credential{Signer: signature.NewEd25519Signer(key), Chain: &wire.CertificateChain{Certificates: chain}}, PrivateKey: key}
}
