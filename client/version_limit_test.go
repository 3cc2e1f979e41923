package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestFirstGrantPrunesNoVersionAtLimit(t *testing.T) {
	const key, batchSize = testScope + "full", 250
	c, put := startCluster(t), client.NewPut(key, nil).WithoutPruning()
	owner, grantee := c.openOperator(0), c.openWorkload(0)
	for range wire.MaxVersionCount / batchSize {
		c.requireWritten(owner.Commit(c.ctx, slices.Repeat([]client.Operation{put}, batchSize)...))
	}
	before := c.describeNamespace(owner, scopeNamespace, "")
	_, err := owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead))
	require.ErrorContains(t, err, key)
	require.ErrorIs(t, err, client.ErrInvalid)
	require.Equal(t, before, c.describeNamespace(owner, scopeNamespace, ""))
	_, err = owner.GetVersion(c.ctx, key, 1)
	require.NoError(t, err)

	c.requireWritten(owner.Put(c.ctx, key, nil))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
}

func TestKeyAtVersionLimitLeavesOtherUndeletedKeysReadable(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(0)
	put := client.NewPut(testScope+"full", nil).WithoutPruning()
	for range 2 {
		c.requireWritten(owner.Commit(c.ctx, slices.Repeat([]client.Operation{put}, wire.MaxVersionCount/2)...))
	}
	otherKeys := []string{testScope + "a", testScope + "b", testScope + "y", testScope + "z"}
	removals, undeletes := []client.Operation{client.NewDelete(testScope + "full")}, []client.Operation{}
	for _, key := range otherKeys {
		removals = append(removals, client.NewPut(key, nil), client.NewDelete(key))
		undeletes = append(undeletes, client.NewUndelete(key))
	}
	c.requireWritten(owner.Commit(c.ctx, removals...))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
	c.requireWritten(owner.Commit(c.ctx, append(undeletes, client.NewUndelete(testScope+"full"))...))
	for _, key := range otherKeys {
		_, err := grantee.Get(c.ctx, key)
		require.NoError(t, err)
	}
	_, err := owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead))
	require.ErrorContains(t, err, testScope+"full")
}

func TestDefaultExpiryOfDeletedVersionIsEstimatedBeforeSwitch(t *testing.T) {
	const key = testScope + "token"
	c := startCluster(t)
	c.selectRules(rules.Base)
	owner := c.openOperator(0)
	c.requireWritten(owner.Commit(c.ctx, client.NewPut(key, nil),
		client.NewUpdateMetadata(key, client.MetadataUpdate{DeleteVersionAfter: new(time.Hour)}),
		client.NewPut(key, nil), client.NewDelete(key, 1, 2)))
	metadata, err := owner.GetMetadata(c.ctx, key)
	require.NoError(t, err)
	expected := map[uint64]time.Time{2: metadata.Versions[1].CreatedAt.Add(time.Hour)}
	require.Equal(t, expected, metadata.DeletedVersionExpiries)
}
