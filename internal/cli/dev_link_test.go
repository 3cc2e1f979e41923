package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevLinkOutlastsTheBinaryOfGoRun(t *testing.T) {
	directory := t.TempDir()
	for _, content := range []string{"first build", "second build"} {
		temporaryPath := filepath.Join(t.TempDir(), "go-build123", "heptad")
		require.NoError(t, os.Mkdir(filepath.Dir(temporaryPath), 0o700))
		require.NoError(t, os.WriteFile(temporaryPath, []byte(content), 0o600))
		require.NoError(t, linkExecutable(directory, temporaryPath))
		require.NoError(t, os.Remove(temporaryPath))
		linked, err := os.ReadFile(filepath.Join(directory, "bin", "heptad"))
		require.NoError(t, err)
		require.Equal(t, content, string(linked))
	}
}
