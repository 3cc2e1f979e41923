package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyAbandonedTemporaryDirectoriesAreRemoved(t *testing.T) {
	parentPath, keptNames := t.TempDir(), []string{"corrupt-1", "current", "replay-notes"}
	for _, name := range append([]string{"replay-1", "restore-staging", "restore-staging-2"}, keptNames...) {
		require.NoError(t, os.MkdirAll(filepath.Join(parentPath, name, "wal"), 0o700))
	}
	require.NoError(t, UseTemporaryDirectory(parentPath, StagingPrefix, func(path string) error {
		require.NoError(t, RemoveAbandonedDirectories(vfs.Default, parentPath))
		require.DirExists(t, path)
		return nil
	}))
	names, err := vfs.Default.List(parentPath)
	require.NoError(t, err)
	require.ElementsMatch(t, keptNames, names)
}
