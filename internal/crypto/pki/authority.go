package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"time"

	"github.com/spiffe/go-spiffe/v2/spiffeid"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	serialNumberDomain wire.Domain = "serial-number"

	// MaxNameBytes bounds the name of a workload or an operator.
	MaxNameBytes = 255
)

// ErrInvalidName reports a trust domain, workload name or operator name that cannot be certified.
var ErrInvalidName = errors.New("invalid name")

// Validity is the period in which a certificate is valid.
type Validity struct {
	NotBefore, NotAfter time.Time
}

// NewValidity returns a period from now-clockSkew to now+lifetime, widened to the whole seconds
// that X.509 can express.
func NewValidity(now time.Time, lifetime, clockSkew time.Duration) Validity {
	return Validity{
		NotBefore: now.Add(-clockSkew).Truncate(time.Second),
		NotAfter:  now.Add(lifetime + time.Second - 1).Truncate(time.Second),
	}
}

// Authority is a company's root or its issuer's CA. It is immutable, and its output depends only on
// its input.
type Authority struct {
	redact.Marker
	Certificate *x509.Certificate
	trustDomain spiffeid.TrustDomain
	privateKey  ed25519.PrivateKey
	// intermediates follows every leaf in its chain. It is empty for a root.
	intermediates [][]byte
}

// NewRoot returns a self-signed root for trustDomain.
func NewRoot(trustDomain string, privateKey ed25519.PrivateKey, validity Validity) (*Authority, error) {
	domain, err := spiffeid.TrustDomainFromString(trustDomain)
	if err != nil || domain.Name() != trustDomain || len(trustDomain) > MaxNameBytes {
		return nil, fmt.Errorf("%w: trust domain %q must have 1 to %d characters of [a-z0-9._-]", ErrInvalidName, trustDomain, MaxNameBytes)
	}
	template := buildAuthorityTemplate("root", domain, privateKey, validity)
	template.MaxPathLen = wire.MaxChainLength - 1
	return (&Authority{Certificate: template, privateKey: privateKey}).signAuthority(template, privateKey)
}

// IssueAuthority returns the CA with which an issuer signs leaves. That CA cannot create further CAs.
func (a *Authority) IssueAuthority(privateKey ed25519.PrivateKey, validity Validity) (*Authority, error) {
	template := buildAuthorityTemplate(issuerAuthorityName, a.trustDomain, privateKey, validity)
	template.MaxPathLenZero = true
	return a.signAuthority(template, privateKey)
}

func (a *Authority) signAuthority(template *x509.Certificate, privateKey ed25519.PrivateKey) (*Authority, error) {
	der, err := x509.CreateCertificate(nil, template, a.Certificate, privateKey.Public(), a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the %s certificate: %w", template.Subject.CommonName, err)
	}
	return NewAuthority(KeyPair{PrivateKey: privateKey, Chain: &wire.CertificateChain{Certificates: [][]byte{der}}})
}

// NewAuthority is the inverse of Authority.GetKeyPair.
func NewAuthority(pair KeyPair) (*Authority, error) {
	certificate, err := pair.parseFirstCertificate()
	if err != nil {
		return nil, err
	}
	privateKey, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 || !certificate.IsCA || len(certificate.URIs) != 1 {
		return nil, fmt.Errorf("%w: expected an Ed25519 CA certificate with one SPIFFE ID", ErrMalformedChain)
	}
	domain, err := spiffeid.TrustDomainFromURI(certificate.URIs[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedChain, err)
	}
	authority := &Authority{Certificate: certificate, trustDomain: domain, privateKey: privateKey}
	if isRoot := certificate.CheckSignatureFrom(certificate) == nil; !isRoot {
		authority.intermediates = pair.Chain.Certificates
	}
	return authority, nil
}

// GetKeyPair returns the authority's private key and certificate, for storage.
func (a *Authority) GetKeyPair() KeyPair {
	certificates := a.intermediates
	if len(certificates) == 0 {
		certificates = [][]byte{a.Certificate.Raw}
	}
	return KeyPair{PrivateKey: a.privateKey, Chain: &wire.CertificateChain{Certificates: certificates}}
}

// CheckName returns ErrInvalidName unless name yields a valid SPIFFE path of exactly this role.
func CheckName(role Role, name string) error {
	if len(name) > MaxNameBytes {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidName, len(name), MaxNameBytes)
	}
	path := BuildPath(role, name)
	if err := spiffeid.ValidatePath(path); err != nil {
		return fmt.Errorf("%w: %q: %w", ErrInvalidName, name, err)
	}
	if parsed, isKnown := ParseRole(path); !isKnown || parsed != role {
		return fmt.Errorf("%w: %q: paths under %s are reserved", ErrInvalidName, name, reservedPath)
	}
	return nil
}

// Issue certifies publicKey, in the encoding of package signature. Only operators and workloads have
// a name. The caller has checked that the requester possesses the private key.
func (a *Authority) Issue(role Role, name string, publicKey []byte, validity Validity) (*wire.CertificateChain, error) {
	return a.issueLeaf(role, name, publicKey, validity, pkix.Name{})
}

func (a *Authority) issueLeaf(role Role, name string, publicKey []byte, validity Validity, subject pkix.Name) (*wire.CertificateChain, error) {
	if err := CheckName(role, name); err != nil {
		return nil, err
	}
	if role != RoleWorkload && role != RoleOperator && len(publicKey) != signature.Ed25519KeySize {
		return nil, fmt.Errorf("%w: role %s needs an Ed25519 key", signature.ErrUnsupportedKey, role)
	}
	decodedKey, err := signature.DecodePublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	id := a.trustDomain.ID().URL()
	id.Path = BuildPath(role, name)
	template := buildTemplate(id, publicKey, validity)
	template.Subject, template.KeyUsage = subject, x509.KeyUsageDigitalSignature
	der, err := x509.CreateCertificate(nil, template, a.Certificate, decodedKey, a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %s: %w", id, err)
	}
	return &wire.CertificateChain{Certificates: append([][]byte{der}, a.intermediates...)}, nil
}

// IssueKeyPair is Issue for a key that the caller holds.
func (a *Authority) IssueKeyPair(role Role, name string, privateKey ed25519.PrivateKey, validity Validity) (KeyPair, error) {
	chain, err := a.Issue(role, name, privateKey[ed25519.SeedSize:], validity)
	return KeyPair{PrivateKey: privateKey, Chain: chain}, err
}

func buildAuthorityTemplate(commonName string, domain spiffeid.TrustDomain, privateKey ed25519.PrivateKey, validity Validity) *x509.Certificate {
	template := buildTemplate(domain.ID().URL(), privateKey[ed25519.SeedSize:], validity)
	template.Subject = pkix.Name{CommonName: commonName, Organization: []string{domain.Name()}}
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	return template
}

// hasDerivedSerialNumber reports whether buildTemplate has described the certificate, with this encoding of its key.
func hasDerivedSerialNumber(certificate *x509.Certificate, publicKey []byte) bool {
	validity := Validity{NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter}
	return len(certificate.URIs) == 1 && buildTemplate(certificate.URIs[0], publicKey, validity).SerialNumber.Cmp(certificate.SerialNumber) == 0
}

// isOwnCertificate reports whether this package has made the certificate.
func isOwnCertificate(certificate *x509.Certificate) bool {
	publicKey, _ := signature.EncodePublicKey(certificate.PublicKey) // A workload CA may have another kind of key.
	return hasDerivedSerialNumber(certificate, publicKey) || hasDerivedSerialNumber(certificate, certificate.RawSubjectPublicKeyInfo)
}

func buildTemplate(id *url.URL, publicKey []byte, validity Validity) *x509.Certificate {
	// A serial number derived from the content is unique without a counter or randomness.
	numbers := binary.BigEndian.AppendUint64(nil, uint64(validity.NotBefore.Unix()))
	numbers = binary.BigEndian.AppendUint64(numbers, uint64(validity.NotAfter.Unix()))
	serialNumber := wire.ComputeDigest(serialNumberDomain, numbers, publicKey, []byte(id.String()))
	return &x509.Certificate{
		SerialNumber:          new(big.Int).SetBytes(serialNumber[:16]),
		URIs:                  []*url.URL{id},
		NotBefore:             validity.NotBefore,
		NotAfter:              validity.NotAfter,
		BasicConstraintsValid: true,
	}
}
