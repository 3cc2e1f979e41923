package client_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// advanceLogTime executes an empty block.
func (c *testCluster) advanceLogTime(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	head := c.machine.GetHead()
	header := operation.BlockHeader{Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest, Time: head.Time + int64(duration)}
	_, err := c.machine.Execute(operation.NewBlock(header, nil))
	assert.NoError(c.t, err)
}

// runBetweenReads calls action once for each distinct query that isSelected, before the client has its answer.
func (c *testCluster) runBetweenReads(isSelected func(query *wire.Query) bool, action func()) {
	var mutex sync.Mutex
	isSeen := map[string]bool{}
	c.setScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if query := request.GetRead().GetQuery(); isSelected(query) {
			mutex.Lock()
			defer mutex.Unlock()
			if name := string(wire.Encode(query)); !isSeen[name] {
				isSeen[name] = true
				action()
			}
		}
		return reply
	}, 0, 1, 2, 3, 4, 5, 6)
}

func TestSnapshotSeesOnePointWhileKeysAreRenamed(t *testing.T) {
	const keyCount = client.MaxGetManyKeys + 50
	for name, slowReadCount := range map[string]int{"within the history": 0, "beyond the history": 5} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			reader, writer := c.openOperator(0), c.openOperator(0)
			keys := c.putKeys(writer, keyCount)
			// Each transaction renames a key, and stores its number in the first and the last batch.
			numbers, number := map[uint64]int{}, 0
			var mutex sync.Mutex
			renameKey := func() {
				mutex.Lock()
				defer mutex.Unlock()
				number++
				value := fmt.Append(nil, number)
				result, err := writer.Commit(c.ctx, client.NewPut(keys[0], value), client.NewPut(keys[keyCount-1], value),
					client.NewPurge(fmt.Sprint("org1/default/name-", number-1)), client.NewPut(fmt.Sprint("org1/default/name-", number), value))
				assert.NoError(t, err)
				if numbers[result.Sequence] = number; number > 1 && number <= 1+slowReadCount {
					c.advanceLogTime(3 * time.Second)
					numbers[result.Sequence+1] = number
				}
			}
			renameKey()
			c.runBetweenReads(func(query *wire.Query) bool { return query.GetList() != nil || query.GetMultiGet() != nil }, renameKey)

			snapshot, err := reader.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
			require.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			expected := numbers[snapshot.Sequence]
			require.Greater(t, number, expected, "no write followed the snapshot's point")
			require.Equal(t, slowReadCount > 0, expected > 1, "expected=%d", expected)
			require.Len(t, snapshot.Secrets, keyCount+1)
			for _, key := range []string{keys[0], keys[keyCount-1], fmt.Sprint("org1/default/name-", expected)} {
				require.Equal(t, fmt.Sprint(expected), string(snapshot.Secrets[key].Value), key)
			}
		})
	}
}

func TestSnapshotReadsLargeValuesAndLaterChanges(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	keys := c.putKeys(session, 5)
	for _, key := range keys {
		c.requireWritten(session.Put(c.ctx, key, make([]byte, client.MaxValueBytes)))
	}
	first, err := session.ReadSnapshot(c.ctx, "org1/default/", client.SnapshotOptions{})
	require.NoError(t, err)
	require.Equal(t, keys, slices.Sorted(maps.Keys(first.Secrets)))
	require.Len(t, first.Secrets[keys[4]].Value, client.MaxValueBytes)

	c.requireWritten(session.Commit(c.ctx, client.NewDelete(keys[0]), client.NewPurge(keys[1]), client.NewPut(keys[2], nil)))
	second, err := session.ReadSnapshot(c.ctx, "org1/default/", client.SnapshotOptions{FromSequence: first.Sequence + 1})
	require.NoError(t, err)
	require.Equal(t, keys[:2], second.RemovedKeys)
	require.Equal(t, keys[2:3], slices.Collect(maps.Keys(second.Secrets)))

	_, err = c.openOperator(1).ReadSnapshot(c.ctx, "org1/default/", client.SnapshotOptions{})
	require.ErrorIs(t, err, client.ErrDenied)
}
