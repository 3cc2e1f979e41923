package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// With these keys, a chain's signatures cost about as much per byte as those of an Ed25519 chain, so the
// limits on bytes also bound the time. A P-384 certificate costs several times as much.
const (
	minRSABits     = 2048
	maxRSABits     = 4096
	maxRSAExponent = 65537
	// maxPolicyCount bounds a certificate's policies and their mappings, whose cost in crypto/x509 is not linear.
	maxPolicyCount = 16
)

// ErrUnsupportedAuthorityKey reports a CA whose key is too weak, or too costly to verify with.
var ErrUnsupportedAuthorityKey = errors.New("unsupported CA key: expected Ed25519, ECDSA P-256, or RSA with 2048 to 4096 bits and an exponent of at most 65537")

func checkAuthorityKey(publicKey crypto.PublicKey) error {
	var isSupported bool
	switch key := publicKey.(type) {
	case ed25519.PublicKey:
		isSupported = true
	case *ecdsa.PublicKey:
		isSupported = key.Curve == elliptic.P256()
	case *rsa.PublicKey:
		isSupported = minRSABits <= key.N.BitLen() && key.N.BitLen() <= maxRSABits && key.E <= maxRSAExponent
	}
	if !isSupported {
		return ErrUnsupportedAuthorityKey
	}
	return nil
}

// CheckKeyUsage refuses a leaf with a key usage of a CA, as the X.509-SVID specification requires.
func (c *Chain) CheckKeyUsage() error {
	if c.certificates[0].KeyUsage&(x509.KeyUsageCertSign|x509.KeyUsageCRLSign) != 0 {
		return fmt.Errorf("%w: id=%s: the leaf has the key usage keyCertSign or cRLSign; issue it without them",
			ErrMalformedChain, c.identity.ID)
	}
	return nil
}

// checkStructure verifies no signature. It returns the CAs between the leaf and root. Each is named by the
// certificate before it and by no other, so crypto/x509 has one path to try and checks each signature once.
func (c *Chain) checkStructure(root *x509.Certificate) (intermediates []*x509.Certificate, err error) {
	intermediates = c.certificates[1:]
	if count := len(intermediates); count > 0 && intermediates[count-1].Equal(root) {
		intermediates = intermediates[:count-1]
	}
	authorities := append(slices.Clip(intermediates), root)
	for index, authority := range authorities {
		hasSameSubject := func(other *x509.Certificate) bool { return bytes.Equal(other.RawSubject, authority.RawSubject) }
		if err := checkAuthorityKey(authority.PublicKey); err != nil {
			return nil, fmt.Errorf("the signer of certificate %d: %w", index, err)
		}
		if count := len(c.certificates[index].Policies) + len(c.certificates[index].PolicyMappings); count > maxPolicyCount {
			return nil, fmt.Errorf("certificate %d has %d policies and policy mappings, limit %d", index, count, maxPolicyCount)
		}
		if !bytes.Equal(c.certificates[index].RawIssuer, authority.RawSubject) {
			return nil, fmt.Errorf("certificate %d is not followed by its issuer; a chain lists the leaf and then each CA below the root", index)
		}
		if slices.ContainsFunc(authorities[:index], hasSameSubject) {
			return nil, fmt.Errorf("two CAs have the subject %.200q", authority.Subject)
		}
	}
	// Whoever runs a CA for workloads must not become an administrator or a replica.
	isUnderIssuer := len(intermediates) == 1 && isIssuerSubject(intermediates[0].Subject, c.TrustDomain)
	if c.identity.Role != RoleWorkload && len(intermediates) > 0 && !isUnderIssuer {
		return nil, fmt.Errorf("only the root and the issuer's CA certify role %s; any other CA certifies workloads", c.identity.Role)
	}
	return intermediates, nil
}
