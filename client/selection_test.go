package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestSelectionSeesOnePointWhileKeysAreRenamed(t *testing.T) {
	for name, expiresPoint := range map[string]bool{"within the point's lifetime": false, "beyond the point's lifetime": true} {
		t.Run(name, func(t *testing.T) {
			const currentKey = "org1/default/current"
			c := startCluster(t)
			reader, writer := c.openOperator(0), c.openOperator(0)
			var renameCount atomic.Int64
			renameKey := func() {
				number := renameCount.Add(1)
				key := fmt.Sprint("org1/default/keys/", number)
				_, err := writer.Commit(c.ctx, client.NewPut(currentKey, []byte(key)), client.NewPut(key, nil),
					client.NewPurge(fmt.Sprint("org1/default/keys/", number-1)))
				assert.NoError(t, err)
				if expiresPoint && number == 2 {
					assert.NoError(t, c.ExecuteBlock(3*time.Second))
				}
			}
			renameKey()
			c.runBetweenReads(func(query *wire.Query) bool { return query.GetList() != nil }, renameKey)

			results, err := reader.GetSelection(c.ctx, client.Selection{Keys: []string{currentKey}, Prefixes: []string{"org1/default/keys"}})
			require.NoError(t, err)
			require.Len(t, results, 2)
			require.NoError(t, results[1].Err)
			require.Equal(t, string(results[0].Value), results[1].Key)
			require.Less(t, int64(results[0].Version), renameCount.Load(), "no write followed the point")
			require.Equal(t, expiresPoint, results[0].Version > 1, "version=%d", results[0].Version)
		})
	}
}

func TestSelectionMergesEntriesAndBoundsKeys(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	selection := client.Selection{Prefixes: []string{"org1/default", "org1/default/"}}
	results, err := session.GetSelection(c.ctx, selection)
	require.NoError(t, err)
	require.Empty(t, results)

	selection.Keys = c.putKeys(session, client.MaxGetManyKeys)[:1]
	results, err = session.GetSelection(c.ctx, selection)
	require.NoError(t, err)
	require.Len(t, results, client.MaxGetManyKeys)

	selection.Keys = []string{"org1/default/absent"}
	_, err = session.GetSelection(c.ctx, selection)
	require.ErrorIs(t, err, client.ErrInvalid)
	results, err = session.GetSelection(c.ctx, client.Selection{Keys: selection.Keys})
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, client.ErrNotFound)

	_, err = session.GetSelection(c.ctx, client.Selection{Prefixes: []string{"org1/default", "org2/default"}})
	require.ErrorIs(t, err, client.ErrDenied)
}
