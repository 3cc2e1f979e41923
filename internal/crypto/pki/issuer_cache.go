package pki

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
	"sync/atomic"
	"time"
)

// plainExtensions say nothing about certificates further down a chain than the next one.
var plainExtensions = []asn1.ObjectIdentifier{
	{2, 5, 29, 14}, // Subject key identifier.
	{2, 5, 29, 15}, // Key usage.
	{2, 5, 29, 17}, // Subject alternative name.
	{2, 5, 29, 19}, // Basic constraints, whose path length is the same for every leaf of an issuer.
	{2, 5, 29, 35}, // Authority key identifier.
	{2, 5, 29, 37}, // Extended key usage, which Chain.Verify ignores.
}

// IssuerCache remembers the last issuer that one root was found to have signed, which halves the
// signature checks for that issuer's other leaves. It changes no verdict, because it applies only to
// chains without name or policy constraints. It is safe for concurrent use, and may be zero or nil.
type IssuerCache struct {
	last atomic.Pointer[verifiedIssuer]
}

type verifiedIssuer struct {
	certificate, root *x509.Certificate
}

func hasOtherExtensions(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(certificate.Extensions, func(extension pkix.Extension) bool {
		return !slices.ContainsFunc(plainExtensions, extension.Id.Equal)
	})
}

// addPath takes a verified path from a leaf to the root.
func (c *IssuerCache) addPath(path []*x509.Certificate) {
	if c == nil || len(path) != 3 || slices.ContainsFunc(path[1:], hasOtherExtensions) {
		return
	}
	// A parsed certificate aliases its input, which belongs to the caller.
	if issuer, err := ParseCertificate(bytes.Clone(path[1].Raw)); err == nil {
		c.last.Store(&verifiedIssuer{certificate: issuer, root: path[2]})
	}
}

// findIssuer returns a CA that can replace the root in the verification of certificates, or nil.
func (c *IssuerCache) findIssuer(certificates []*x509.Certificate, now time.Time) *x509.Certificate {
	if c == nil || len(certificates) != 2 {
		return nil
	}
	leaf, issuer := certificates[0], c.last.Load()
	if issuer == nil || !issuer.certificate.Equal(certificates[1]) || !IsValidAt(issuer.root, now) || hasOtherExtensions(leaf) ||
		bytes.Equal(leaf.RawSubject, issuer.root.RawSubject) { // crypto/x509 could take that for a loop.
		return nil
	}
	return issuer.certificate
}

// IsValidAt reports whether now lies in a certificate's validity period.
func IsValidAt(certificate *x509.Certificate, now time.Time) bool {
	return !now.Before(certificate.NotBefore) && !now.After(certificate.NotAfter)
}
