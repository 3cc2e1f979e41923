package volume_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/volume"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestImportRemovesStagingDirectoryOfKilledImport(t *testing.T) {
	directory, archive := createDataDirectory(t, "key")
	stagingDirectory := filepath.Join(filepath.Dir(directory), ".replica.import-1234")
	require.NoError(t, os.Rename(directory, stagingDirectory))
	_, err := volume.ImportDirectory(directory, bytes.NewReader(archive), false)
	require.NoError(t, err)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NoDirExists(t, stagingDirectory) })
}
