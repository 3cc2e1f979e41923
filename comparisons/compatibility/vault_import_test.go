package compatibility

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
)

// testVaultImport copies keys from a real Vault, and then compares its answers with the agent's.
func (f *fixture) testVaultImport(t *testing.T) {
	vault := f.startVault(t)
	const path = "default/imported/"
	for version := 1; version <= 12; version++ {
		vault.Require(t, 200, "PUT", mount+"/data/"+path+"a", fmt.Sprintf(`{"data":{"version":%d,"text":"é<&>"}}`, version))
	}
	vault.Require(t, 204, "PUT", mount+"/delete/"+path+"a", `{"versions":[5]}`)
	vault.Require(t, 204, "PUT", mount+"/destroy/"+path+"a", `{"versions":[6]}`)
	vault.Require(t, 204, "PUT", mount+"/metadata/"+path+"a/b", `{"cas_required":true,"max_versions":3,"delete_version_after":"1h","custom_metadata":{"owner":"pay"}}`)
	vault.Require(t, 200, "PUT", mount+"/data/"+path+"a/b", `{"data":{"value":"text"},"options":{"cas":0}}`)
	vault.Require(t, 200, "PUT", mount+"/data/"+path+"q%3Fa%23b%205%251", `{"data":{}}`)
	importVault := func() string {
		return requireOutput(t, newCommand(t, vault, "heptad", "kv", "import-vault", mount+"/"+path, "--mount", mount, "--path", path, "--config", f.configPath))
	}
	require.Contains(t, importVault(), "3 created, 0 updated, 0 unchanged, 0 skipped. Versions: 10")
	require.Contains(t, importVault(), "3 unchanged")
	vault.Require(t, 200, "PUT", mount+"/data/"+path+"a", `{"data":{"version":13}}`)
	require.Contains(t, importVault(), "1 updated, 2 unchanged, 0 skipped. Versions: 1")

	requireSameAnswer := func(request string, fields ...string) {
		var responses []agenttest.Response
		for _, server := range []agenttest.Caller{vault, f.Caller} {
			response, err := server.Send(t.Context(), "GET", mount+request, "")
			require.NoError(t, err)
			responses = append(responses, response)
		}
		require.Equal(t, responses[0].Status, responses[1].Status, request)
		for _, field := range fields {
			if responses[0].Status == 200 {
				require.JSONEq(t, responses[0].GetJSON(t, field), responses[1].GetJSON(t, field), "%s: %s", request, field)
			}
		}
	}
	for _, name := range []string{"a", "a/b", "q%3Fa%23b%205%251"} {
		requireSameAnswer("/metadata/"+path+name, "data.current_version", "data.cas_required", "data.max_versions", "data.delete_version_after", "data.custom_metadata")
		for version := range 15 {
			requireSameAnswer(fmt.Sprintf("/data/%s%s?version=%d", path, name, version), "data.data", "data.metadata.version", "data.metadata.deletion_time")
		}
	}
}
