package atomicfile

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestWriteDeletesOnlyTemporaryFilesOfKilledProcesses(t *testing.T) {
	directory := openDirectory(t)
	running, runningName, err := createTemporaryFile(directory)
	require.NoError(t, err)
	defer running.Close()
	_, err = running.WriteString("key")
	require.NoError(t, err)

	killedName, oldEmptyName, newEmptyName, operatorName := ".heptad-"+rand.Text(), ".heptad-"+rand.Text(), ".heptad-"+rand.Text(), ".heptad-NOTES"
	for name, content := range map[string]string{killedName: "key", oldEmptyName: "", newEmptyName: "", operatorName: "text"} {
		require.NoError(t, directory.WriteFile(name, []byte(content), privateFileMode))
	}
	for _, name := range []string{runningName, oldEmptyName, operatorName} {
		require.NoError(t, directory.Chtimes(name, time.Time{}, time.Now().Add(-2*emptyFileLifetime)))
	}
	requireNamesAfterWrite := func(expectedNames ...string) {
		require.NoError(t, ReplaceFile(directory, "output", writeKey))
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
	directory := openDirectory(t)
	var group errgroup.Group
	group.SetLimit(8)
	for range 64 {
		group.Go(func() error { return ReplaceFile(directory, "output", writeKey) })
	}
	require.NoError(t, group.Wait())
}
