package delivery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// mockVault maps a request's decoded path and query to the data member of its response, a function that returns it, or a status.
type mockVault struct{ responses sync.Map }

func (v *mockVault) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	response, _ := v.responses.Load(strings.TrimPrefix(request.URL.Path, "/v1/secret/") + "?" + request.URL.RawQuery)
	if request.Method != http.MethodGet || request.Header.Get("X-Vault-Token") != "token" {
		response = http.StatusForbidden
	}
	switch response := response.(type) {
	case string:
		fmt.Fprintf(writer, `{"data":%s}`, response)
	case func() string:
		fmt.Fprintf(writer, `{"data":%s}`, response())
	case int:
		writer.WriteHeader(response)
	default:
		writer.WriteHeader(http.StatusNotFound)
		fmt.Fprint(writer, `{"errors":[]}`)
	}
}

// storeKey takes each version as an object, or as "pruned", "deleted" or "destroyed".
func (v *mockVault) storeKey(name, settings string, versions ...string) {
	var states []string
	for index, version := range versions {
		path := fmt.Sprintf("data/%s?version=%d", name, index+1)
		v.responses.Delete(path)
		state := `{"deletion_time":"","destroyed":false}`
		switch version {
		case "pruned":
			continue
		case "deleted":
			state = `{"deletion_time":"2020-01-01T00:00:00Z"}`
		case "destroyed":
			state = `{"destroyed":true}`
		default:
			v.responses.Store(path, `{"data":`+version+`}`)
		}
		states = append(states, fmt.Sprintf(`"%d":%s`, index+1, state))
	}
	v.responses.Store("metadata/"+name+"?", fmt.Sprintf(`{%s"current_version":%d,"versions":{%s}}`, settings, len(versions), strings.Join(states, ",")))
}

func (f *fixture) testVaultImport(t *testing.T) {
	const prefix = "org1/vault/"
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/vault")
	require.NoError(t, err)
	vault := &mockVault{}
	server := httptest.NewServer(vault)
	defer server.Close()
	tokenPath := writeFile(t, "token\n")
	importVault := func(expectedStatus int, flags ...string) string {
		t.Helper()
		return f.requireStatus(t, expectedStatus, append([]string{"kv", "import-vault", prefix, "--mount", "secret", "--address", server.URL, "--token-file", tokenPath}, flags...)...)
	}
	require.Contains(t, importVault(1), "KV version 2")
	require.Contains(t, importVault(1, "--token-file", writeFile(t, "wrong")), "Check the Vault token")

	const settings = `"cas_required":true,"max_versions":20,"delete_version_after":"1h0m0s","custom_metadata":{"owner":"pay"},`
	const numbers = `{"n":9007199254740993,"d":1.10}`
	var longHistory []string
	for version := 1; version <= 300; version++ {
		longHistory = append(longHistory, fmt.Sprintf(`{"value":"%d"}`, version))
	}
	vault.responses.Store("config?", `{"delete_version_after":"0s"}`)
	vault.responses.Store("metadata/a/?list=true", `{"keys":["q?a#b 5%1"]}`)
	vault.storeKey("a", settings, "pruned", `{"value":"two"}`, "deleted", "destroyed", numbers)
	vault.storeKey("a/q?a#b 5%1", "", `{"value":""}`)
	vault.storeKey("empty", "")
	vault.storeKey("long", `"max_versions":300,`, longHistory...)
	vault.responses.Store("metadata/?list=true", `{"keys":["a","a/","empty","long","tab\t"]}`)
	require.Contains(t, importVault(2), `"tab\t"`)
	vault.responses.Store("metadata/?list=true", `{"keys":["a","a/","empty","long"]}`)
	require.Contains(t, importVault(0, "--dry-run"), "4 created, 0 updated, 0 unchanged, 0 skipped. Versions: 303")
	require.Empty(t, f.requireStatus(t, 0, "kv", "list", prefix, "--include-deleted"))

	// Vault fails after the first of this key's two transactions.
	vault.responses.Store("data/long?version=290", http.StatusServiceUnavailable)
	require.Contains(t, importVault(1), "status 503")
	vault.storeKey("long", `"max_versions":300,`, longHistory...)
	importVault(0)
	require.Contains(t, importVault(0), "0 created, 0 updated, 4 unchanged")
	requireVersions := func(name string, expected ...string) client.KeyMetadata {
		t.Helper()
		metadata, err := f.session.GetMetadata(endtoend.NewContext(t), prefix+name)
		require.NoError(t, err)
		require.EqualValues(t, len(expected), metadata.CurrentVersion)
		for _, version := range metadata.Versions {
			secret, _ := f.session.GetVersion(endtoend.NewContext(t), prefix+name, version.Version) // The value shows a failure.
			actual := string(secret.Value)
			if version.IsDestroyed {
				actual = "destroyed"
			} else if version.IsDeleted {
				actual = "deleted"
			}
			require.Equal(t, expected[version.Version-1], actual)
		}
		return metadata
	}
	metadata := requireVersions("a", "destroyed", "two", "destroyed", "destroyed", numbers)
	require.Equal(t, []any{true, uint32(20), time.Hour, map[string]string{"owner": "pay"}, uint64(2)},
		[]any{metadata.CASRequired, metadata.MaxVersions, metadata.DeleteVersionAfter, metadata.CustomMetadata, metadata.Versions[0].Version})
	require.Zero(t, metadata.Versions[3].DeletionTime, "delete_version_after must not apply to imported versions")
	requireVersions("a/q?a#b 5%1", "")
	requireVersions("empty")
	for index := range longHistory {
		longHistory[index] = fmt.Sprint(index + 1)
	}
	require.Len(t, requireVersions("long", longHistory...).Versions, 300)

	// A proxy's 404 is no deletion, and no empty prefix.
	vault.responses.Store("data/a?version=2", http.StatusNotFound)
	require.Contains(t, importVault(1), "skip "+prefix+"a: ")
	requireVersions("a", "destroyed", "two", "destroyed", "destroyed", numbers)
	vault.responses.Store("data/a?version=2", `{"data":{"value":"two"}}`)
	vault.responses.Store("metadata/a/?list=true", http.StatusNotFound)
	require.Contains(t, importVault(1), "metadata/a/?list=true: not found")
	vault.responses.Delete("metadata/a/?list=true")

	// Later changes in Vault follow, except to a key that was written here meanwhile.
	vault.storeKey("a", settings, "pruned", "deleted", "deleted", "destroyed", numbers, `{"value":"six"}`)
	vault.storeKey("empty", "", `{"value":"from Vault"}`, `{"value":"second"}`)
	f.putValue(t, prefix+"empty", "native")
	require.Contains(t, importVault(1), "skip "+prefix+"empty: the key already has a different history")
	requireVersions("a", "destroyed", "deleted", "destroyed", "destroyed", numbers, "six")
	requireVersions("empty", "native")
}

func (f *fixture) testVaultVersion1Import(t *testing.T) {
	const prefix = "org1/default/version-1/"
	vault, importVault := f.startVault(t, prefix)
	vault.responses.Store("/v1/sys/internal/ui/mounts/secret?", `{"type":"transit"}`)
	require.Contains(t, importVault(2), `the type "transit"`)
	vault.responses.Store("/v1/sys/internal/ui/mounts/secret?", `{"type":"kv","options":null}`)
	vault.responses.Store("?list=true", `{"keys":["a/","native"]}`)
	vault.responses.Store("a/?list=true", `{"keys":["b"]}`)
	vault.responses.Store("a/b?", `{"user":"app"}`)
	vault.responses.Store("native?", `{"value":"first"}`)
	require.Contains(t, importVault(0), "2 created")
	require.Contains(t, importVault(0), "2 unchanged")

	f.putValue(t, prefix+"native", "written here")
	vault.responses.Store("a/b?", `{"value":"second"}`)
	require.Contains(t, importVault(1), "1 updated, 0 unchanged, 1 skipped")
	f.requireValues(t, prefix, map[string]string{"a/b": "second", "native": "written here"})
	f.requireStatus(t, 3, "kv", "get", prefix+"a/b", "--version", "1") // Vault no longer shows it either.
}
