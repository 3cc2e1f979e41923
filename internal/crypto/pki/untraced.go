package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// The first release renewed certificates without a lineage, and no release before this one marked an enrollment. So under a
// root of the first release, an unmarked series is untraced: it may descend from any earlier certificate of its ID, and
// from any earlier CA. Its certificates have one further fingerprint for each of those two groups.
const (
	tracedUnitName             = "traced"
	untracedDomain wire.Domain = "untraced-series"
)

// IsFirstReleaseRoot reports whether that release may have renewed certificates under root.
func IsFirstReleaseRoot(root *x509.Certificate) bool { return root.MaxPathLen == 1 }

// computeUntracedFingerprint takes a SPIFFE ID, or "" for all IDs.
func computeUntracedFingerprint(id string) wire.Digest {
	return wire.ComputeDigest(untracedDomain, []byte(id))
}

// ComputeAllUntracedFingerprint returns the fingerprint that every untraced series of a company has.
func ComputeAllUntracedFingerprint() wire.Digest { return computeUntracedFingerprint("") }

// Enroll is Issue for the first certificate of a series.
func (a *Authority) Enroll(role Role, name string, publicKey []byte, validity Validity) (*wire.CertificateChain, error) {
	return a.issueLeaf(role, name, publicKey, validity, pkix.Name{OrganizationalUnit: []string{tracedUnitName}})
}

func hasKnownOrigin(leaf *x509.Certificate) bool {
	return slices.Contains(leaf.Subject.OrganizationalUnit, tracedUnitName) || slices.Contains(leaf.Subject.OrganizationalUnit, loginUnitName)
}

func (c *Chain) isUntraced() bool {
	return (c.identity.Role == RoleWorkload || c.identity.Role == RoleOperator) && c.isUnderIssuer() && !hasKnownOrigin(c.certificates[0])
}

func (c *Chain) listUntracedFingerprints(root *x509.Certificate) []wire.Digest {
	if !IsFirstReleaseRoot(root) || !c.isUntraced() {
		return nil
	}
	return []wire.Digest{computeUntracedFingerprint(c.identity.ID), computeUntracedFingerprint("")}
}

// FindUntracedDescendants returns the fingerprint of the untraced series that may descend from certificate, if there can be any.
func FindUntracedDescendants(certificate, root *x509.Certificate) (fingerprint wire.Digest, isFound bool) {
	switch {
	case !IsFirstReleaseRoot(root):
		return wire.Digest{}, false
	case certificate.IsCA: // The first release renewed the certificates of any CA, and had no SignWorkloadAuthority.
		chain := &wire.CertificateChain{Certificates: [][]byte{certificate.Raw}}
		isLater := HasWorkloadAuthority(chain) && !isIssuerSubject(certificate.Subject, certificate.URIs[0].Host)
		return ComputeAllUntracedFingerprint(), !isLater
	case len(certificate.URIs) != 1:
		return wire.Digest{}, false
	}
	id := certificate.URIs[0]
	role, _ := ParseRole(id.Path)
	return computeUntracedFingerprint(id.String()), (role == RoleWorkload || role == RoleOperator) && !hasKnownOrigin(certificate)
}

// WithoutUntracedFingerprints returns the identity as the execution rules before revision 2 recorded it.
func (i Identity) WithoutUntracedFingerprints() Identity {
	untraced := []wire.Digest{computeUntracedFingerprint(i.ID), computeUntracedFingerprint("")}
	i.Fingerprints = slices.DeleteFunc(slices.Clone(i.Fingerprints), func(fingerprint wire.Digest) bool { return slices.Contains(untraced, fingerprint) })
	return i
}
