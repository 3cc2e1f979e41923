package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/pki/pkitest"
)

// Known issue: a client without a certificate cannot read the revocations.
func TestIssuerUnderRevokedAuthorityReceivesNoJWT(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(c.ctx, testTimeout/4)
	defer cancel()
	// The issuer contacts the provider only for a JWT that names it.
	provider := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { cancel() }))
	defer provider.Close()
	c.jwtLogins = []config.JWTLogin{{Issuer: provider.URL, Audience: jwtlogintest.Audience, Workload: "ci"}}
	revokedAuthority, revokedAddress := c.replaceIssuer()
	owner := c.openOperator(0)
	c.requireWritten(owner.RevokeCertificate(c.ctx, revokedAuthority.Certificate))

	token := jwtlogintest.NewProvider(t).SignToken(map[string]any{"iss": provider.URL})
	_, err := owner.GetClient().LogIn(ctx, client.LoginConfig{Company: "org1", IssuerAddress: revokedAddress, GetJWT: func() (string, error) { return token, nil }})
	require.Error(t, err)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) {
		require.NotErrorIs(t, ctx.Err(), context.Canceled, "the revoked issuer has read the JWT")
	})
}

// replaceIssuer gives org1 a new CA and operator. It returns the previous CA, and an issuer that runs with it.
func (c *testCluster) replaceIssuer() (oldAuthority *pki.Authority, oldAddress string) {
	company, oldAuthority, oldAddress := c.Companies[0], c.Companies[0].Issuer, c.getIssuerAddress(0)
	var err error
	company.Issuer, err = company.Root.IssueAuthority(company.GenerateKey(), pki.NewValidity(time.Now(), pkitest.LongLifetime/2, time.Hour))
	require.NoError(c.t, err)
	company.Operator = company.IssueFor(pki.RoleOperator, "admin", time.Now(), time.Hour)
	delete(c.issuerAddresses, 0)
	return oldAuthority, oldAddress
}
