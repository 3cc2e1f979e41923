package monitor

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSampleResourcesSeparatesAuditFiles(t *testing.T) {
	const fileBytes = 1 << 20
	dataDirectory := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(t.TempDir(), dataDirectory))
	for _, name := range []string{"audit", "audit-other"} {
		require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, name), 0o700))
		file, err := os.Create(filepath.Join(dataDirectory, name, "segment"))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		content := make([]byte, fileBytes)
		rand.Read(content) // A file system may compress zeros.
		_, err = file.Write(content)
		require.NoError(t, errors.Join(err, file.Sync()))
	}
	resources := SampleResources(os.Getpid(), dataDirectory+"/")
	require.Equal(t, 1, resources.AuditFileDescriptorCount)
	require.Greater(t, resources.FileDescriptorCount, 2)
	require.InEpsilon(t, fileBytes, resources.AuditDiskBytes, 0.1)
	require.InEpsilon(t, 2*fileBytes, resources.DiskBytes, 0.1)
}
