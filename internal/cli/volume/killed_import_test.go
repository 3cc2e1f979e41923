package volume_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/volume"
)

func TestImportRemovesStagingDirectoryOfKilledImport(t *testing.T) {
	directory, archive := createDataDirectory(t, "key")
	stagingDirectory := filepath.Join(filepath.Dir(directory), ".replica.import-1234")
	require.NoError(t, os.Rename(directory, stagingDirectory))
	_, err := volume.ImportDirectory(directory, bytes.NewReader(archive), false)
	require.NoError(t, err)
	require.NoDirExists(t, stagingDirectory)

	// A refused import also removes one, because a container has no other command for that.
	require.NoError(t, os.CopyFS(stagingDirectory, os.DirFS(directory)))
	operatorDirectory := stagingDirectory + "-copy"
	require.NoError(t, os.CopyFS(operatorDirectory, os.DirFS(directory)))
	_, err = volume.ImportDirectory(directory, bytes.NewReader(archive), false)
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoDirExists(t, stagingDirectory)
	require.DirExists(t, operatorDirectory)
}
