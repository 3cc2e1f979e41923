package kvstore

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
)

func TestReadDoesNotModifyInode(t *testing.T) {
	directory := createDirectory(t, vfs.Default, t.TempDir())
	for _, isNew := range []bool{true, false} {
		store, err := directory.openStore()
		require.NoError(t, err)
		if isNew {
			require.NoError(t, applyWrites(store, []mvcc.Write{{Key: []byte("key"), Value: make([]byte, 100)}}))
		}
		path := store.files.getPath(1, valueFileSuffix)
		require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Now()))
		snapshot, err := store.OpenSnapshot()
		require.NoError(t, err)
		require.Len(t, readAllRecords(t, snapshot), 1)
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		require.EqualValues(t, 1, status.Atim.Sec)
		require.NoError(t, store.Close())
	}
}
