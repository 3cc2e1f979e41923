package pki

import (
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// issuerAuthorityName is the common name of a CA from IssueAuthority.
	issuerAuthorityName = "issuer"
	// loginUnitName is the organizational unit in the subject of a certificate from IssueLogin.
	loginUnitName = "jwt-login"
)

// ErrNotRenewable reports a certificate that does not entitle its holder to another from an issuer.
var ErrNotRenewable = errors.New("the certificate cannot be renewed")

// IssueLogin is Issue for a workload that has shown a JWT. The certificate fails CheckRenewable, so
// the workload's access ends soon after its platform stops giving it JWTs.
func (a *Authority) IssueLogin(name string, publicKey []byte, validity Validity, groups ...string) (*wire.CertificateChain, error) {
	return a.IssuePartialLogin(name, publicKey, validity, groups, nil)
}

// IssuePartialLogin is IssueLogin for a workload that may also be in omittedGroups, whose blocks then apply to it.
func (a *Authority) IssuePartialLogin(
	name string, publicKey []byte, validity Validity, groups, omittedGroups []string,
) (*wire.CertificateChain, error) {
	if err := CheckGroups(groups); err != nil {
		return nil, err
	}
	subject := pkix.Name{Organization: groups, OrganizationalUnit: []string{loginUnitName}}
	if len(omittedGroups) > 0 {
		subject.OrganizationalUnit = append(subject.OrganizationalUnit, a.buildOmittedGroupsUnit(omittedGroups))
	}
	return a.issueLeaf(RoleWorkload, name, publicKey, validity, subject)
}

// CheckRenewable returns nil for a leaf from an issuer's Issue, and for an operator directly under the
// root. Renewing any other would exceed the lifetime that its CA chose, and outlive that CA's
// revocation. It does not verify the chain.
func CheckRenewable(encoded *wire.CertificateChain) error {
	chain, err := ParseChain(encoded)
	if err != nil {
		return err
	}
	leaf := chain.certificates[0]
	isOwnSigner := chain.isUnderIssuer() || chain.identity.Role == RoleOperator && len(chain.certificates) == 1
	switch {
	case slices.Contains(leaf.Subject.OrganizationalUnit, loginUnitName):
		return fmt.Errorf("%w: %s must log in again with a JWT", ErrNotRenewable, chain.identity.ID)
	case !isOwnSigner:
		return fmt.Errorf("%w: %s was certified by an external CA", ErrNotRenewable, chain.identity.ID)
	default:
		return nil
	}
}

// isUnderIssuer requires that the root has signed the issuer's CA: an external CA can give that subject to one below it.
func (c *Chain) isUnderIssuer() bool {
	return len(c.certificates) == 2 && isIssuerSubject(c.certificates[0].Issuer, c.TrustDomain)
}
