package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// roleRemedies holds the roles whose keys stay in use although their certificate is revoked.
var roleRemedies = map[pki.Role]string{
	pki.RoleReplicaSigning: "run `heptad member revoke` for a signing key",
	pki.RoleIssuer:         "run `heptad company replace-wrapping-key` for a wrapping key, or `heptad company reissue` and revoke the CA for an issuer",
	pki.RoleRecovery:       "run `heptad company create-root` for a recovery key",
}

// RevokeCertificate permanently revokes the key of a certificate of the session's company, and every other key
// in its series of renewals. For a CA, that covers all that it has signed and their renewals, and for a replica's
// enrollment certificate all that was obtained with it. It needs an operator.
//
// It then revokes the replica's signing keys under that CA or enrollment certificate, so the member does not vote
// until it has keys under another. If that step fails, the error is ErrOutcomeUnknown.
//
// v0.1.0 recorded no series. Under a root that it created, revoking a certificate that an earlier release enrolled
// therefore covers all such certificates of its ID, and revoking an issuer's CA all such certificates of the company.
//
// authorities is the rest of the certificate's chain. It is needed only for a renewed certificate whose CA
// is not the issuer's current one. The result has one entry in Versions for each revoked fingerprint.
func (s *Session) RevokeCertificate(ctx context.Context, certificate *x509.Certificate, authorities ...*x509.Certificate) (WriteResult, error) {
	revocation, err := s.buildRevocation(ctx, certificate, authorities)
	if err != nil {
		return WriteResult{}, err
	}
	result, err := s.writeRevocation(ctx, revocation)
	if err != nil {
		return result, err
	}
	return result, s.completeRevocation(ctx, revocation)
}

// certificateRevocation holds the operations that revoke the certificate of name.
type certificateRevocation struct {
	name        string
	fingerprint wire.Digest
	isLeaf      bool
	operations  []*wire.Operation
}

func (s *Session) buildRevocation(
	ctx context.Context, certificate *x509.Certificate, authorities []*x509.Certificate,
) (*certificateRevocation, error) {
	if certificate == nil || len(certificate.URIs) != 1 && !certificate.IsCA || slices.Contains(authorities, nil) {
		return nil, fmt.Errorf("%w: expected a CA, or a certificate with one SPIFFE ID", ErrInvalid)
	}
	name := certificate.Subject.String()
	if len(certificate.URIs) == 1 { // An external CA may have none.
		name = certificate.URIs[0].String()
		if company, _ := s.client.trust.findCompany(certificate.URIs[0].Host); company != s.company {
			return nil, fmt.Errorf("%w: the certificate of %s does not belong to %s", ErrDenied, name, s.company)
		}
		if role, _ := pki.ParseRole(certificate.URIs[0].Path); roleRemedies[role] != "" && !certificate.IsCA {
			return nil, fmt.Errorf("%w: revoking the certificate of %s would not end the use of its key; %s",
				ErrInvalid, name, roleRemedies[role])
		}
	}
	members := s.client.trust.getMembers()
	root, err := x509.ParseCertificate(members.Members[members.FindMember(s.company)].RootCertificate)
	if err != nil {
		return nil, err
	}
	isRenewal, err := s.isRenewal(ctx, certificate, root, authorities)
	if err != nil {
		return nil, fmt.Errorf("certificate of %s: %w", name, err)
	}
	fingerprints := []wire.Digest{pki.ComputeFingerprint(certificate)}
	if isRenewal {
		fingerprints = slices.Compact(append(fingerprints, pki.GetFirstKeyFingerprint(certificate)))
	}
	if fingerprint, isFound := pki.FindUntracedDescendants(certificate, root); isFound {
		fingerprints = append(fingerprints, fingerprint)
	}
	isLeaf := !pki.CanObtainReplicaKeys(certificate)
	var operations []*wire.Operation
	for _, fingerprint := range fingerprints {
		revoke := &wire.Revoke{Target: &wire.Revoke_Fingerprint{Fingerprint: fingerprint[:]}, IsLeaf: isLeaf}
		if certificate.CheckSignatureFrom(root) == nil {
			revoke.Certificate = certificate.Raw // It exempts the revocation from the quota.
		}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
	}
	return &certificateRevocation{name: name, fingerprint: fingerprints[0], isLeaf: isLeaf, operations: operations}, nil
}

func (s *Session) writeRevocation(ctx context.Context, revocation *certificateRevocation) (WriteResult, error) {
	return s.writeOperations(ctx, "certificate of "+revocation.name, revocation.operations...)
}

// completeRevocation revokes the signing keys under a revocation that has been written.
func (s *Session) completeRevocation(ctx context.Context, revocation *certificateRevocation) error {
	if revocation.isLeaf {
		return nil
	}
	if err := s.revokeDescendantKeys(ctx, revocation.fingerprint); err != nil {
		return fmt.Errorf("%w: %s is revoked, but signing keys under it may still vote; repeat the revocation as an "+
			"operator that it does not cover, or run `heptad member suspend`: %v", ErrOutcomeUnknown, revocation.name, err)
	}
	return nil
}

// isRenewal asks the issuer for its CA only if none of authorities has signed the certificate.
func (s *Session) isRenewal(ctx context.Context, certificate, root *x509.Certificate, authorities []*x509.Certificate) (bool, error) {
	if isRenewal, err := pki.IsRenewal(certificate, root, authorities); !errors.Is(err, pki.ErrUnknownSigner) {
		return isRenewal, err
	}
	const remedy = "pass its whole chain, or revoke its ID with `heptad workload revoke`"
	authorities, err := callIssuer(ctx, s.issuer, func() ([]*x509.Certificate, error) {
		return s.issuer.FetchCertificates(ctx)
	})
	if err != nil {
		return false, fmt.Errorf("fetch the issuer's CA: %w; %s", err, remedy)
	}
	isRenewal, err := pki.IsRenewal(certificate, root, authorities)
	if err != nil {
		return false, fmt.Errorf("%w: %w; %s", ErrInvalid, err, remedy)
	}
	return isRenewal, nil
}
