package compatibility

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/hashicorp/vault/api"
	"github.com/stretchr/testify/require"
)

func (f *fixture) testGoClient(t *testing.T) {
	const path = "default/go/database"
	vault, err := api.NewClient(&api.Config{Address: f.URL, HttpClient: &http.Client{Transport: f.Transport}, MaxRetries: 2})
	require.NoError(t, err)
	vault.SetToken(f.Token)
	ctx, kv := t.Context(), vault.KVv2(mount)

	health, err := vault.Sys().HealthWithContext(ctx)
	require.NoError(t, err)
	require.False(t, health.Sealed)
	mounts, err := vault.Sys().ListMountsWithContext(ctx)
	require.NoError(t, err)
	require.Equal(t, "2", mounts["org1/"].Options["version"])
	child, err := vault.Auth().Token().CreateWithContext(ctx, &api.TokenCreateRequest{DisplayName: "terraform", TTL: "20m", ExplicitMaxTTL: "20m", Renewable: new(false)})
	require.NoError(t, err)
	require.Empty(t, child.Warnings)
	vault.SetToken(child.Auth.ClientToken)
	lookup, err := vault.Auth().Token().LookupSelfWithContext(ctx)
	require.NoError(t, err)
	lifetime, err := lookup.TokenTTL()
	require.NoError(t, err)
	require.InDelta(t, 20, lifetime.Minutes(), 2)

	_, err = kv.Get(ctx, path)
	require.ErrorIs(t, err, api.ErrSecretNotFound)
	require.NoError(t, kv.PutMetadata(ctx, path, api.KVMetadataPutInput{MaxVersions: 5, CustomMetadata: map[string]any{"team": "pay"}}))
	original := map[string]any{"id": json.Number("9007199254740993"), "rate": json.Number("1.10")}
	written, err := kv.Put(ctx, path, original, api.WithCheckAndSet(0))
	require.NoError(t, err)
	require.Equal(t, 1, written.VersionMetadata.Version)
	require.Equal(t, map[string]any{"team": "pay"}, written.CustomMetadata)
	_, err = kv.Put(ctx, path, original, api.WithCheckAndSet(0))
	require.ErrorContains(t, err, "check-and-set")
	_, err = kv.Patch(ctx, path, map[string]any{"user": "app"})
	require.NoError(t, err)
	_, err = kv.Patch(ctx, path, map[string]any{"host": "db"}, api.WithMergeMethod(api.KVMergeMethodReadWrite))
	require.NoError(t, err)
	secret, err := kv.Get(ctx, path)
	require.NoError(t, err)
	require.Equal(t, map[string]any{"id": original["id"], "rate": original["rate"], "user": "app", "host": "db"}, secret.Data)
	_, err = kv.Patch(ctx, path+"-absent", original)
	require.ErrorIs(t, err, api.ErrSecretNotFound)

	require.NoError(t, kv.Delete(ctx, path))
	secret, err = kv.Get(ctx, path)
	require.NoError(t, err)
	require.Nil(t, secret.Data)
	require.False(t, secret.VersionMetadata.DeletionTime.IsZero())
	require.NoError(t, kv.DeleteVersions(ctx, path, []int{1}))
	require.NoError(t, kv.Undelete(ctx, path, []int{1}))
	require.NoError(t, kv.Destroy(ctx, path, []int{2}))
	_, err = kv.Rollback(ctx, path, 1)
	require.NoError(t, err)
	secret, err = kv.GetVersion(ctx, path, 4)
	require.NoError(t, err)
	require.Equal(t, original, secret.Data)
	versions, err := kv.GetVersionsAsList(ctx, path)
	require.NoError(t, err)
	require.Len(t, versions, 4)
	require.True(t, versions[1].Destroyed)

	require.NoError(t, kv.PatchMetadata(ctx, path, api.KVMetadataPatchInput{DeleteVersionAfter: new(time.Hour), CustomMetadata: map[string]any{}}))
	metadata, err := kv.GetMetadata(ctx, path)
	require.NoError(t, err)
	require.Equal(t, time.Hour, metadata.DeleteVersionAfter)
	require.Equal(t, 5, metadata.MaxVersions)
	require.Empty(t, metadata.CustomMetadata)
	list, err := vault.Logical().ListWithContext(ctx, "org1/metadata/default/go")
	require.NoError(t, err)
	require.Equal(t, []any{"database"}, list.Data["keys"])
	require.NoError(t, kv.DeleteMetadata(ctx, path))
	_, err = kv.GetMetadata(ctx, path)
	require.ErrorIs(t, err, api.ErrSecretNotFound)

	require.NoError(t, vault.Auth().Token().RevokeSelfWithContext(ctx, ""))
	_, err = kv.Get(ctx, path)
	require.ErrorContains(t, err, "permission denied")
}
