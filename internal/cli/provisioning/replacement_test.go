package provisioning

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

func TestRecoveryKeysOfAllRootsHaveDistinctNames(t *testing.T) {
	directories := []string{t.TempDir(), filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "third")}
	require.NoError(t, CreateCompany(directories[0], newOptions("org1"), time.Now()))
	var allNames []string
	for index, directory := range directories {
		if index > 0 {
			require.NoError(t, CreateRoot(directories[index-1], directory, nil, time.Now()))
		}
		names, err := fs.Glob(os.DirFS(directory), RecoveryKeyPattern)
		require.NoError(t, err)
		require.Len(t, names, 1)
		require.NotContains(t, allNames, names[0])
		allNames = append(allNames, names[0])
	}
}

func TestRecoveryKeyFileStandsForLaterKeysToo(t *testing.T) {
	directory, outputDirectory := t.TempDir(), filepath.Join(t.TempDir(), "root")
	require.NoError(t, CreateCompany(directory, newOptions("org1"), time.Now()))
	require.NoError(t, CreateRoot(directory, outputDirectory, nil, time.Now()))
	requireKeyCount := func(directory string, expectedCount int) {
		content, err := config.ReadKeyFiles(filepath.Join(directory, RecoveryKeyFile))
		require.NoError(t, err)
		keys, err := envelope.DecodePrivateWrappingKeys(content)
		require.NoError(t, err)
		require.Len(t, keys, expectedCount)
	}
	requireKeyCount(directory, 1)
	requireKeyCount(outputDirectory, 1)
	require.NoError(t, os.Rename(filepath.Join(directory, RecoveryKeyFile), filepath.Join(outputDirectory, RecoveryKeyFile)))
	requireKeyCount(outputDirectory, 2)
	_, err := config.ReadKeyFiles(filepath.Join(directory, RecoveryKeyFile))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestReissueNeedsNoKeyDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCompany(directory, newOptions("org1"), time.Now()))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, keyDirectory)))
	require.NoError(t, ReissueCredentials(directory, filepath.Join(directory, RootFile), time.Now()))
	_, err := GetKeyDecrypter().LoadAuthority(filepath.Join(directory, IssuerAuthorityFile))
	require.NoError(t, err)
}
