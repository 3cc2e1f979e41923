package agent

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

func TestRenewalDeletesTemporaryFileOfKilledAgent(t *testing.T) {
	path, abandonedName := t.TempDir(), ".heptad-"+rand.Text()
	directory, err := openCredentialDirectory(path)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.WriteFile(abandonedName, []byte("key"), config.PrivateFileMode))
	require.NoError(t, directory.replaceFile("credential.pem", []byte("key")))
	require.NoFileExists(t, filepath.Join(path, abandonedName))
}
