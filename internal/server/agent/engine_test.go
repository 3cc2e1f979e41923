package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// startEngineAgent creates org1/NAME and org1/NAME-keys, and starts an agent whose engine may read and write the
// latter. configure adds the mounts. The caller has the operator's token.
func (f *fixture) startEngineAgent(t *testing.T, name string, configure func(*agent.Config)) agenttest.Caller {
	operatorConfig, err := config.LoadClient(f.config.ClientConfigPath)
	require.NoError(t, err)
	agentConfig, directory := f.config, t.TempDir()
	agentConfig.EngineConfigPath = filepath.Join(directory, "engine.toml")
	jwt := f.provider.SignToken(map[string]any{"aud": "lasting", "lasting": name + "-engine"})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "jwt"), []byte(jwt), 0o600))
	require.NoError(t, os.WriteFile(agentConfig.EngineConfigPath, fmt.Appendf(nil,
		"format_version = 1\ntrust_file = %q\njwt_file = \"jwt\"\nissuer_address = %q\n",
		operatorConfig.TrustFile, operatorConfig.IssuerAddress.String()), 0o600))
	_, err = f.session.CreateNamespace(endtoend.NewContext(t), "org1/"+name)
	require.NoError(t, err)
	_, err = f.session.CreateNamespace(endtoend.NewContext(t), "org1/"+name+"-keys",
		client.Grant{Grantee: idPrefix + "lasting/" + name + "-engine", Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	configure(&agentConfig)
	return agenttest.StartAgent(t, agentConfig)
}

// logInEngineCaller returns a caller of server that has the permission read on scopes, and its SPIFFE ID.
func (f *fixture) logInEngineCaller(
	t *testing.T, server agenttest.Caller, name string, scopes ...string,
) (agenttest.Caller, string) {
	login := server.WithToken("").Require(t, 200, "POST", jwtLoginPath, f.buildLastingLoginBody(name))
	id, change := login.GetString(t, "auth.metadata.spiffe_id"), client.AccessChange{}
	for _, scope := range scopes {
		grant := client.Grant{Grantee: id, Permission: client.PermissionRead}
		change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: scope, Grant: grant})
	}
	require.NoError(t, f.session.ChangeAccess(endtoend.NewContext(t), change))
	return server.WithToken(login.GetString(t, "auth.client_token")), id
}

func (f *fixture) testEngineAuthorization(t *testing.T) {
	operator := f.startEngineAgent(t, "engine", func(agentConfig *agent.Config) {
		agentConfig.DatabaseMounts = []string{"engine=org1/engine", "prefixed=org1/engine/prefix"}
	})
	caller, id := f.logInEngineCaller(t, operator, "engine-caller", "org1/engine/material/a")
	caller.Require(t, 404, "PUT", "engine/material/a", "")
	for _, value := range []string{"first", "second"} {
		endtoend.PutValue(t, f.session, "org1/engine-keys/a", []byte(value))
		require.Equal(t, value, caller.Require(t, 200, "PUT", "engine/material/a", `{"known":1}`).GetString(t, "data.value"))
	}
	caller.Require(t, 403, "PUT", "engine/material/absent", "")
	caller.Require(t, 403, "GET", "org1/data/engine-keys/a", "")
	for path, expected := range map[string]string{"engine/material/a": `["update"]`, "engine/material/b": `["deny"]`} {
		response := caller.Require(t, 200, "PUT", "sys/capabilities-self", `{"path":"`+path+`"}`)
		require.Equal(t, expected, response.GetJSON(t, "data.capabilities"))
	}
	for _, test := range []struct{ path, body, expected string }{
		{"engine/material/a", `{"surplus":1}`, "surplus"}, {"engine/material/a?misplaced=1", "", "misplaced"},
		{"engine/material/a", `{"known":"x"}`, "known"}, {"engine/material/a/../b", "", "engine/material/a/../b"},
		{"prefixed/material/a", "", "COMPANY/NAMESPACE"},
	} {
		require.Contains(t, string(caller.Require(t, 400, "PUT", test.path, test.body).Body), test.expected)
	}
	require.Contains(t, string(f.Require(t, 400, "PUT", "database/material/a", "").Body), "--engine-config")

	f.cluster.RequireCommand(0, "namespace", "revoke", "org1/engine/material/a", id)
	caller.Require(t, 403, "PUT", "engine/material/a", "")
	f.cluster.RequireCommand(0, "namespace", "revoke", "org1/engine-keys", idPrefix+"lasting/engine-engine")
	require.Contains(t, string(operator.Require(t, 503, "PUT", "engine/material/a", "").Body), "--engine-config")
}
