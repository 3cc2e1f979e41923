package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// testJWTLogin runs commands written for Vault's secret/ mount against an agent that holds no credential.
func (f *fixture) testJWTLogin(t *testing.T) {
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/secret", client.Grant{Grantee: "spiffe://org1.example/ci/api", Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	endtoend.PutValue(t, f.session, "org1/secret/api/database", []byte(`{"password":"hunter2"}`))
	anonymous := agenttest.StartConfiguredAgent(t, agent.Config{ClientConfigPath: f.configPath, Timeout: endtoend.OperationTimeout, Mounts: []string{"secret=org1/secret"}})
	writeJWTFile := func() string {
		path := filepath.Join(t.TempDir(), "jwt")
		require.NoError(t, os.WriteFile(path, []byte(f.provider.SignToken(map[string]any{"repository": "api"})+"\n"), 0o600))
		return path
	}

	for _, method := range []string{"jwt", "kubernetes"} {
		workload := anonymous.WithToken(requireOutput(t, newCommand(t, anonymous, "vault", "write", "-field=token", "auth/"+method+"/login", "role=api", "jwt=@"+writeJWTFile())))
		runVault := func(arguments ...string) string {
			return requireOutput(t, newCommand(t, workload, "vault", arguments...))
		}
		require.Equal(t, "hunter2", runVault("kv", "get", "-field=password", "secret/api/database"))
		require.Equal(t, "hunter2", runVault("kv", "get", "-field=password", "-mount=secret", "api/database"))
		runVault("kv", "put", "secret/api/"+method, "value=written")
		endtoend.RequireValue(t, f.session, "org1/secret/api/"+method, []byte("written"))
		require.Contains(t, runVault("kv", "list", "secret/"), "api/")
		require.Contains(t, runVault("token", "capabilities", "secret/data/api/database"), "create, delete, patch, read, update")
		require.Contains(t, runVault("token", "capabilities", "org2/data/default/key"), "deny")
	}
	output, err := newCommand(t, anonymous, "vault", "write", "auth/jwt/login", "role=api", "jwt="+f.provider.SignToken(map[string]any{"repository": "api", "aud": "other"})).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "permission denied")

	f.requireTemplateUpdates(t, anonymous.URL, "secret/template/jwt", "org1/secret/template/jwt", "",
		fmt.Sprintf(`method "jwt" { config = { role = "api", path = %q } }`, writeJWTFile()))
	f.requireTemplateUpdates(t, anonymous.URL, "secret/data/template/kubernetes", "org1/secret/template/kubernetes", "",
		fmt.Sprintf(`method "kubernetes" { config = { role = "api", token_path = %q } }`, writeJWTFile()))
}
