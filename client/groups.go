package client

import "github.com/rivenmoor/heptad/internal/crypto/pki"

// ListGroups returns the names of the groups in the session's current certificate.
func (s *Session) ListGroups() ([]string, error) {
	chain, err := pki.ParseChain(s.replicas.GetCredential().Chain)
	if err != nil {
		return nil, err
	}
	return chain.GetUnverifiedIdentity().Groups, nil
}
