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

// startClusterNearVersionLimit returns a cluster under protocol version 1, in which testKey has room for one version.
func startClusterNearVersionLimit(t *testing.T) (c *testCluster, owner *client.Session, put client.Operation) {
	c, put = startCluster(t), client.NewPut(testKey, nil).WithoutPruning()
	c.SetRules(rules.Base)
	owner = c.openOperator(0)
	for range 3 {
		c.requireWritten(owner.Commit(c.ctx, slices.Repeat([]client.Operation{put}, (wire.MaxVersionCount-1)/3)...))
	}
	return c, owner, put
}

func TestPutWithoutPruningCountsConcurrentPutsBeforeSwitch(t *testing.T) {
	t.Parallel()
	c, owner, put := startClusterNearVersionLimit(t)
	_, err := owner.Commit(c.ctx, put, put)
	require.ErrorIs(t, err, client.ErrInvalid)

	info, err := owner.GetNamespace(c.ctx, scopeNamespace)
	require.NoError(t, err)
	other := &wire.Put{Key: testKey, Ciphertext: []byte{1}, DataKeyVersion: info.DataKeyVersion, KeepsVersions: true}
	c.runBeforeReply(func(query *wire.Query) bool { return query.GetDataKeyStatus() != nil }, func() {
		c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_Put{Put: other}})
	})
	_, err = owner.Commit(c.ctx, put)
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = owner.GetVersion(c.ctx, testKey, 1)
	require.NoError(t, err)
}

func TestWriterThatCannotCountVersionsPrunesNoneBeforeSwitch(t *testing.T) {
	t.Parallel()
	c, owner, put := startClusterNearVersionLimit(t)
	writer := c.openWorkload(0)
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(writer, client.PermissionPut)))
	c.requireWritten(writer.Commit(c.ctx, put))
	c.requireWritten(owner.Grant(c.ctx, scopeNamespace, grantTo(writer, client.PermissionWrite)))
	_, err := writer.Commit(c.ctx, put)
	require.ErrorIs(t, err, client.ErrRejected)
	_, err = owner.GetVersion(c.ctx, testKey, 1)
	require.NoError(t, err)
}

func TestKeyAtVersionLimitLeavesOtherUndeletedKeysReadable(t *testing.T) {
	t.Parallel()
	for _, revision := range []rules.Revision{rules.Base, rules.Current} {
		c := startCluster(t)
		c.SetRules(revision)
		owner, log := c.openLoggingSession(0, convertKey(c.Companies[0].Operator))
		grantee := c.openWorkload(0)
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
			require.NoError(t, err, revision)
		}
		_, err := owner.Grant(c.ctx, testScope, grantTo(grantee, client.PermissionRead))
		if revision.Has(rules.UndeleteAccess) {
			require.ErrorContains(t, err, testScope+"full")
		} else { // Nothing records that the owner undeleted it, so the grant attempts no copy.
			require.NoError(t, err)
			require.Contains(t, log.String(), "key="+testScope+"full")
		}
	}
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
