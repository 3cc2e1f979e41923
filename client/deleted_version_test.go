package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestDeletedVersionIsReadableOnlyForWhoCouldUndeleteAndDecryptIt(t *testing.T) {
	t.Parallel()
	const key, earlierKey = testScope + "a", testScope + "earlier"
	c := startCluster(t)
	owner, editor, reader, writer := c.openOperator(0), c.openWorkload(0), c.openWorkload(1), c.openWorkload(2)
	c.requireWritten(owner.Commit(c.ctx, client.NewPut(earlierKey, nil), client.NewDelete(earlierKey)))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(editor, client.PermissionReadWrite),
		grantTo(reader, client.PermissionReadPut), grantTo(writer, client.PermissionWrite)))
	c.putNames(owner, key, key, key)
	c.requireWritten(owner.Commit(c.ctx, client.NewDelete(key, 1, 2, 3), client.NewDestroy(key, 2)))
	requireError := func(expected error, session *client.Session, key string, version uint64) {
		t.Helper()
		secret, err := session.GetDeletedVersion(c.ctx, key, version)
		require.ErrorIs(t, err, expected)
		require.Empty(t, secret.Value)
	}
	requireError(client.ErrNotFound, reader, key, 3)
	requireError(client.ErrDenied, writer, key, 3)
	for _, version := range []uint64{0, 2, 4} {
		requireError(client.ErrNotFound, editor, key, version)
	}
	requireError(client.ErrDenied, editor, earlierKey, 1)
	for _, version := range []uint64{1, 3} {
		secret, err := editor.GetDeletedVersion(c.ctx, key, version)
		require.NoError(t, err)
		require.Equal(t, key, string(secret.Value))
		_, err = editor.GetVersion(c.ctx, key, version)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
}
