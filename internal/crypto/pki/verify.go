package pki

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spiffe/go-spiffe/v2/svid/x509svid"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const fingerprintDomain wire.Domain = "certificate-key"

// Errors of ParseChain and Chain.Verify.
var (
	ErrMalformedChain = errors.New("malformed certificate chain")
	ErrUntrustedChain = errors.New("certificate chain is not signed by a member's root")
	ErrExpired        = errors.New("certificate has expired")
	ErrNotYetValid    = errors.New("certificate is not yet valid; compare the clocks of its issuer and this machine")
	ErrWrongRole      = errors.New("certificate has the wrong role")
)

// Identity is what a verified certificate chain asserts.
type Identity struct {
	// ID is the SPIFFE ID.
	ID        string
	Role      Role
	PublicKey []byte
	// NotBefore and NotAfter bound the time in which every certificate of the chain is valid.
	NotBefore, NotAfter time.Time
	// FirstIssuedUnix is the NotBefore, in seconds, of the certificate with which the leaf's series of renewals began.
	// It is 0 if that is unknown, as after a renewal by v0.3.0 or earlier.
	FirstIssuedUnix int64
	// Fingerprints identifies each certificate of the chain, leaf first, and then what the leaf was renewed
	// from, for revocation (M10).
	Fingerprints []wire.Digest
	// Groups holds the names of the groups of a workload, which match grants to BuildGroupID.
	Groups []string
	// OmittedGroups holds the ComputeGroupDigest of each further group that it may be in. They match only blocks.
	OmittedGroups []uint32
	// Interim is nil unless the leaf certifies an interim signing key.
	Interim *InterimClaim
	// EpochClaim is nil unless the leaf certifies a signing key and is from a release after v0.3.0.
	EpochClaim *wire.EpochClaim
	// RootSigned is the certificate that the root has signed, by which a restore admits the chain (C5). Verify sets it.
	RootSigned *wire.RootSigned
}

// ComputeFingerprint identifies a certificate by its public key. The digest of the certificate
// itself would not do: anyone can alter an ECDSA signature and keep it valid.
func ComputeFingerprint(certificate *x509.Certificate) wire.Digest {
	return wire.ComputeDigest(fingerprintDomain, certificate.RawSubjectPublicKeyInfo)
}

// Chain is a parsed certificate chain that has not been verified.
type Chain struct {
	// TrustDomain selects the root to verify against.
	TrustDomain  string
	identity     Identity
	certificates []*x509.Certificate
}

// ParseChain parses a chain whose leaf has exactly one SPIFFE ID.
func ParseChain(encoded *wire.CertificateChain) (*Chain, error) {
	count := len(encoded.GetCertificates())
	if count == 0 || count > wire.MaxChainLength {
		return nil, fmt.Errorf("%w: %d certificates, expected 1 to %d", ErrMalformedChain, count, wire.MaxChainLength)
	}
	chain := &Chain{}
	for _, der := range encoded.Certificates {
		if len(der) > wire.MaxCertificateBytes {
			return nil, fmt.Errorf("%w: certificate has %d bytes, limit %d", ErrMalformedChain, len(der), wire.MaxCertificateBytes)
		}
		certificate, err := ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformedChain, err)
		}
		chain.certificates = append(chain.certificates, certificate)
	}
	if err := chain.parseLeaf(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedChain, err)
	}
	return chain, nil
}

func (c *Chain) parseLeaf() error {
	leaf := c.certificates[0]
	if leaf.IsCA {
		return errors.New("the leaf is a CA certificate")
	}
	id, err := x509svid.IDFromCert(leaf)
	if err != nil {
		return err
	}
	role, isKnown := ParseRole(id.Path())
	if !isKnown {
		return fmt.Errorf("SPIFFE ID %q names no role", id)
	}
	publicKey, err := signature.EncodePublicKey(leaf.PublicKey)
	if err != nil {
		return err
	}
	if role == RoleReplicaSigning && len(publicKey) != signature.Ed25519KeySize {
		return errors.New("a replica signing key must be Ed25519")
	}
	if role == RoleGateway && len(publicKey) != signature.Ed25519KeySize {
		return errors.New("a gateway key must be Ed25519")
	}
	c.TrustDomain = id.TrustDomain().Name()
	c.identity = Identity{ID: id.String(), Role: role, PublicKey: slices.Clone(publicKey), NotBefore: leaf.NotBefore, NotAfter: leaf.NotAfter}
	for _, certificate := range c.certificates {
		c.identity.Fingerprints = append(c.identity.Fingerprints, ComputeFingerprint(certificate))
		if certificate.NotBefore.After(c.identity.NotBefore) {
			c.identity.NotBefore = certificate.NotBefore
		}
		if certificate.NotAfter.Before(c.identity.NotAfter) {
			c.identity.NotAfter = certificate.NotAfter
		}
	}
	c.identity.Fingerprints = append(c.identity.Fingerprints, c.listInheritedFingerprints()...)
	c.identity.FirstIssuedUnix = c.parseFirstIssuance()
	c.identity.Groups, c.identity.OmittedGroups = c.parseGroups(), c.parseOmittedGroups()
	c.identity.Interim = c.parseInterimClaim()
	c.identity.EpochClaim = c.parseEpochClaim()
	return nil
}

// GetNotBefore returns the first instant at which the whole chain is valid.
func (c *Chain) GetNotBefore() time.Time { return c.identity.NotBefore }

// GetUnverifiedIdentity returns what the chain claims, for a holder that inspects its own certificate.
func (c *Chain) GetUnverifiedIdentity() Identity { return c.identity }

// Verify checks that the chain leads to root, is valid at now, and has one of roles. The
// caller passes only the root of the chain's own trust domain, and a cache that serves no other root.
// A zero now selects the start of the root's validity. It checks at most one signature per certificate.
func (c *Chain) Verify(root *x509.Certificate, cache *IssuerCache, now time.Time, roles ...Role) (*Identity, error) {
	identity := c.identity
	now, err := identity.checkClaims(root, now, roles)
	if err != nil {
		return nil, err
	}
	identity.Fingerprints = append(slices.Clip(identity.Fingerprints), c.listUntracedFingerprints(root)...)
	intermediates, err := c.checkStructure(root)
	if err != nil {
		return nil, fmt.Errorf("%w: id=%s: %w", ErrUntrustedChain, identity.ID, err)
	}
	identity.RootSigned = &wire.RootSigned{Fingerprint: identity.Fingerprints[len(intermediates)][:]}
	if signed := c.certificates[len(intermediates)]; isOwnCertificate(signed) { // Other tools backdate differently.
		identity.RootSigned.NotBeforeS = signed.NotBefore.Unix()
	}
	if issuer := cache.findIssuer(c.certificates, now); issuer != nil {
		if _, err := c.verifySignatures(issuer, nil, now); err != nil {
			return nil, err
		}
		return &identity, nil
	}
	// The first release's roots allow one CA below them, and only q companies together can replace a root.
	// RFC 5280 applies no constraint of a trust anchor, and MaxChainLength bounds the path.
	anchor := *root
	anchor.MaxPathLen = -1
	path, err := c.verifySignatures(&anchor, intermediates, now)
	if err != nil {
		return nil, err
	}
	cache.addPath(path)
	return &identity, nil
}

// checkClaims checks the role and the validity period, and returns the time to pass to crypto/x509.
func (i *Identity) checkClaims(root *x509.Certificate, now time.Time, roles []Role) (time.Time, error) {
	// crypto/x509 would read the wall clock. A verification as of issuance gets here if NotBefore is zero.
	if now.IsZero() {
		now = slices.MaxFunc([]time.Time{now.Add(time.Nanosecond), root.NotBefore}, time.Time.Compare)
	}
	return now, cmp.Or(i.CheckRole(roles...), i.CheckValidity(now))
}

// verifySignatures returns a path from the leaf to anchor.
func (c *Chain) verifySignatures(anchor *x509.Certificate, intermediates []*x509.Certificate, now time.Time) ([]*x509.Certificate, error) {
	options := x509.VerifyOptions{CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	options.Roots.AddCert(anchor)
	for _, certificate := range intermediates {
		options.Intermediates.AddCert(certificate)
	}
	paths, err := c.certificates[0].Verify(options)
	if err != nil {
		return nil, fmt.Errorf("%w: id=%s: %w", ErrUntrustedChain, c.identity.ID, err)
	}
	return paths[0], nil
}

// CheckRole returns ErrWrongRole unless the identity has one of roles.
func (i *Identity) CheckRole(roles ...Role) error {
	if !slices.Contains(roles, i.Role) {
		return fmt.Errorf("%w: id=%s role=%s expected=%v", ErrWrongRole, i.ID, i.Role, roles)
	}
	return nil
}

// CheckValidity returns ErrExpired or ErrNotYetValid unless the identity is valid at now.
func (i *Identity) CheckValidity(now time.Time) error {
	if now.After(i.NotAfter) {
		return fmt.Errorf("%w: id=%s not_after=%s", ErrExpired, i.ID, i.NotAfter.Format(time.RFC3339))
	}
	if now.Before(i.NotBefore) {
		return fmt.Errorf("%w: id=%s not_before=%s", ErrNotYetValid, i.ID, i.NotBefore.Format(time.RFC3339))
	}
	return nil
}
