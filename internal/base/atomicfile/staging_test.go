package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagingDirectoryInUseIsNotRemoved(t *testing.T) {
	parentPath := t.TempDir()
	path := filepath.Join(parentPath, "replica")
	require.NoError(t, UseStagingDirectory(path, "import", func(stagingPath string) error {
		keyPath := filepath.Join(stagingPath, "key")
		require.NoError(t, os.WriteFile(keyPath, []byte("key"), privateFileMode))
		require.NoError(t, UseStagingDirectory(path, "import", func(string) error { return nil }))
		require.FileExists(t, keyPath)
		return nil
	}))
	entries, err := os.ReadDir(parentPath)
	require.NoError(t, err)
	require.Empty(t, entries)
}
