package delivery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

// mapVaultNumbers returns what session reads for each retained version of key, by the number that the agent shows.
func mapVaultNumbers(t *testing.T, session *client.Session, key string) map[uint64]string {
	t.Helper()
	metadata, err := session.GetMetadata(endtoend.NewContext(t), key)
	require.NoError(t, err)
	values := map[uint64]string{}
	for _, version := range metadata.Versions {
		number := metadata.GetVaultVersion(version.Version)
		switch {
		case version.IsDestroyed:
			values[number] = "destroyed"
		case version.IsDeleted:
			values[number] = "deleted"
		default:
			secret, err := session.GetVersion(endtoend.NewContext(t), key, version.Version)
			if values[number] = string(secret.Value); err != nil {
				require.ErrorIs(t, err, client.ErrDenied)
				values[number] = "denied"
			}
		}
	}
	return values
}

func (f *fixture) testGrantKeepsImportedNumbers(t *testing.T) {
	const settings = `"cas_required":true,"max_versions":4,"delete_version_after":"1h","custom_metadata":{"owner":"pay"},`
	grantee := f.OpenSession(1)
	for index, order := range [][]string{
		{"import", "prefix"}, {"prefix", "import"}, {"import", "key", "prefix"}, {"import", "prefix", "key", "import"},
	} {
		prefix := fmt.Sprintf("org1/default/numbers-%d/", index)
		vault, importVault := f.startVault(t, prefix)
		vault.responses.Store("metadata/?list=true", `{"keys":["gone","key"]}`)
		vault.storeKey("key", settings, "pruned", "pruned", `{"value":"3"}`, "destroyed", `{"value":"5"}`, `{"value":"6"}`)
		vault.storeKey("gone", "", `{"value":"1"}`, "destroyed")
		for _, step := range order {
			if scope, isGrant := map[string]string{"prefix": prefix, "key": prefix + "key"}[step]; isGrant {
				f.requireStatus(t, 0, "namespace", "grant", scope, "org2")
			} else {
				importVault(0)
			}
		}
		expected := map[uint64]string{3: "3", 4: "destroyed", 5: "5", 6: "6"}
		require.Equal(t, expected, mapVaultNumbers(t, grantee, prefix+"key"), order)
		require.Equal(t, map[uint64]string{1: "1", 2: "destroyed"}, mapVaultNumbers(t, grantee, prefix+"gone"), order)
		require.Contains(t, importVault(0), "2 unchanged", "the settings or the import IDs differ")

		vault.storeKey("key", settings, "pruned", "pruned", "pruned", "destroyed", "deleted",
			`{"value":"6"}`, `{"value":"7"}`)
		importVault(0)
		expected = map[uint64]string{4: "destroyed", 5: "deleted", 6: "6", 7: "7"}
		require.Equal(t, expected, mapVaultNumbers(t, grantee, prefix+"key"), order)
	}

	// A soft-deleted version keeps its value, and an expiring one its time.
	const prefix = "org1/default/numbers-deleted/"
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", "", `{"value":"1"}`, `{"value":"2"}`)
	importVault(0)
	expiryTime := time.Now().Add(time.Hour).UTC()
	vault.storeKey("key", "", "deleted", `{"value":"2"}`)
	vault.responses.Store("metadata/key?", `{"current_version":2,"versions":{`+
		`"1":{"deletion_time":"2020-01-01T00:00:00Z"},`+
		`"2":{"deletion_time":"`+expiryTime.Format(time.RFC3339Nano)+`"}}}`)
	importVault(0)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2")
	versions := f.getMetadata(t, prefix+"key").Versions
	require.Equal(t, map[uint64]string{1: "deleted", 2: "2"}, mapVaultNumbers(t, grantee, prefix+"key"))
	require.Equal(t, expiryTime, versions[1].DeletionTime)
	_, err := f.session.Undelete(endtoend.NewContext(t), prefix+"key", versions[0].Version)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{1: "1", 2: "2"}, mapVaultNumbers(t, grantee, prefix+"key"))
}

func (f *fixture) testGrantShiftsLongHistory(t *testing.T) {
	const prefix, prunedCount = "org1/default/numbers-long/", client.MaxTransactionOperations
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", "", append(slices.Repeat([]string{"pruned"}, prunedCount), `{"value":"last"}`)...)
	importVault(0)
	output := f.requireStatus(t, 0, "namespace", "grant", prefix, "org2")
	require.Contains(t, output, "cannot keep the version numbers")
	expected, actual := map[uint64]string{prunedCount + 1: "last"}, mapVaultNumbers(t, f.OpenSession(1), prefix+"key")
	knownbugtest.ExpectFailure(t, `0x201: ?"denied", 0x202: ?"last"`, func(t require.TestingT) {
		require.Equal(t, expected, actual)
	})

	require.Contains(t, importVault(1), "a grant has shifted its version numbers")
	_, err := f.session.Purge(endtoend.NewContext(t), prefix+"key")
	require.NoError(t, err)
	importVault(0)
	require.Equal(t, expected, mapVaultNumbers(t, f.OpenSession(1), prefix+"key"))
}

func (f *fixture) testGrantKeepsNativeNumbers(t *testing.T) {
	const prefix, key = "org1/default/numbers-native/", "org1/default/numbers-native/key"
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", "", `{"value":"1"}`)
	importVault(0)
	version := f.getMetadata(t, key).CurrentVersion
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2")
	_, err := f.session.GetVersion(endtoend.NewContext(t), key, version)
	knownbugtest.ExpectFailure(t, `not found`, func(t require.TestingT) { require.NoError(t, err) })
}

// testGranteeCannotForgeImport marks versions from before a grant as imported, so that the next grant would share them.
func (f *fixture) testGranteeCannotForgeImport(t *testing.T) {
	const prefix, key = "org1/default/numbers-forged/", "org1/default/numbers-forged/key"
	f.putValue(t, key, "earlier")
	f.requireStatus(t, 0, "kv", "delete", key)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2", "--permission", "read-write")
	grantee := f.OpenSession(1)
	_, err := grantee.Commit(endtoend.NewContext(t), client.NewUndelete(key), client.NewDelete(key).WithImportID(1))
	require.NoError(t, err)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org3")
	f.requireStatus(t, 0, "namespace", "grant", key, "org3")
	secret, err := grantee.GetDeletedVersion(endtoend.NewContext(t), key, f.getMetadata(t, key).CurrentVersion)
	require.ErrorIs(t, err, client.ErrDenied, string(secret.Value))
}

// testRollbackSkipsRewrittenKeys rolls back to a time between an import and a first grant, at which each key had a
// value.
func (f *fixture) testRollbackSkipsRewrittenKeys(t *testing.T) {
	const prefix = "org1/default/numbers-rollback/"
	vault, importVault := f.startVault(t, prefix)
	vault.responses.Store("metadata/?list=true", `{"keys":["key","pruned"]}`)
	vault.storeKey("key", "", `{"value":"1"}`)
	vault.storeKey("pruned", "", `{"value":"1"}`)
	importVault(0)
	result, err := f.session.UpdateMetadata(endtoend.NewContext(t), prefix+"pruned",
		client.MetadataUpdate{MaxVersions: new(uint32(1))})
	require.NoError(t, err, result)
	importTime := f.getMetadata(t, prefix+"pruned").UpdatedAt.Format(time.RFC3339Nano)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2")
	grantTime := f.getMetadata(t, prefix+"key").CreatedAt.Format(time.RFC3339Nano)
	for _, name := range []string{"key", "pruned", "new"} {
		f.putValue(t, prefix+name, "mistake")
	}

	output := f.requireStatus(t, 1, "kv", "rollback", prefix, "--at", importTime, "--delete-new")
	require.Contains(t, output, "2 skipped, 1 deleted")
	require.Contains(t, output, "saved its history again at "+grantTime)
	f.requireStatus(t, 0, "kv", "rollback", prefix+"key", "--at", grantTime)
	f.requireValues(t, prefix, map[string]string{"key": "1", "pruned": "mistake"})
}

// testRenumberingKeepsDeletedValue has an import replace a shifted history with a value that Vault no longer returns.
func (f *fixture) testRenumberingKeepsDeletedValue(t *testing.T) {
	const prefix, key = "org1/default/numbers-replaced/", "org1/default/numbers-replaced/key"
	vault, importVault := f.startVault(t, prefix)
	vault.storeKey("key", "", `{"value":"1"}`, `{"value":"2"}`)
	importVault(0)
	importID := f.getMetadata(t, key).Versions[1].ImportID
	_, err := f.session.Commit(endtoend.NewContext(t), client.NewPut(key, []byte("2")).WithImportID(importID)) // A copy.
	require.NoError(t, err)

	vault.storeKey("key", "", "deleted", `{"value":"2"}`)
	importVault(0)
	require.Equal(t, map[uint64]string{1: "deleted", 2: "2"}, mapVaultNumbers(t, f.session, key))
	require.Contains(t, importVault(0), "1 unchanged")
	_, err = f.session.Undelete(endtoend.NewContext(t), key, f.getMetadata(t, key).OldestVersion)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{1: "1", 2: "2"}, mapVaultNumbers(t, f.session, key))
}

// testGrantSharesTransactions has more small keys than one transaction holds, and one that needs its own.
func (f *fixture) testGrantSharesTransactions(t *testing.T) {
	const prefix, keyCount = "org1/default/numbers-many/", 120
	vault, importVault := f.startVault(t, prefix)
	values := map[string]string{"key-50-large": strings.Repeat("x", 16<<10)}
	for index := range keyCount {
		values[fmt.Sprint("key-", index)] = fmt.Sprint(index)
	}
	names := slices.Sorted(maps.Keys(values))
	vault.responses.Store("metadata/?list=true", `{"keys":["`+strings.Join(names, `","`)+`"]}`)
	for name, value := range values {
		vault.storeKey(name, "", `{"value":"first"}`, `{"value":"`+value+`"}`)
	}
	importVault(0)
	f.requireStatus(t, 0, "namespace", "grant", prefix, "org2")
	grantee, writes := f.OpenSession(1), map[[2]uint64]bool{}
	for name, value := range values {
		require.Equal(t, map[uint64]string{1: "first", 2: value}, mapVaultNumbers(t, grantee, prefix+name), name)
		version := f.getMetadata(t, prefix+name).Versions[0]
		writes[[2]uint64{version.Sequence, uint64(version.Index)}] = true
	}
	require.Len(t, writes, 3)
}
