package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// openNeighbor returns a session of a workload that shares the cached data keys of host.
func (c *testCluster) openNeighbor(host *client.Session, member int, name string) *client.Session {
	credential := convertKey(c.Companies[member].Issue(pki.RoleWorkload, name, time.Now()))
	settings := client.SessionConfig{Credential: credential, IssuerAddress: c.getIssuerAddress(member)}
	session, err := host.GetClient().NewSession(settings)
	require.NoError(c.t, err)
	return session
}

func TestCachedDataKeyDecryptsNothingOutsideCallersGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, key := c.openOperator(0), testScope+"a"
	inner, outer := c.openNeighbor(owner, 0, "inner"), c.openNeighbor(owner, 0, "outer")
	c.putNames(owner, key, testKey)
	c.requireWritten(owner.Delete(c.ctx, key))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(inner, client.PermissionReadWrite)))
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(outer, client.PermissionRead)))

	// An earlier access to the namespace covers no value that is undeleted after its end.
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(inner, client.PermissionRead)))
	c.requireWritten(owner.Commit(c.ctx, client.NewUpdateMetadata(testKey, client.MetadataUpdate{CASRequired: new(true)})))
	c.requireNames(inner, testKey)
	c.requireWritten(owner.RevokeGrant(c.ctx, scopeNamespace, inner.GetID()))

	require.ErrorIs(t, inner.CheckVersionAccess(c.ctx, key, 1), client.ErrDenied)
	require.NoError(t, outer.CheckVersionAccess(c.ctx, key, 1))
	c.requireWritten(inner.Undelete(c.ctx, key))
	c.requireNames(outer, key)
	_, err := inner.Get(c.ctx, key)
	require.ErrorIs(t, err, client.ErrDenied)
	_, err = inner.GetVersion(c.ctx, key, 1)
	require.ErrorIs(t, err, client.ErrDenied)
	results, err := inner.GetMany(c.ctx, key)
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, client.ErrDenied)
	snapshot, err := inner.ReadSnapshot(c.ctx, testScope, client.SnapshotOptions{})
	require.ErrorIs(t, err, client.ErrDataKey)
	require.Equal(t, []string{key}, snapshot.UnreadableKeys)
}

func TestMultiGetAuthorizesEachScopeOnce(t *testing.T) {
	t.Parallel()
	const keyCount = 12
	c := startCluster(t)
	owner, keys := c.openOperator(0), make([]string, 0, keyCount+1)
	inner, outer := c.openNeighbor(owner, 0, "inner"), c.openNeighbor(owner, 0, "outer")
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(testScope, index))
	}
	c.putNames(owner, keys...)
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(outer, client.PermissionRead)))
	for _, key := range keys {
		c.requireWritten(owner.Delete(c.ctx, key))
	}
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(inner, client.PermissionReadWrite)))
	for _, key := range keys { // Each key gets a higher change sequence than the previous one.
		c.requireWritten(inner.Undelete(c.ctx, key))
	}
	coveredKey := testScope + "covered" // It is under the prefix's data key, which both sessions may use.
	c.putNames(owner, coveredKey)
	update := client.MetadataUpdate{CASRequired: new(true)}
	c.requireWritten(owner.Commit(c.ctx, client.NewUpdateMetadata(coveredKey, update)))
	keys = append(keys, coveredKey)

	for _, reader := range []*client.Session{outer, inner} {
		initialReadCount := reader.GetClient().GetStatistics().ReadCount
		results, err := reader.GetMany(c.ctx, keys...)
		require.NoError(t, err)
		readCount := reader.GetClient().GetStatistics().ReadCount - initialReadCount
		require.EqualValues(t, 3, readCount, "expected one multi-get and two scope checks: reader=%s", reader.GetID())
		for _, result := range results {
			if reader == inner && result.Key != coveredKey {
				require.ErrorIs(t, result.Err, client.ErrDenied)
				require.Empty(t, result.Value)
			} else {
				require.NoError(t, result.Err)
				require.Equal(t, result.Key, string(result.Value))
			}
		}
	}
}

// grantWithoutWraps is a grant that was interrupted after its first write.
func (c *testCluster) grantWithoutWraps(scope, grantee string) {
	grant := &wire.SetGrant{Namespace: scope, Grant: &wire.Grant{Principal: grantee, CanRead: true}}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}})
}

func TestTimeoutOfOneMissingWrapEndsNoWaitForAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, reader, otherKey := c.openOperator(0), c.openWorkload(1), "org1/other/a"
	c.requireWritten(owner.CreateNamespace(c.ctx, "org1/other"))
	c.putNames(owner, testKey, otherKey)
	c.grantWithoutWraps(scopeNamespace, reader.GetID())
	c.grantWithoutWraps("org1/other", reader.GetID())
	_, err := reader.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDataKey)

	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err = reader.Get(ctx, otherKey)
	require.Error(t, ctx.Err(), "the read has not waited: %v", err)
	require.False(t, client.IsUndecryptable(err), "the wrap may still arrive: %v", err)
}
