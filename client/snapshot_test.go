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
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runBetweenReads calls action once for each distinct query that isSelected, before the client has its answer.
func (c *testCluster) runBetweenReads(isSelected func(query *wire.Query) bool, action func()) {
	var mutex sync.Mutex
	isSeen := map[string]bool{}
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, read := range replicatest.DecodeReads(request.GetRead()) {
			if isSelected(read.Query) {
				mutex.Lock()
				if name := string(wire.Encode(read.Query)); !isSeen[name] {
					isSeen[name] = true
					action()
				}
				mutex.Unlock()
			}
		}
		return reply
	}, allMembers...)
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
					assert.NoError(t, c.ExecuteBlock(3*time.Second))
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

func TestExpectedKeysSaveARequestAndChangeNoResult(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	keys := c.putKeys(session, 6)
	c.requireWritten(session.Commit(c.ctx, client.NewDelete(keys[4]), client.NewPurge(keys[5])))
	first, err := session.ReadSnapshot(c.ctx, "org1/default/", client.SnapshotOptions{})
	require.NoError(t, err)
	c.requireWritten(session.Commit(c.ctx,
		client.NewDelete(keys[0]), client.NewPurge(keys[1]), client.NewPut(keys[2], []byte("new"))))
	// The start and the changes are two reads. A third goes with the start, and a fourth has the keys that it missed.
	readCounts := []uint64{3, 3, 4, 3, 4}
	for index, expectedKeys := range [][]string{
		nil, keys[:3], keys[2:3], keys, {keys[2], keys[2], "org1/default/absent", "org2/default/other", "org1/default//"},
	} {
		options := client.SnapshotOptions{FromSequence: first.Sequence + 1, ExpectedKeys: expectedKeys}
		readCount := session.GetClient().GetStatistics().ReadCount
		second, err := session.ReadSnapshot(c.ctx, "org1/default/", options)
		require.NoError(t, err)
		require.Equal(t, readCounts[index], session.GetClient().GetStatistics().ReadCount-readCount)
		require.Equal(t, keys[:2], second.RemovedKeys, "expected_keys=%v", expectedKeys)
		require.Equal(t, keys[2:3], slices.Collect(maps.Keys(second.Secrets)), "expected_keys=%v", expectedKeys)
		require.Equal(t, "new", string(second.Secrets[keys[2]].Value))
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
