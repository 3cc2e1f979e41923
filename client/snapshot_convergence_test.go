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

// readSnapshotBesideWriter puts the keys that selectKeys returns, putCount times, during each round trip, and lets
// each state leave the history before a read can reach it. It checks the values of a snapshot that succeeds.
func readSnapshotBesideWriter(t *testing.T, keyCount, putCount int, membersWithoutPins []int, selectKeys func(keys []string, number int) []string) error {
	c := startCluster(t)
	reader, writer := c.openOperator(0), c.openOperator(0)
	keys := c.putKeys(writer, keyCount)
	var mutex sync.Mutex
	values, valuesBySequence, number := map[string]string{}, map[uint64]map[string]string{}, 0
	isSeen := map[uint64]bool{}
	runWriter := func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if !replicatest.HasQuery(request, func(query *wire.Query) bool {
			return query.GetChanges() != nil || query.GetList() != nil || query.GetMultiGet() != nil
		}) {
			return reply
		}
		mutex.Lock()
		defer mutex.Unlock()
		if frameNumber := request.GetRead().GetNumber(); !isSeen[frameNumber] {
			isSeen[frameNumber] = true
			number++
			var puts []client.Operation
			for _, key := range selectKeys(keys, number) {
				puts, values[key] = append(puts, client.NewPut(key, fmt.Append(nil, number))), fmt.Sprint(number)
			}
			for range putCount {
				result, err := writer.Commit(c.ctx, puts...)
				assert.NoError(t, err)
				valuesBySequence[result.Sequence] = maps.Clone(values)
			}
			if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetChanges().GetIsStart() }) {
				assert.NoError(t, c.ExecuteBlock(2100*time.Millisecond))
				valuesBySequence[c.Machine.GetExecutedSequence()] = maps.Clone(values)
			}
		}
		return reply
	}
	c.SetScript(runWriter, allMembers...)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		return replicatest.RefusePinnedReads(request, runWriter(request, reply))
	}, membersWithoutPins...)
	snapshot, err := reader.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	if err != nil {
		return err
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, snapshot.Secrets, len(keys))
	for key, secret := range snapshot.Secrets {
		require.Equal(t, valuesBySequence[snapshot.Sequence][key], string(secret.Value), key)
		require.Equal(t, secret.Version, secret.CurrentVersion)
		require.LessOrEqual(t, secret.ChangeSequence, snapshot.Sequence)
	}
	return nil
}

func selectAllKeys(keys []string, _ int) []string { return keys }

// pruningPutCount puts per round trip prune a version, of the ten that a key retains, before it can be read.
const pruningPutCount = 4

func TestSnapshotCompletesBesideAWriterThatOutpacesItsRounds(t *testing.T) {
	require.NoError(t, readSnapshotBesideWriter(t, 3, pruningPutCount, allMembers, selectAllKeys))
}

// Each round has other keys to read, and some of those change again before they are read.
func TestSnapshotCompletesBesideAWriterOfChangingKeys(t *testing.T) {
	require.NoError(t, readSnapshotBesideWriter(t, 200, 1, allMembers, func(keys []string, number int) []string {
		return keys[number%190:][:8]
	}))
}

func TestSnapshotCompletesWithMoreContendedKeysThanAPointOutlasts(t *testing.T) {
	require.NoError(t, readSnapshotBesideWriter(t, client.MaxGetManyKeys+1, pruningPutCount, []int{0, 1}, selectAllKeys))
}

func TestSnapshotReadsEveryPageOfChanges(t *testing.T) {
	c := startCluster(t)
	session := c.openOperator(0)
	first, err := session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	require.NoError(t, err)
	var keys []string
	for range 23 {
		var puts []client.Operation
		for range 150 {
			keys = append(keys, fmt.Sprintf("org1/default/%04d", len(keys)))
			puts = append(puts, client.NewPut(keys[len(keys)-1], nil))
		}
		c.requireWritten(session.Commit(c.ctx, puts...))
	}
	second, err := session.ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{FromSequence: first.Sequence + 1})
	require.NoError(t, err)
	require.Equal(t, keys, slices.Sorted(maps.Keys(second.Secrets)))
}

func TestIncrementalSnapshotShowsExpiriesThatTheChangeLogLacks(t *testing.T) {
	const prefix = "org1/default/tls/"
	c := startCluster(t)
	session, expiryTime := c.openOperator(0), time.Now().Add(2*time.Minute)
	for batch := range 20 { // More timers than one block fires, and all before those under prefix.
		var puts []client.Operation
		for index := range 500 {
			puts = append(puts, client.NewPut(fmt.Sprintf("org1/default/other/%d-%d", batch, index), nil).WithExpiry(expiryTime))
		}
		c.requireWritten(session.Commit(c.ctx, puts...))
	}
	c.requireWritten(session.Commit(c.ctx, client.NewPut(prefix+"key", nil).WithExpiry(expiryTime.Add(time.Second)),
		client.NewPut(prefix+"lasting", nil), client.NewPut(prefix+"deleted", nil), client.NewDelete(prefix+"deleted")))
	first, err := session.ReadSnapshot(c.ctx, prefix, client.SnapshotOptions{})
	require.NoError(t, err)
	require.Len(t, first.Secrets, 2)
	require.NoError(t, c.ExecuteBlock(time.Until(expiryTime)+5*time.Second))
	second, err := session.ReadSnapshot(c.ctx, prefix, client.SnapshotOptions{FromSequence: first.Sequence + 1})
	require.NoError(t, err)
	require.Equal(t, []string{prefix + "key"}, second.RemovedKeys)
	require.Empty(t, second.Secrets)
}

func TestSnapshotFetchesItsDataKeysTogether(t *testing.T) {
	const keyCount = 12
	c := startCluster(t)
	writer := c.openOperator(0)
	for index := range keyCount { // Each revocation makes the next put install a data key.
		c.requireWritten(writer.RevokeWorkload(c.ctx, fmt.Sprint("spiffe://org1.example/heptad/operator/retired", index)))
		c.requireWritten(writer.Put(c.ctx, fmt.Sprint("org1/default/", index), fmt.Append(nil, index)))
	}
	var queries sync.Map // The client reads commitments once for each call to the issuer.
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		for _, read := range replicatest.DecodeReads(request.GetRead()) {
			if query := read.Query.GetCommitments(); query != nil {
				queries.Store(len(query.Versions), true)
			}
		}
		return reply
	}, allMembers...)
	snapshot, err := c.openOperator(0).ReadSnapshot(c.ctx, "org1/default", client.SnapshotOptions{})
	require.NoError(t, err)
	for index := range keyCount {
		require.Equal(t, fmt.Sprint(index), string(snapshot.Secrets[fmt.Sprint("org1/default/", index)].Value))
	}
	for batchLength := range queries.Range {
		require.Equal(t, keyCount, batchLength)
	}
}
