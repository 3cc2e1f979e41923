package pki

import (
	"crypto/x509"
	"slices"
	"time"
)

// VerifyUnderOriginalRules is Verify for the execution of a block of rules revision 0, whose outcomes
// may have been confirmed. It accepts any key, CA and order of certificates, at a cost without a useful bound.
func (c *Chain) VerifyUnderOriginalRules(root *x509.Certificate, now time.Time, roles ...Role) (*Identity, error) {
	identity := c.identity
	identity.Fingerprints = slices.Clip(identity.Fingerprints[:len(c.certificates)]) // A renewal inherited none.
	now, err := identity.checkClaims(root, now, roles)
	if err != nil {
		return nil, err
	}
	if _, err := c.verifySignatures(root, selectDescendants(root, c.certificates[1:]), now); err != nil {
		return nil, err
	}
	return &identity, nil
}

// selectDescendants returns the candidates that root has signed, directly or through others of them.
func selectDescendants(root *x509.Certificate, candidates []*x509.Certificate) []*x509.Certificate {
	selected := []*x509.Certificate{root}
	for index := 0; index < len(selected); index++ {
		for _, candidate := range candidates {
			if !slices.Contains(selected, candidate) && candidate.CheckSignatureFrom(selected[index]) == nil {
				selected = append(selected, candidate)
			}
		}
	}
	return selected[1:]
}
