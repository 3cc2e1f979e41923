package pki_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
)

// A renewal would name the imitation as its earlier CA, and so survive the external CA's revocation.
func TestExternalAuthorityCannotImitateIssuerToObtainRenewal(t *testing.T) {
	company := newCompany()
	external := company.GetExternalRoot().CreateAuthority("external", company.GenerateKey())
	chain := external.CreateAuthority("issuer", company.GenerateKey()).Issue(pki.RoleWorkload, "web").Chain
	_, err := verifyChain(company, chain, pkitest.DefaultTime, pki.RoleWorkload)
	require.NoError(t, err)
	require.ErrorIs(t, pki.CheckRenewable(chain), pki.ErrNotRenewable)

	own := company.Issue(pki.RoleWorkload, "web", pkitest.DefaultTime).Chain
	require.NoError(t, pki.CheckRenewable(own))
}
