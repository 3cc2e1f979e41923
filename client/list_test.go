package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (c *testCluster) putKeys(session *client.Session, keyCount int) (keys []string) {
	var operations []client.Operation
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("org1/default/%03d", index))
		operations = append(operations, client.NewPut(keys[index], nil))
	}
	c.requireWritten(session.Commit(c.ctx, operations...))
	return keys
}

func TestListShowsEachUnchangedKeyOnceWhileOthersWrite(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	keys := c.putKeys(session, 40)
	var names []string
	for name, err := range session.List(c.ctx, "org1/default", client.ListOptions{IsRecursive: true, Limit: 3}) {
		require.NoError(t, err)
		if names = append(names, name); slices.Contains(keys, name) {
			// The key at which a page ended disappears, and others appear on both sides of it.
			c.requireWritten(session.Commit(c.ctx, client.NewPurge(name), client.NewPut(name+"-new", nil), client.NewPut("org1/default/-"+name, nil)))
		}
	}
	require.True(t, slices.IsSorted(names))
	require.Equal(t, keys, slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(keys, name) }))
}

func TestLiarsCanNeitherAddNorHideNames(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	keys := c.putKeys(session, 3)
	for _, forged := range [][]string{keys[1:], append(slices.Clone(keys), "org1/default/forged")} {
		forge := replicatest.EditResults(func(_ *wire.Read, result *wire.QueryResult) bool {
			result.Code, result.List = wire.Code_CODE_OK, &wire.ListPage{Names: forged}
			return true
		})
		c.SetScript(forge, 0, 1)
		for range 7 {
			page, err := c.openOperator(0).ListPage(c.ctx, "org1/default", client.ListOptions{})
			require.NoError(t, err)
			require.Equal(t, keys, page.Names)
		}
		c.SetScript(forge, 2, 3)
		var errs []error
		for _, err := range session.List(c.ctx, "org1/default", client.ListOptions{PageTimeout: expiryTimeout}) {
			errs = append(errs, err)
		}
		require.Len(t, errs, 1)
		require.ErrorIs(t, errs[0], client.ErrNoQuorum)
		c.SetScript(nil, 2, 3)
	}
}

func TestInvalidNameIsRefusedByEveryMethod(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	getError := func(_ any, err error) error { return err }
	for _, name := range []string{"a\tb", "a\nb", "a\x00b", "a//b", "a/../b", "a\xffb", "a/"} {
		key := "org1/default/" + name
		for index, err := range []error{
			getError(session.Get(c.ctx, key)), getError(session.GetMany(c.ctx, testKey, key)), getError(session.GetMetadata(c.ctx, key)),
			getError(session.Put(c.ctx, key, nil)), getError(session.Delete(c.ctx, key)), getError(session.Undelete(c.ctx, key)),
			getError(session.Destroy(c.ctx, key)), getError(session.Purge(c.ctx, key)), getError(session.Rollback(c.ctx, key, 1)),
			getError(session.UpdateMetadata(c.ctx, key, client.MetadataUpdate{})), getError(session.Commit(c.ctx, client.NewValueCondition(key, true))),
			getError(session.ListPage(c.ctx, key+"/", client.ListOptions{})), getError(session.Watch(c.ctx, key+"/", client.WatchOptions{})),
		} {
			require.ErrorIs(t, err, client.ErrInvalid, "name=%q method=%d", name, index)
		}
	}
	require.ErrorIs(t, getError(session.Commit(c.ctx, client.NewDelete(testKey).WithExpiry(time.Now()))), client.ErrInvalid)
	require.Zero(t, session.GetClient().GetStatistics())
}

func TestGetManyReportsEachKeyAndBoundsItsResult(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	c.requireWritten(session.Put(c.ctx, testKey, make([]byte, client.MaxValueBytes)))
	results, err := session.GetMany(c.ctx, "org1/default/absent", testKey, "org2/default/key")
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, client.ErrNotFound)
	require.NoError(t, results[1].Err)
	require.Len(t, results[1].Value, client.MaxValueBytes)
	require.ErrorIs(t, results[2].Err, client.ErrDenied)
	_, err = session.GetMany(c.ctx, slices.Repeat([]string{testKey}, 5)...)
	require.ErrorIs(t, err, client.ErrResultTooLarge)
}
