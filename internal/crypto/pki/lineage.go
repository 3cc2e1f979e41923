package pki

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// A renewed certificate names what it descends from in its subject, as organizational units that hold
// a prefix and a fingerprint. Verifiers refuse it once any of those is revoked.
const (
	firstKeyPrefix         = "first-key:"
	earlierAuthorityPrefix = "earlier-ca:"

	maxEarlierAuthorityCount = 4
	// MaxFingerprintCount bounds those of a chain, its lineage and its root.
	MaxFingerprintCount = wire.MaxChainLength + 1 + maxEarlierAuthorityCount + 1
)

// parseLineage returns the first limit fingerprints with this prefix.
func parseLineage(leaf *x509.Certificate, prefix string, limit int) (fingerprints []wire.Digest) {
	for _, unit := range leaf.Subject.OrganizationalUnit {
		encoded, hasPrefix := strings.CutPrefix(unit, prefix)
		if decoded, err := base64.RawURLEncoding.DecodeString(encoded); hasPrefix && err == nil && len(decoded) == len(wire.Digest{}) && len(fingerprints) < limit {
			fingerprints = append(fingerprints, wire.Digest(decoded))
		}
	}
	return fingerprints
}

func (c *Chain) listInheritedFingerprints() []wire.Digest {
	return append(parseLineage(c.certificates[0], firstKeyPrefix, 1), parseLineage(c.certificates[0], earlierAuthorityPrefix, maxEarlierAuthorityCount)...)
}

// GetFirstKeyFingerprint identifies the key with which the certificate's series of renewals began, which
// may be its own. Revoking it revokes the whole series.
func GetFirstKeyFingerprint(certificate *x509.Certificate) wire.Digest {
	return append(parseLineage(certificate, firstKeyPrefix, 1), ComputeFingerprint(certificate))[0]
}

// CanObtainReplicaKeys reports whether certificate is that of a CA or an enrollment key.
func CanObtainReplicaKeys(certificate *x509.Certificate) bool {
	if certificate.IsCA || len(certificate.URIs) != 1 {
		return certificate.IsCA
	}
	role, _ := ParseRole(certificate.URIs[0].Path)
	return role == RoleReplicaEnrollment
}

// ErrUnknownSigner reports that none of the given CAs has signed a certificate.
var ErrUnknownSigner = errors.New("the CA that signed the certificate is unknown")

// IsRenewal reports whether an issuer's CA under root has signed leaf as a renewal, so that GetFirstKeyFingerprint
// can be believed: any other CA can write what it likes into a subject. If leaf claims to be one, its CA
// must be among authorities.
func IsRenewal(leaf, root *x509.Certificate, authorities []*x509.Certificate) (bool, error) {
	if leaf.IsCA || len(leaf.URIs) != 1 || len(parseLineage(leaf, firstKeyPrefix, 1)) == 0 || !isIssuerSubject(leaf.Issuer, leaf.URIs[0].Host) {
		return false, nil
	}
	if role, _ := ParseRole(leaf.URIs[0].Path); role != RoleWorkload && role != RoleOperator {
		return false, nil
	}
	err := ErrUnknownSigner
	for _, authority := range authorities {
		if !bytes.Equal(leaf.RawIssuer, authority.RawSubject) || leaf.CheckSignatureFrom(authority) != nil {
			continue
		}
		if err = nil; authority.CheckSignatureFrom(root) == nil {
			return true, nil
		}
	}
	return false, err
}

// ListEarlierAuthorities returns the CAs other than this one and the root that have signed chain, or a
// certificate from which it was renewed.
func (a *Authority) ListEarlierAuthorities(chain *Chain) []wire.Digest {
	fingerprints := parseLineage(chain.certificates[0], earlierAuthorityPrefix, maxEarlierAuthorityCount)
	if isIssuerSubject(chain.certificates[0].Issuer, chain.TrustDomain) && len(chain.certificates) > 1 {
		fingerprints = append(fingerprints, ComputeFingerprint(chain.certificates[1]))
	}
	own := ComputeFingerprint(a.Certificate)
	return slices.DeleteFunc(fingerprints, func(fingerprint wire.Digest) bool { return fingerprint == own })
}

// Renew is Issue for the holder of a verified chain. The result does not outlive a revocation of
// that chain's CA or first key.
func (a *Authority) Renew(previous *wire.CertificateChain, publicKey []byte, validity Validity) (*wire.CertificateChain, error) {
	chain, err := ParseChain(previous)
	if err != nil {
		return nil, err
	}
	authorities := a.ListEarlierAuthorities(chain)
	if len(authorities) > maxEarlierAuthorityCount {
		return nil, fmt.Errorf("%w: %s descends from %d earlier CAs, limit %d; enroll again", ErrNotRenewable, chain.identity.ID, len(authorities), maxEarlierAuthorityCount)
	}
	subject := buildLineage(GetFirstKeyFingerprint(chain.certificates[0]), authorities)
	firstIssuance := buildFirstIssuanceUnit(chain.identity.FirstIssuedUnix, validity)
	subject.OrganizationalUnit = append(subject.OrganizationalUnit, firstIssuance)
	if len(chain.certificates) == 1 || hasKnownOrigin(chain.certificates[0]) { // The root signs no renewal.
		subject.OrganizationalUnit = append(subject.OrganizationalUnit, tracedUnitName)
	}
	return a.issueLeaf(chain.identity.Role, chain.identity.GetName(), publicKey, validity, subject)
}

// IssueReplicaKey is Issue for the holder of the enrollment key with this fingerprint. The result does not
// outlive a revocation of that key.
func (a *Authority) IssueReplicaKey(role Role, enrollmentFingerprint wire.Digest, publicKey []byte, validity Validity) (*wire.CertificateChain, error) {
	return a.issueLeaf(role, "", publicKey, validity, buildLineage(enrollmentFingerprint, nil))
}

func buildLineage(firstKey wire.Digest, earlierAuthorities []wire.Digest) (subject pkix.Name) {
	addUnit := func(prefix string, fingerprint wire.Digest) {
		subject.OrganizationalUnit = append(subject.OrganizationalUnit, prefix+base64.RawURLEncoding.EncodeToString(fingerprint[:]))
	}
	addUnit(firstKeyPrefix, firstKey)
	for _, fingerprint := range earlierAuthorities {
		addUnit(earlierAuthorityPrefix, fingerprint)
	}
	return subject
}
