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
	for _, name := range append([]string{"replay-1", "restore-staging-2"}, keptNames...) {
		require.NoError(t, os.MkdirAll(filepath.Join(parentPath, name, "wal"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(parentPath, name, markerFileName), nil, 0o600))
	}
	require.NoError(t, UseTemporaryDirectory(parentPath, StagingPrefix, func(path string) error {
		require.NoError(t, RemoveAbandonedDirectories(vfs.Default, parentPath))
		require.FileExists(t, filepath.Join(path, markerFileName))
		return nil
	}))
	names, err := vfs.Default.List(parentPath)
	require.NoError(t, err)
	require.ElementsMatch(t, keptNames, names)
}

func TestDirectoriesOfOperatorWithTemporaryNamesAreKept(t *testing.T) {
	parentPath := t.TempDir()
	keptPaths := []string{"replay-20270108/current/wal", "restore-staging/backups", "restore-staging-1/backups"}
	for _, path := range keptPaths {
		require.NoError(t, os.MkdirAll(filepath.Join(parentPath, path), 0o700))
	}
	require.NoError(t, os.WriteFile(filepath.Join(parentPath, "replay-2"), nil, 0o600))
	require.NoError(t, UseTemporaryDirectory(parentPath, ReplayPrefix, func(string) error { return nil }))
	for _, path := range keptPaths {
		require.DirExists(t, filepath.Join(parentPath, path))
	}
	require.NoError(t, RemoveAbandonedDirectories(vfs.Default, parentPath))
	require.FileExists(t, filepath.Join(parentPath, "replay-2"))
}
