// Package jwtlogintest is an OIDC provider on loopback, for tests.
package jwtlogintest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

// Audience is the audience of BuildRule and SignToken.
const Audience = "heptad"

// Provider serves a discovery document and one RS256 key until the test ends.
type Provider struct {
	// URL is the claim iss of its tokens.
	URL string
	// KeyRequestCount counts the requests for the JWK Set.
	KeyRequestCount atomic.Int64
	// TokenRequestCount counts the requests to the token endpoint, which requires ClientSecret.
	TokenRequestCount atomic.Int64
	ClientSecret      string
	// CAFile is empty unless the provider is from NewTLSProvider.
	CAFile string

	t             testing.TB
	authorization *authorizationServer
	key           atomic.Pointer[jose.JSONWebKey]
}

// NewProvider starts a provider.
func NewProvider(t testing.TB) *Provider { return startProvider(t, httptest.NewServer) }

// NewTLSProvider starts a provider that serves HTTPS under a private CA.
func NewTLSProvider(t testing.TB) *Provider { return startProvider(t, httptest.NewTLSServer) }

func startProvider(t testing.TB, startServer func(http.Handler) *httptest.Server) *Provider {
	p := &Provider{t: t}
	p.RotateKey()
	mux := http.NewServeMux()
	server := startServer(mux)
	t.Cleanup(server.Close)
	p.URL, p.authorization = server.URL, newAuthorizationServer(p, mux)
	if server.TLS != nil {
		p.CAFile = SaveCAFile(t, server)
	}
	mux.HandleFunc("GET /.well-known/openid-configuration", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, map[string]any{
			"issuer": p.URL, "jwks_uri": p.URL + "/keys", "authorization_endpoint": p.URL + "/authorize",
			"token_endpoint": p.URL + "/token", "device_authorization_endpoint": p.URL + "/device",
		})
	})
	mux.HandleFunc("GET /keys", func(writer http.ResponseWriter, _ *http.Request) {
		p.KeyRequestCount.Add(1)
		_, _ = writer.Write(p.EncodeKeySet())
	})
	return p
}

// RotateKey replaces the provider's key, and withdraws the previous one.
func (p *Provider) RotateKey() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(p.t, err)
	p.key.Store(&jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: string(jose.RS256), Use: "sig"})
}

// EncodeKeySet returns the content of a jwks_file.
func (p *Provider) EncodeKeySet() []byte {
	encoded, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.key.Load().Public()}})
	require.NoError(p.t, err)
	return encoded
}

// BuildRule returns a rule that accepts the provider's tokens, and finds its keys by discovery.
func (p *Provider) BuildRule(workload string) config.JWTLogin {
	return config.JWTLogin{Issuer: p.URL, Audience: Audience, Workload: workload, AllowsAnySubject: true, CAFile: p.CAFile}
}

// SignToken returns a JWT that is valid for an hour, unless claims override iss, aud or exp.
func (p *Provider) SignToken(claims map[string]any) string {
	return p.SignTokenWith(jose.SigningKey{Algorithm: jose.RS256, Key: p.key.Load()}, claims)
}

// SignTokenWith is SignToken with another key.
func (p *Provider) SignTokenWith(key jose.SigningKey, claims map[string]any) string {
	signer, err := jose.NewSigner(key, (&jose.SignerOptions{}).WithType("JWT"))
	require.NoError(p.t, err)
	payload := map[string]any{"iss": p.URL, "aud": Audience, "sub": "test", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(payload, claims)
	token, err := jwt.Signed(signer).Claims(payload).Serialize()
	require.NoError(p.t, err)
	return token
}
