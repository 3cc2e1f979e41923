package delivery

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// startVault returns a mock with one key, named "key", and a function that imports it under prefix.
func (f *fixture) startVault(t *testing.T, prefix string) (vault *mockVault, importVault func(expectedStatus int) string) {
	vault = &mockVault{}
	vault.responses.Store("config?", `{"delete_version_after":"0s"}`)
	vault.responses.Store("metadata/?list=true", `{"keys":["key"]}`)
	server, tokenPath := httptest.NewServer(vault), writeFile(t, "token")
	t.Cleanup(server.Close)
	return vault, func(expectedStatus int) string {
		t.Helper()
		return f.requireStatus(t, expectedStatus, "kv", "import-vault", prefix, "--mount", "secret", "--address", server.URL, "--token-file", tokenPath)
	}
}

func (f *fixture) testReimportKeepsOtherVersions(t *testing.T) {
	const first = `{"value":"first"}`
	for name, example := range map[string]struct {
		change        []client.Operation
		settings      string
		vaultVersions []string
		expected      string
	}{
		"destroyed": {[]client.Operation{client.NewPut("org1/default/destroyed/key", []byte("native"))}, "", []string{first, "destroyed"}, "native"},
		"deleted":   {[]client.Operation{client.NewPut("org1/default/deleted/key", []byte("native"))}, "", []string{first, "deleted"}, "native"},
		"pruned":    {[]client.Operation{client.NewPut("org1/default/pruned/key", []byte("native"))}, "", []string{first, "pruned", first}, "native"},
		"superseded": {
			[]client.Operation{client.NewPut("org1/default/superseded/key", []byte("native")), client.NewPut("org1/default/superseded/key", []byte("first"))},
			"", []string{"pruned", "pruned", first, `{"value":"fourth"}`}, "first",
		},
		"undeleted":  {[]client.Operation{client.NewDelete("org1/default/undeleted/key"), client.NewUndelete("org1/default/undeleted/key")}, "", []string{"deleted"}, "first"},
		"configured": {[]client.Operation{client.NewUpdateMetadata("org1/default/configured/key", client.MetadataUpdate{CASRequired: new(true)})}, "", []string{first}, "first"},
		"recreated":  {nil, `"created_time":"2024-01-01T00:00:00Z",`, []string{"destroyed"}, "first"},
	} {
		vault, importVault := f.startVault(t, "org1/default/"+name)
		vault.storeKey("key", "", first)
		importVault(0)
		if example.change != nil {
			_, err := f.session.Commit(endtoend.NewContext(t), example.change...)
			require.NoError(t, err)
		}
		vault.storeKey("key", example.settings, example.vaultVersions...)
		require.Contains(t, importVault(1), "1 skipped", name)
		endtoend.RequireValue(t, f.session, "org1/default/"+name+"/key", []byte(example.expected))
	}
}

func (f *fixture) testImportedExpiry(t *testing.T) {
	const prefix, value = "org1/default/expiring/", `{"value":"first"}`
	vault, importVault := f.startVault(t, prefix)
	importExpiry := func(expiryTime time.Time) {
		t.Helper()
		text := ""
		if !expiryTime.IsZero() {
			text = expiryTime.Format(time.RFC3339Nano)
		}
		vault.storeKey("key", "", value)
		vault.responses.Store("metadata/key?", `{"delete_version_after":"1h","current_version":1,"versions":{"1":{"deletion_time":"`+text+`"}}}`)
		importVault(0)
		secret, err := f.session.Get(endtoend.NewContext(t), prefix+"key")
		require.NoError(t, err)
		require.Equal(t, expiryTime, secret.DeletionTime)
		require.Zero(t, secret.ExplicitExpiry, "a patch or a rollback would inherit it")
		require.Contains(t, importVault(0), "1 unchanged")
	}
	expiryTime := time.Now().Add(time.Hour).UTC()
	importExpiry(expiryTime)
	importExpiry(expiryTime.Add(time.Hour))
	importExpiry(time.Time{})
	vault.storeKey("key", "", "deleted")
	importVault(0)
	f.requireStatus(t, 3, "kv", "get", prefix+"key")
	importExpiry(expiryTime)

	// The previous release imported the time as an explicit expiry.
	_, err := f.session.Commit(endtoend.NewContext(t), client.NewPurge(prefix+"key"), client.NewPut(prefix+"key", []byte("first")).WithExpiry(expiryTime),
		client.NewUpdateMetadata(prefix+"key", client.MetadataUpdate{DeleteVersionAfter: new(time.Hour)}))
	require.NoError(t, err)
	importExpiry(expiryTime)
}

// testReimportKeepsAConcurrentDelete deletes version 1 after the import has compared it, and before its transaction.
func (f *fixture) testReimportKeepsAConcurrentDelete(t *testing.T) {
	const prefix = "org1/default/raced/"
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", "", `{"value":"one"}`, `{"value":"two"}`)
	importVault(0)
	vault.responses.Store("metadata/key?", `{"current_version":2,"versions":{"1":{"deletion_time":"`+time.Now().Add(time.Hour).UTC().Format(time.RFC3339)+`"},"2":{}}}`)
	vault.responses.Store("data/key?version=2", sync.OnceValue(func() string {
		_, err := f.session.Delete(endtoend.NewContext(t), prefix+"key", 1)
		assert.NoError(t, err)
		return `{"data":{"value":"two"}}`
	}))
	require.Contains(t, importVault(1), "1 skipped")
	f.requireStatus(t, 3, "kv", "get", prefix+"key", "--version", "1")
}

func (f *fixture) testVaultImportAtLimits(t *testing.T) {
	const prefix = "org1/default/limits/"
	vault, importVault := f.startVault(t, prefix)
	var entries []string
	for index := range 64 {
		entries = append(entries, fmt.Sprintf(`"%0128d":"%0512d"`, index, index))
	}
	const markupLength = 280_000
	versions := append(slices.Repeat([]string{`{"value":"x"}`}, 999), `{"page":"`+strings.Repeat(`\u003c`, markupLength)+`"}`)
	vault.storeKey("key", `"max_versions":1000,"custom_metadata":{`+strings.Join(entries, ",")+`},`, versions...)
	require.Contains(t, importVault(0), "Versions: 1000")
	endtoend.RequireValue(t, f.session, prefix+"key", []byte(`{"page":"`+strings.Repeat("<", markupLength)+`"}`))
}
