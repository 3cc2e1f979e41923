package delivery

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (f *fixture) getSecret(t *testing.T, key string) client.Secret {
	t.Helper()
	secret, err := f.session.Get(endtoend.NewContext(t), key)
	require.NoError(t, err)
	return secret
}

func (f *fixture) getMetadata(t *testing.T, key string) client.KeyMetadata {
	t.Helper()
	metadata, err := f.session.GetMetadata(endtoend.NewContext(t), key)
	require.NoError(t, err)
	return metadata
}

func buildLifetimeUpdate(key string, lifetime time.Duration) client.Operation {
	return client.NewUpdateMetadata(key, client.MetadataUpdate{DeleteVersionAfter: &lifetime})
}

// testUndoKeepsExpiry combines each kind of expiry with each mistake and each later setting.
func (f *fixture) testUndoKeepsExpiry(t *testing.T) {
	const prefix = "org1/default/undo-expiry/"
	var keys []string
	var setup, mistakes []client.Operation
	for _, command := range []string{"rollback/", "restore/"} {
		for _, kind := range []string{"none", "default", "explicit"} {
			for _, laterLifetime := range []time.Duration{0, 5 * time.Hour} {
				base := prefix + command + kind + "/" + laterLifetime.String() + "/"
				for key, mistake := range map[string][]client.Operation{
					base + "put":      {client.NewPut(base+"put", []byte("wrong"))},
					base + "same":     {client.NewPut(base+"same", []byte("value"))},
					base + "delete":   {client.NewDelete(base + "delete")},
					base + "replaced": {client.NewDelete(base + "replaced"), client.NewPut(base+"replaced", nil)},
				} {
					put := client.NewPut(key, []byte("value"))
					switch kind {
					case "default":
						setup = append(setup, buildLifetimeUpdate(key, time.Hour))
					case "explicit":
						put = put.WithExpiry(time.Now().Add(2 * time.Hour))
					}
					keys, setup = append(keys, key), append(setup, put)
					mistakes = append(append(mistakes, buildLifetimeUpdate(key, laterLifetime)), mistake...)
				}
			}
		}
	}
	f.commitOperations(t, setup...)
	readValues := func() map[string][]any {
		results, err := f.session.GetMany(endtoend.NewContext(t), keys...)
		require.NoError(t, err)
		values := map[string][]any{}
		for _, result := range results {
			values[result.Key] = []any{string(result.Value), result.DeletionTime.String(), result.ExplicitExpiry.String()}
		}
		return values
	}
	expected, backupPath := readValues(), filepath.Join(t.TempDir(), "backup")
	targetTime := f.getSecret(t, keys[0]).CreatedAt.Format(time.RFC3339Nano)
	f.createBackup(t, backupPath)
	f.commitOperations(t, mistakes...)

	for _, arguments := range [][]string{
		{"kv", "rollback", prefix + "rollback/", "--at", targetTime},
		{"kv", "restore", prefix + "restore/", "--from-backup", backupPath},
	} {
		f.requireStatus(t, 0, arguments...)
		require.Contains(t, f.requireStatus(t, 0, arguments...), "0 created, 0 updated, 24 unchanged")
	}
	require.Equal(t, expected, readValues())
}

func (f *fixture) testRestoreOfRecreatedKeyKeepsMetadata(t *testing.T) {
	const prefix = "org1/default/recreated-metadata/"
	names := []string{"placeholder", "same", "configured", "unpurged"}
	for _, name := range names {
		f.commitOperations(t, client.NewPut(prefix+name, []byte("value")),
			client.NewUpdateMetadata(prefix+name, client.MetadataUpdate{
				MaxVersions: new(uint32(100)), CASRequired: new(true), DeleteVersionAfter: new(time.Hour),
				SetCustomMetadata: map[string]string{"owner": "ann", "team": "pay"},
			}))
	}
	backupPath := filepath.Join(t.TempDir(), "backup")
	f.createBackup(t, backupPath)
	f.commitOperations(t,
		client.NewPurge(prefix+"placeholder"), client.NewPut(prefix+"placeholder", []byte("placeholder")),
		client.NewPurge(prefix+"same"), client.NewPut(prefix+"same", []byte("value")),
		client.NewPurge(prefix+"configured"), client.NewUpdateMetadata(prefix+"configured", client.MetadataUpdate{
			MaxVersions: new(uint32(5)), SetCustomMetadata: map[string]string{"owner": "bob"},
		}),
		client.NewUpdateMetadata(prefix+"unpurged", client.MetadataUpdate{
			CASRequired: new(false), ClearCustomMetadata: true,
		}))

	for _, summary := range []string{"1 created, 2 updated, 1 unchanged", "0 created, 0 updated, 4 unchanged"} {
		output := f.requireStatus(t, 0, "kv", "restore", prefix, "--from-backup", backupPath)
		require.Contains(t, output, summary)
		require.Regexp(t, prefix+`configured: .* max_versions, custom metadata "owner"\n`, output)
	}
	actual := map[string][]any{}
	for _, name := range names {
		endtoend.RequireValue(t, f.session, prefix+name, []byte("value"))
		metadata := f.getMetadata(t, prefix+name)
		actual[name] = []any{metadata.MaxVersions, metadata.CASRequired, metadata.DeleteVersionAfter, metadata.CustomMetadata}
	}
	restored := []any{uint32(100), true, time.Hour, map[string]string{"owner": "ann", "team": "pay"}}
	require.Equal(t, map[string][]any{
		"placeholder": restored, "same": restored,
		"configured": {uint32(5), true, time.Hour, map[string]string{"owner": "bob", "team": "pay"}},
		"unpurged":   {uint32(100), false, time.Hour, map[string]string(nil)},
	}, actual)

	f.commitOperations(t, client.NewUpdateMetadata(prefix+"same", client.MetadataUpdate{
		DeleteVersionAfter: new(time.Duration(0)), RemoveCustomMetadata: []string{"team"},
	}))
	for _, summary := range []string{"0 updated, 4 unchanged", "1 updated, 3 unchanged"} {
		output := f.requireStatus(t, 0, "kv", "restore", prefix, "--from-backup", backupPath)
		require.Contains(t, output, summary)
		require.Regexp(t, prefix+`same: .* delete_version_after, custom metadata "team"\n`, output)
		metadata := f.getMetadata(t, prefix+"same")
		require.Zero(t, metadata.DeleteVersionAfter)
		require.Equal(t, map[string]string{"owner": "ann"}, metadata.CustomMetadata)
		f.commitOperations(t, client.NewPut(prefix+"same", []byte("other")).WithExpectedVersion(metadata.CurrentVersion))
	}
}

func (f *fixture) testRollbackToPrintedTime(t *testing.T) {
	const key = "org1/default/printed-time"
	for _, value := range []string{"obsolete", "correct", "mistake"} {
		f.putValue(t, key, value)
	}
	row := regexp.MustCompile(`(?m)^2 +(\S+)`).FindStringSubmatch(f.requireStatus(t, 0, "kv", "metadata", "get", key))
	require.NotNil(t, row)
	f.requireStatus(t, 0, "kv", "rollback", key, "--at", row[1])
	endtoend.RequireValue(t, f.session, key, []byte("correct"))
}
