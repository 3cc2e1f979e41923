package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// createExpiryBacklog saves versions of org2 whose expiries need over a minute to enter the change log.
func (f *fixture) createExpiryBacklog(t *testing.T, lifetime time.Duration) {
	session, metadata := f.OpenSession(1), map[string]string{}
	for index := range 64 {
		metadata[fmt.Sprintf("%0128d", index)] = strings.Repeat("x", 512)
	}
	for index := range 60 {
		key := fmt.Sprint("org2/default/token", index)
		puts := slices.Repeat([]client.Operation{client.NewPut(key, nil).WithExpiry(time.Now().Add(lifetime))}, 500)
		for _, operations := range [][]client.Operation{
			{client.NewUpdateMetadata(key, client.MetadataUpdate{MaxVersions: new(uint32(1000))})}, puts, puts,
			{client.NewUpdateMetadata(key, client.MetadataUpdate{SetCustomMetadata: metadata})},
		} {
			_, err := session.Commit(endtoend.NewContext(t), operations...)
			require.NoError(t, err)
		}
	}
}

func TestExpiryIsDeliveredBesideBacklogOfAnotherCompany(t *testing.T) {
	const prefix, key, lifetime = "org1/default/", "org1/default/password", 4 * time.Second
	t.Parallel()
	cluster := endtoend.StartCluster(t, endtoend.Options{})
	f := &fixture{Cluster: cluster, session: cluster.OpenSession(0)}
	f.putValue(t, key, "permanent")
	directory := t.TempDir()
	f.startProcess(t, "sync", prefix, directory).waitForOutput(t, "written password", 1)
	watcher, err := f.session.WatchSecret(endtoend.NewContext(t), key)
	require.NoError(t, err)
	defer watcher.Close()

	f.createExpiryBacklog(t, lifetime)
	put := client.NewPut(key, []byte("temporary")).WithExpiry(time.Now().Add(lifetime))
	result, err := f.session.Commit(endtoend.NewContext(t), put)
	require.NoError(t, err)
	for err == nil {
		_, err = watcher.Next(endtoend.NewContext(t))
	}
	require.ErrorIs(t, err, client.ErrNotFound)
	endtoend.WaitUntil(t, func() error {
		if _, err := os.Stat(filepath.Join(directory, "password")); !os.IsNotExist(err) {
			return fmt.Errorf("error=%v, expected a removed file", err)
		}
		return nil
	})

	var kinds []client.ChangeKind
	for change, err := range f.session.ListChanges(endtoend.NewContext(t), key, client.Cursor{Sequence: result.Sequence}) {
		require.NoError(t, err)
		kinds = append(kinds, change.Kind)
	}
	require.Contains(t, kinds, client.ChangeExpire)
}
