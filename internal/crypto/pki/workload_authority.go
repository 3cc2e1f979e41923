package pki

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// isIssuerSubject reports whether subject is that of a CA from IssueAuthority.
func isIssuerSubject(subject pkix.Name, trustDomain string) bool {
	return subject.CommonName == issuerAuthorityName && slices.Equal(subject.Organization, []string{trustDomain})
}

// SignWorkloadAuthority returns the certificate of an external CA, which may create further CAs. Verifiers
// accept only workloads under it, because its subject is not that of an issuer's CA.
func (a *Authority) SignWorkloadAuthority(request *x509.CertificateRequest, validity Validity) (*wire.CertificateChain, error) {
	if len(a.intermediates) > 0 {
		return nil, errors.New("the signing certificate is not a root")
	}
	if err := checkAuthorityKey(request.PublicKey); err != nil {
		return nil, err
	}
	if err := request.CheckSignature(); err != nil {
		return nil, fmt.Errorf("the request's signature: %w", err)
	}
	if len(request.Subject.Names) == 0 || isIssuerSubject(request.Subject, a.trustDomain.Name()) || bytes.Equal(request.RawSubject, a.Certificate.RawSubject) {
		return nil, fmt.Errorf("%w: the request's subject %q must not be empty, or that of the root or the issuer's CA", ErrInvalidName, request.Subject)
	}
	template := buildTemplate(a.trustDomain.ID().URL(), request.RawSubjectPublicKeyInfo, validity)
	template.RawSubject, template.KeyUsage = request.RawSubject, x509.KeyUsageCertSign|x509.KeyUsageCRLSign
	template.IsCA, template.MaxPathLen = true, wire.MaxChainLength-2
	der, err := x509.CreateCertificate(nil, template, a.Certificate, request.PublicKey, a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %q: %w", request.Subject, err)
	}
	return &wire.CertificateChain{Certificates: [][]byte{der}}, nil
}

// HasWorkloadAuthority reports whether a chain has a certificate from SignWorkloadAuthority, which the first release
// lacked. Such a certificate's serial number is derived from its content.
func HasWorkloadAuthority(chain *wire.CertificateChain) bool {
	return slices.ContainsFunc(chain.GetCertificates(), func(der []byte) bool {
		certificate, err := ParseCertificate(der)
		return err == nil && hasDerivedSerialNumber(certificate, certificate.RawSubjectPublicKeyInfo)
	})
}
