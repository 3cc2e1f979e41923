package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const jwtLoginPath = "auth/jwt/login"

func buildLoginBody(jwt string) string { return fmt.Sprintf(`{"jwt":%q}`, jwt) }

// buildLastingLoginBody selects the rule whose certificates outlast the test.
func (f *fixture) buildLastingLoginBody(name string) string {
	return buildLoginBody(f.provider.SignToken(map[string]any{"aud": "lasting", "lasting": name}))
}

func (f *fixture) testJWTLogin(t *testing.T) {
	anonymous := agenttest.StartConfiguredAgent(t, f.config)
	logIn := func(path, body string) agenttest.Caller {
		return anonymous.WithToken(anonymous.Require(t, 200, "POST", path, body).GetString(t, "auth.client_token"))
	}
	expiringBody := buildLoginBody(f.provider.SignToken(map[string]any{"repository": "expiring"}) + "\n")
	expiring := logIn(jwtLoginPath, expiringBody)
	seconds, err := strconv.Atoi(expiring.Require(t, 200, "PUT", "auth/token/renew-self", `{"increment":"24h"}`).GetJSON(t, "auth.lease_duration"))
	require.NoError(t, err)
	require.LessOrEqual(t, time.Duration(seconds)*time.Second, workloadCertificateLifetime+time.Second) // X.509 rounds to seconds.

	_, err = f.session.CreateNamespace(endtoend.NewContext(t), "org1/login", client.Grant{Grantee: idPrefix + "lasting/api", Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	const path = "org1/data/login/key"
	body := f.buildLastingLoginBody("api")
	tokens := make([]string, 50) // Concurrent first logins must not displace each other.
	responses := make([]agenttest.Response, len(tokens))
	require.NoError(t, sendConcurrently(len(tokens), func(index int) (_ agenttest.Response, err error) {
		responses[index], err = anonymous.Send(t.Context(), "PUT", []string{jwtLoginPath, "auth/kubernetes/login", "auth/k8s/prod/login"}[index%3], body)
		return responses[index], err
	}))
	for index, response := range responses {
		tokens[index] = response.GetString(t, "auth.client_token")
		require.Equal(t, idPrefix+"lasting/api", anonymous.WithToken(tokens[index]).Require(t, 200, "GET", lookupPath, "").GetString(t, "data.meta.spiffe_id"))
	}
	first, second := anonymous.WithToken(tokens[0]), anonymous.WithToken(tokens[1])
	first.Require(t, 200, "PUT", path, smallWrite)
	first.Require(t, 204, "PUT", "auth/token/revoke-self", "")
	first.Require(t, 403, "GET", path, "")
	second.Require(t, 200, "GET", path, "")
	logIn(jwtLoginPath, f.buildLastingLoginBody("other")).Require(t, 403, "GET", path, "")

	// A session of the same workload does not make an invalid JWT acceptable.
	for name, jwt := range map[string]string{
		"expired":   f.provider.SignToken(map[string]any{"aud": "lasting", "lasting": "api", "exp": time.Now().Add(-time.Hour).Unix()}),
		"audience":  f.provider.SignToken(map[string]any{"aud": "other", "lasting": "api"}),
		"key":       jwtlogintest.NewProvider(t).SignToken(map[string]any{"iss": f.provider.URL, "aud": "lasting", "lasting": "api"}),
		"malformed": "hunter2",
		"oversized": strings.Repeat("x", client.MaxJWTBytes+1),
	} {
		require.NotContains(t, string(anonymous.Require(t, 403, "PUT", jwtLoginPath, buildLoginBody(jwt)).Body), jwt, name)
	}
	bodyWithRole := `{"role":"reader",` + body[1:]
	require.Contains(t, string(anonymous.Require(t, 403, "PUT", jwtLoginPath, bodyWithRole).Body), "add role = ")
	anonymous.Require(t, 400, "PUT", jwtLoginPath, `{"role":[],`+body[1:])
	anonymous.Require(t, 413, "PUT", jwtLoginPath, buildLoginBody(strings.Repeat("x", 2*client.MaxJWTBytes)))
	for _, body := range []string{"", `{"jwt":""}`, `{"jwt":1}`, `{"role_id":"a","secret_id":"b"}`} {
		anonymous.Require(t, 400, "PUT", jwtLoginPath, body)
	}

	_, err = f.session.RevokeWorkload(endtoend.NewContext(t), idPrefix+"lasting/api")
	require.NoError(t, err)
	second.Require(t, 403, "GET", path, "")
	anonymous.Require(t, 403, "PUT", jwtLoginPath, body)

	waitForStatus(t, expiring, 403, "sys/mounts")
	logIn(jwtLoginPath, expiringBody).Require(t, 200, "GET", lookupPath, "")
}

func (f *fixture) testJWTLoginLimit(t *testing.T) {
	const workloadLimit = 1024
	agentConfig := f.config
	agentConfig.LoginLimit = workloadLimit
	anonymous := agenttest.StartConfiguredAgent(t, agentConfig)
	first := anonymous.WithToken(anonymous.Require(t, 200, "PUT", jwtLoginPath, f.buildLastingLoginBody("first")).GetString(t, "auth.client_token"))
	require.NoError(t, sendConcurrently(workloadLimit-1, func(index int) (agenttest.Response, error) {
		return anonymous.Send(t.Context(), "PUT", jwtLoginPath, f.buildLastingLoginBody(strconv.Itoa(index)))
	}))
	excessBody := f.buildLastingLoginBody("excess")
	anonymous.Require(t, 429, "PUT", jwtLoginPath, excessBody)
	anonymous.Require(t, 200, "PUT", jwtLoginPath, f.buildLastingLoginBody("0"))

	first.Require(t, 204, "PUT", "auth/token/revoke-self", "")
	endtoend.WaitUntil(t, func() error {
		return sendConcurrently(1, func(int) (agenttest.Response, error) {
			return anonymous.Send(t.Context(), "PUT", jwtLoginPath, excessBody)
		})
	})
}

// testJWTFile requires that the token file outlasts the certificate of the agent's first login.
func (f *fixture) testJWTFile(t *testing.T) {
	operatorConfig, err := config.LoadClient(f.config.ClientConfigPath)
	require.NoError(t, err)
	agentConfig, directory := f.config, t.TempDir()
	agentConfig.ClientConfigPath = filepath.Join(directory, "client.toml")
	jwt := f.provider.SignToken(map[string]any{"repository": "own"})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "jwt"), []byte(jwt), 0o600))
	require.NoError(t, os.WriteFile(agentConfig.ClientConfigPath, fmt.Appendf(nil, "format_version = 1\ntrust_file = %q\njwt_file = \"jwt\"\nissuer_address = %q\n",
		operatorConfig.TrustFile, operatorConfig.IssuerAddress.String()), 0o600))
	caller := agenttest.StartAgent(t, agentConfig)
	later := caller.WithToken(caller.Require(t, 200, "PUT", jwtLoginPath, buildLoginBody(jwt)).GetString(t, "auth.client_token"))
	waitForStatus(t, later, 403, lookupPath)
	require.Equal(t, idPrefix+"ci/own", caller.Require(t, 200, "GET", lookupPath, "").GetString(t, "data.meta.spiffe_id"))
}
