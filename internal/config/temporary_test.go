package config

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestWriteDeletesOnlyTemporaryFilesOfKilledProcesses(t *testing.T) {
	directoryPath := t.TempDir()
	directory, err := os.OpenRoot(directoryPath)
	require.NoError(t, err)
	defer directory.Close()
	running, runningName, err := CreateTemporaryFile(directory)
	require.NoError(t, err)
	defer running.Close()
	_, err = running.WriteString("key")
	require.NoError(t, err)

	killedName, oldEmptyName, newEmptyName, operatorName := ".heptad-"+rand.Text(), ".heptad-"+rand.Text(), ".heptad-"+rand.Text(), ".heptad-NOTES"
	for name, content := range map[string]string{killedName: "key", oldEmptyName: "", newEmptyName: "", operatorName: "text"} {
		require.NoError(t, directory.WriteFile(name, []byte(content), PrivateFileMode))
	}
	for _, name := range []string{runningName, oldEmptyName, operatorName} {
		require.NoError(t, directory.Chtimes(name, time.Time{}, time.Now().Add(-2*emptyFileLifetime)))
	}
	requireNamesAfterWrite := func(expectedNames ...string) {
		require.NoError(t, WriteFile(filepath.Join(directoryPath, "output"), []byte("key"), PrivateFileMode))
		listing, err := directory.Open(".")
		require.NoError(t, err)
		defer listing.Close()
		names, err := listing.Readdirnames(0)
		require.NoError(t, err)
		require.ElementsMatch(t, expectedNames, names)
	}
	requireNamesAfterWrite("output", runningName, newEmptyName, operatorName)
	require.NoError(t, running.Close())
	requireNamesAfterWrite("output", newEmptyName, operatorName)
}

func TestConcurrentWritesKeepEachOthersTemporaryFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output")
	var group errgroup.Group
	group.SetLimit(8)
	for range 64 {
		group.Go(func() error { return WriteFile(path, []byte("key"), PrivateFileMode) })
	}
	require.NoError(t, group.Wait())
}
