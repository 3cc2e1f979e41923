package endtoend

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func startWatch(t *testing.T, session *client.Session, keyOrPrefix string, from client.Cursor) *client.Watcher {
	t.Helper()
	watcher, err := session.Watch(NewContext(t), keyOrPrefix, client.WatchOptions{From: from})
	require.NoError(t, err)
	t.Cleanup(watcher.Close)
	return watcher
}

// receiveChanges requires that exactly changeCount changes arrive, apart from any in a later read.
func receiveChanges(t *testing.T, watcher *client.Watcher, changeCount int) (changes []client.Change) {
	t.Helper()
	for ctx := NewContext(t); len(changes) < changeCount; {
		next, err := watcher.Next(ctx)
		if !errors.Is(err, client.ErrNoQuorum) {
			require.NoError(t, err)
		}
		changes = append(changes, next...)
	}
	require.Len(t, changes, changeCount)
	return changes
}

// requireDelivery puts a value and requires that this write is the watcher's next change.
func requireDelivery(t *testing.T, writer *client.Session, watcher *client.Watcher, key string) {
	t.Helper()
	result, err := writer.Put(NewContext(t), key, []byte("value"))
	require.NoError(t, err)
	change := receiveChanges(t, watcher, 1)[0]
	require.Equal(t, client.Change{Key: key, Kind: client.ChangePut, Version: result.Version, Sequence: result.Sequence, Index: result.Index, Cursor: change.Cursor}, change)
}

func enrollWorkload(t *testing.T, cluster *Cluster, member int, name string) client.Credential {
	t.Helper()
	operator := cluster.OpenSession(member)
	token, err := operator.CreateEnrollmentToken(NewContext(t), name, time.Minute)
	require.NoError(t, err)
	credential, err := client.Enroll(NewContext(t), operator.GetClient().GetTrust(), cluster.Companies[member].IssuerAddress, token)
	require.NoError(t, err)
	return credential
}

// openGrantedWorkload returns a workload of org2 on host, with read access to a new namespace of org1.
func openGrantedWorkload(t *testing.T, cluster *Cluster, host *client.Client, name string) (*client.Session, client.Credential) {
	t.Helper()
	credential := enrollWorkload(t, cluster, 1, name)
	workload, err := host.NewSession(client.SessionConfig{Credential: credential, IssuerAddress: cluster.Companies[1].IssuerAddress})
	require.NoError(t, err)
	_, err = cluster.OpenSession(0).CreateNamespace(NewContext(t), "org1/"+name, client.Grant{Grantee: workload.GetID(), Permission: client.PermissionRead})
	require.NoError(t, err)
	return workload, credential
}

func TestR6Watch(t *testing.T) {
	cluster := StartCluster(t, Options{})
	writer := cluster.OpenSession(0)

	t.Run("delivers each kind of change in order and resumes at any cursor", func(t *testing.T) {
		const key = "org1/default/pay/a"
		PutValue(t, writer, key, []byte("before the watch"))
		session := cluster.OpenSession(0)
		keyWatcher, prefixWatcher := startWatch(t, session, key, client.Cursor{}), startWatch(t, session, "org1/default/pay/", client.Cursor{})
		_, err := writer.Commit(NewContext(t), client.NewPut("org1/default/pay", nil), client.NewPut(key, nil), client.NewPut("org1/default/pay2/a", nil),
			client.NewDelete(key), client.NewUndelete(key))
		require.NoError(t, err)
		_, err = writer.Commit(NewContext(t), client.NewUpdateMetadata(key, client.MetadataUpdate{}), client.NewDestroy(key, 1), client.NewPurge(key),
			client.NewPut(key, nil).WithExpiry(time.Now().Add(200*time.Millisecond)))
		require.NoError(t, err)
		expected := []string{"put 2", "delete 2", "undelete 2", "metadata 2", "destroy 1", "purge 2", "put 3", "expire 3"}
		changes := receiveChanges(t, keyWatcher, len(expected))
		for index, change := range changes {
			require.Equal(t, expected[index], fmt.Sprint(change.Kind, " ", change.Version))
		}
		require.Equal(t, changes, receiveChanges(t, prefixWatcher, len(changes)))
		for _, index := range []int{0, 2, 6} {
			require.Equal(t, changes[index+1:], receiveChanges(t, startWatch(t, session, key, changes[index].Cursor), len(changes)-index-1))
		}
		requireDelivery(t, writer, startWatch(t, session, key, keyWatcher.GetCursor()), key)
	})

	t.Run("a slow consumer loses nothing", func(t *testing.T) {
		const prefix, transactionCount = "org1/default/bulk/", 6
		watcher := startWatch(t, cluster.OpenSession(0), prefix, client.Cursor{})
		var keys []string
		for range transactionCount {
			var operations []client.Operation
			for range client.MaxTransactionOperations {
				keys = append(keys, fmt.Sprint(prefix, len(keys)))
				operations = append(operations, client.NewPut(keys[len(keys)-1], nil))
			}
			_, err := writer.Commit(NewContext(t), operations...)
			require.NoError(t, err)
		}
		for index, change := range receiveChanges(t, watcher, len(keys)) {
			require.Equal(t, keys[index], change.Key)
		}
	})

	t.Run("survives new certificates, key rotation and reconnects", func(t *testing.T) {
		const key = "org1/renewing/key"
		host := cluster.OpenSession(1).GetClient()
		workload, _ := openGrantedWorkload(t, cluster, host, "renewing")
		watcher := startWatch(t, workload, key, client.Cursor{})
		for range 3 {
			require.NoError(t, workload.SetCredential(enrollWorkload(t, cluster, 1, "renewing")))
			requireDelivery(t, writer, watcher, key)
		}
		_, err := writer.RevokeMemberKey(NewContext(t), "org3")
		require.NoError(t, err)
		requireDelivery(t, writer, watcher, key)
		host.Reconnect()
		requireDelivery(t, writer, watcher, key)
	})

	t.Run("each session of a host has only its own access", func(t *testing.T) {
		host := cluster.OpenSession(1).GetClient()
		removed, _ := openGrantedWorkload(t, cluster, host, "removed")
		retained, _ := openGrantedWorkload(t, cluster, host, "retained")
		_, err := removed.Watch(NewContext(t), "org1/retained/", client.WatchOptions{})
		require.ErrorIs(t, err, client.ErrDenied)
		removedWatcher, retainedWatcher := startWatch(t, removed, "org1/removed/", client.Cursor{}), startWatch(t, retained, "org1/retained/", client.Cursor{})
		_, err = writer.RevokeGrant(NewContext(t), "org1/removed", removed.GetID())
		require.NoError(t, err)
		_, err = writer.Commit(NewContext(t), client.NewPut("org1/removed/key", nil), client.NewPut("org1/retained/key", nil))
		require.NoError(t, err)
		require.Equal(t, "org1/retained/key", receiveChanges(t, retainedWatcher, 1)[0].Key)
		changes, err := removedWatcher.Next(NewContext(t))
		require.ErrorIs(t, err, client.ErrDenied)
		require.Empty(t, changes)

		require.NoError(t, retained.Close())
		_, err = retainedWatcher.Next(NewContext(t))
		require.ErrorIs(t, err, client.ErrClosed)
	})

	t.Run("a lost quorum is an error and leaves no gap", func(t *testing.T) {
		const key = "org1/default/outage"
		watcher := startWatch(t, cluster.OpenSession(0), key, client.Cursor{})
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := watcher.Next(canceled)
		require.ErrorIs(t, err, context.Canceled)
		cluster.PauseReplicas(4, 5, 6)
		_, err = watcher.Next(NewContext(t))
		cluster.ResumeReplicas(4, 5, 6)
		require.ErrorIs(t, err, client.ErrNoQuorum)
		requireDelivery(t, writer, watcher, key)
	})
}
