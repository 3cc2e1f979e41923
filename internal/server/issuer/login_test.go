package issuer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLoginYieldsShortCertificateThatCannotBeRenewed(t *testing.T) {
	f, provider := newFixture(t), jwtlogintest.NewProvider(t)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("ci/{repository}")}
	f.crashAndRestart()
	token := provider.SignToken(map[string]any{"repository": "acme/api"})
	certified, err := f.caller.LogIn(t.Context(), token, "", f.generateSigner())
	require.NoError(t, err)
	f.requireIdentity(certified, pki.RoleWorkload, "spiffe://org1.example/ci/acme/api", time.Hour)
	_, err = f.caller.Renew(t.Context(), certified.Credential, f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)
	require.ErrorContains(t, err, "log in again")
	_, err = f.caller.CreateTokens(t.Context(), certified.Credential, []string{"web"}, time.Hour)
	require.ErrorContains(t, err, pki.ErrWrongRole.Error())
	laterCall := &call{service: f.service, request: &wire.IssuerRequest{CallerChain: certified.Chain}, now: time.Now().Add(2 * time.Hour)}
	require.ErrorIs(t, laterCall.authenticateCaller(pki.RoleWorkload), pki.ErrExpired)

	_, err = f.caller.LogIn(t.Context(), token, "", mismatchedSigner{Signer: f.generateSigner(), publicKey: certified.Identity.PublicKey})
	require.ErrorIs(t, err, issuerapi.ErrInvalid)
	_, err = (&call{service: f.service}).logInWorkload(t.Context(), &wire.LoginCall{Jwt: []byte(token + strings.Repeat("A", issuerapi.MaxJWTBytes))})
	require.ErrorContains(t, err, "exceeds the limit")
	f.setClusterCode(wire.Code_CODE_NOT_ADMITTED)
	_, err = f.caller.LogIn(t.Context(), token, "", f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrDenied)
}

// A running workload retries an unavailable issuer.
func TestLoginBeforePublicationAfterRestoreIsUnavailable(t *testing.T) {
	f, provider := newFixture(t), jwtlogintest.NewProvider(t)
	f.settings.JWTLogins = []config.JWTLogin{provider.BuildRule("ci/{repository}")}
	f.crashAndRestart()
	f.setCluster(func(query *wire.Query) (*wire.QueryResult, error) {
		if query.GetAdmission() != nil {
			return &wire.QueryResult{Code: wire.Code_CODE_CONFLICT}, nil
		}
		return buildWrappingKeysResult(f.company.IssuerWrappingKey), nil
	})
	_, err := f.caller.LogIn(t.Context(), provider.SignToken(map[string]any{"repository": "api"}), "", f.generateSigner())
	require.ErrorIs(t, err, issuerapi.ErrUnavailable)
	require.ErrorContains(t, err, "publish-keys")
}
