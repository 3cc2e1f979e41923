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

func TestFirstGrantPrunesNoVersionAtLimitBeforeSwitch(t *testing.T) {
	const key, batchSize = testScope + "full", 250
	c, put := startCluster(t), client.NewPut(key, nil).WithoutPruning()
	c.SetRules(rules.Base)
	owner, grantee := c.openOperator(0), c.openWorkload(0)
	for range wire.MaxVersionCount / batchSize {
		c.requireWritten(owner.Commit(c.ctx, slices.Repeat([]client.Operation{put}, batchSize)...))
	}
	_, err := owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead))
	require.ErrorContains(t, err, key)
	_, err = owner.GetVersion(c.ctx, key, 1)
	require.NoError(t, err)

	c.requireWritten(owner.Put(c.ctx, key, nil))
	c.requireWritten(owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead)))
}

func TestDefaultExpiryOfDeletedVersionIsEstimatedBeforeSwitch(t *testing.T) {
	const key = testScope + "token"
	c := startCluster(t)
	c.SetRules(rules.Base)
	owner := c.openOperator(0)
	c.requireWritten(owner.Commit(c.ctx, client.NewPut(key, nil),
		client.NewUpdateMetadata(key, client.MetadataUpdate{DeleteVersionAfter: new(time.Hour)}),
		client.NewPut(key, nil), client.NewDelete(key, 1, 2)))
	metadata, err := owner.GetMetadata(c.ctx, key)
	require.NoError(t, err)
	expected := map[uint64]time.Time{2: metadata.Versions[1].CreatedAt.Add(time.Hour)}
	require.Equal(t, expected, metadata.DeletedVersionExpiries)
}
