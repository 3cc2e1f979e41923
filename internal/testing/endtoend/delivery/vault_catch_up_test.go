package delivery

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// listVersionValues returns the value of each retained version of key, or "removed".
func (f *fixture) listVersionValues(t *testing.T, key string) (values []string) {
	t.Helper()
	for _, version := range f.getMetadata(t, key).Versions {
		if version.IsDeleted || version.IsDestroyed {
			values = append(values, "removed")
			continue
		}
		secret, err := f.session.GetVersion(endtoend.NewContext(t), key, version.Version)
		require.NoError(t, err)
		values = append(values, string(secret.Value))
	}
	return values
}

func (f *fixture) testReimportAfterGrant(t *testing.T) {
	const prefix, key = "org1/default/granted-import/", "org1/default/granted-import/key"
	const first, second, third = `{"value":"1"}`, `{"value":"2"}`, `{"value":"3"}`
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", "", first)
	importVault(0)
	vault.storeKey("key", "", first, second)
	importVault(0)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org1/billing")
	require.Contains(t, importVault(0), "1 unchanged")

	vault.storeKey("key", "", first, second, third)
	importVault(0)
	require.Equal(t, []string{"1", "2", "3"}, f.listVersionValues(t, key))
	vault.storeKey("key", "", first, "destroyed", third)
	importVault(0)
	require.Equal(t, []string{"1", "removed", "3"}, f.listVersionValues(t, key))

	// A rollback is a change of this key, which no import may replace.
	f.requireStatus(t, 0, "kv", "rollback", key, "--version", fmt.Sprint(f.getMetadata(t, key).Versions[0].Version))
	require.Contains(t, importVault(1), "1 skipped")
}

func (f *fixture) testReimportAlwaysLeavesAValue(t *testing.T) {
	const old, last = `{"value":"old"}`, `{"value":"last"}`
	large := `{"value":"` + strings.Repeat("x", client.MaxValueBytes-100) + `"}`
	for name, versions := range map[string][]string{
		"pruned":    append(slices.Repeat([]string{"pruned"}, 600), last),
		"destroyed": slices.Concat([]string{old}, slices.Repeat([]string{"destroyed"}, 300), []string{last}),
		"large":     {old, large, "deleted", large, last},
		"replaced":  {"destroyed", last},
	} {
		prefix := "org1/default/always-" + name + "/"
		vault, importVault := f.startVault(t, prefix)
		vault.storeKey("key", "", old)
		importVault(0)

		// Vault fails at the last version, when all transactions before its own are saved.
		vault.storeKey("key", `"max_versions":1000,`, versions...)
		vault.responses.Store(fmt.Sprintf("data/key?version=%d", len(versions)), http.StatusNotFound)
		importVault(1)
		_, err := f.session.Get(endtoend.NewContext(t), prefix+"key")
		assert.NoError(t, err, name)

		vault.storeKey("key", `"max_versions":1000,`, versions...)
		importVault(0)
		var expected []string
		for _, version := range versions {
			if version == "pruned" {
				continue
			}
			value, hasValue := strings.CutPrefix(strings.TrimSuffix(version, `"}`), `{"value":"`)
			if !hasValue {
				value = "removed"
			}
			expected = append(expected, value)
		}
		require.True(t, slices.Equal(expected, f.listVersionValues(t, prefix+"key")), name)
		require.EqualValues(t, len(versions), f.getMetadata(t, prefix+"key").CurrentVersion, name)
	}
}

func (f *fixture) testImportDestroysItsInterimValue(t *testing.T) {
	const prefix, placeholderCount = "org1/default/interim/", 300
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", `"max_versions":1000,`, slices.Concat([]string{`{"value":"first"}`},
		slices.Repeat([]string{"deleted"}, placeholderCount), []string{`{"value":"last"}`})...)
	require.Contains(t, importVault(0), fmt.Sprintf("marked as destroyed: %d", placeholderCount))
	expected := slices.Concat([]string{"first"}, slices.Repeat([]string{"removed"}, placeholderCount), []string{"last"})
	require.Equal(t, expected, f.listVersionValues(t, prefix+"key"))
}

func (f *fixture) testReimportAfterEarlierReleasesGrant(t *testing.T) {
	const first, second = `{"value":"1"}`, `{"value":"2"}`
	for name, example := range map[string]struct {
		value            string
		hasGrant, isCopy bool
	}{"copied": {"1", true, true}, "repeated": {"1", false, false}, "overwritten": {"0", true, false}} {
		prefix := "org1/default/" + name + "-import/"
		key := prefix + "key"
		vault, importVault := f.startVault(t, prefix)
		vault.storeKey("key", "", first)
		importVault(0)
		// The grant omits a deleted version. So this leaves what a first grant of v0.4.0 does: no import ID in version 2.
		importID := f.getMetadata(t, key).Versions[0].ImportID
		_, err := f.session.Delete(endtoend.NewContext(t), key)
		require.NoError(t, err)
		if example.hasGrant {
			f.requireStatus(t, 0, "namespace", "grant", prefix, "org1/billing")
		}
		_, err = f.session.Commit(endtoend.NewContext(t),
			client.NewPut(key, []byte(example.value)), client.NewUndelete(key, 1).WithImportID(importID))
		require.NoError(t, err)

		vault.storeKey("key", "", first, second)
		if !example.isCopy {
			require.Contains(t, importVault(1), "1 skipped", name)
			continue
		}
		importVault(0)
		require.Equal(t, []string{"1", "2"}, f.listVersionValues(t, key))
		vault.storeKey("key", "", "destroyed", second)
		importVault(0)
		require.Equal(t, []string{"removed", "2"}, f.listVersionValues(t, key))
		require.Contains(t, importVault(0), "1 unchanged")
	}
}

func (f *fixture) testImportVerifiesVaultCertificate(t *testing.T) {
	const prefix = "org1/default/import-tls/"
	vault, _ := f.startVault(t, prefix)
	vault.storeKey("key", "", `{"value":"1"}`)
	server := httptest.NewTLSServer(vault)
	t.Cleanup(server.Close)
	arguments := []string{
		"kv", "import-vault", prefix, "--mount", "secret", "--address", server.URL, "--token-file", writeFile(t, "token"),
	}
	require.Contains(t, f.requireStatus(t, 1, arguments...), "unknown authority")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	f.requireStatus(t, 0, append(arguments, "--ca-cert", writeFile(t, string(certificate)))...)
	f.requireValues(t, prefix, map[string]string{"key": "1"})
}
