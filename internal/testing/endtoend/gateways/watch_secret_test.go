package gateways

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestSecretWatcherFollowsTheCurrentValue(t *testing.T) {
	t.Parallel()
	const key = "org1/default/watched"
	cluster, ctx := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 1}), endtoend.NewContext(t)
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org2")
	writer, reader := cluster.OpenSession(0), cluster.OpenSession(1)
	_, err := reader.WatchSecret(ctx, "org1/default/")
	require.ErrorIs(t, err, client.ErrInvalid)
	watcher, err := reader.WatchSecret(ctx, key)
	require.NoError(t, err)
	requireError := func(ctx context.Context, expected error) {
		_, err := watcher.Next(ctx)
		require.ErrorIs(t, err, expected)
	}
	requireError(ctx, client.ErrNotFound)

	var lastVersion uint64
	for _, putCount := range []int{1, 1, 20} {
		for index := range putCount {
			endtoend.PutValue(t, writer, key, []byte(strconv.Itoa(int(lastVersion)+index+1)))
		}
		for expectedVersion := lastVersion + uint64(putCount); lastVersion < expectedVersion; {
			secret, err := watcher.Next(endtoend.NewContext(t))
			require.NoError(t, err)
			require.Greater(t, secret.Version, lastVersion)
			require.Equal(t, strconv.Itoa(int(secret.Version)), string(secret.Value))
			lastVersion = secret.Version
		}
	}
	endtoend.PutValue(t, writer, key+"-neighbor", nil)
	shortContext, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	requireError(shortContext, context.DeadlineExceeded)

	cluster.RequireCommand(0, "kv", "delete", key)
	requireError(endtoend.NewContext(t), client.ErrNotFound)
	cluster.RequireCommand(0, "namespace", "revoke", "org1/default", "org2")
	requireError(endtoend.NewContext(t), client.ErrDenied)
	requireError(endtoend.NewContext(t), client.ErrDenied)
}

func TestSecretWatcherWaitsForItsNamespace(t *testing.T) {
	t.Parallel()
	const key = "org1/later/watched"
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	session := cluster.OpenSession(0)
	watcher, err := session.WatchSecret(t.Context(), key)
	require.NoError(t, err)
	_, err = watcher.Next(endtoend.NewContext(t))
	require.ErrorIs(t, err, client.ErrNotFound)
	checkContext, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond) // It covers a periodic check.
	defer cancel()
	_, err = watcher.Next(checkContext)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	cluster.RequireCommand(0, "namespace", "create", "org1/later")
	endtoend.PutValue(t, session, key, []byte("value"))
	secret, err := watcher.Next(endtoend.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, "value", string(secret.Value))
}
