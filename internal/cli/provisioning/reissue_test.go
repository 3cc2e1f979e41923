package provisioning

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

func TestReissueReplacesWrappingKeyAndKeepsThePrevious(t *testing.T) {
	path := createCompanies(t)[0]
	directory := filepath.Dir(path)
	previous, err := LoadDescription(path)
	require.NoError(t, err)
	require.NoError(t, ReissueCredentials(directory, filepath.Join(directory, RootFile), time.Now()))
	current, err := LoadDescription(path)
	require.NoError(t, err)
	keys, err := config.LoadFile(filepath.Join(directory, IssuerWrappingKeyFile), envelope.DecodePrivateWrappingKeys)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.Equal(t, current.Keys.IssuerWrappingKey.PublicKey, keys[0].GetPublicKey())
	require.Equal(t, previous.Keys.IssuerWrappingKey.PublicKey, keys[1].GetPublicKey())
}

func TestNewRootBringsNewWrappingKeyBesideThePrevious(t *testing.T) {
	directory, outputDirectory := filepath.Dir(createCompanies(t)[0]), filepath.Join(t.TempDir(), "new")
	require.NoError(t, CreateRoot(directory, outputDirectory, nil, time.Now()))
	description, err := LoadDescription(filepath.Join(outputDirectory, DescriptionFile))
	require.NoError(t, err)
	keyPath := filepath.Join(outputDirectory, IssuerWrappingKeyFile)
	require.NoError(t, os.Link(filepath.Join(directory, IssuerWrappingKeyFile), keyPath))
	content, err := config.ReadKeyFiles(keyPath)
	require.NoError(t, err)
	keys, err := envelope.DecodePrivateWrappingKeys(content)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.Equal(t, description.Keys.IssuerWrappingKey.PublicKey, keys[1].GetPublicKey())
}

func loadIssuerWrappingKeys(t *testing.T, directory string) envelope.PrivateWrappingKeys {
	content, err := config.ReadKeyFiles(filepath.Join(directory, IssuerWrappingKeyFile))
	require.NoError(t, err)
	keys, err := envelope.DecodePrivateWrappingKeys(content)
	require.NoError(t, err)
	return keys
}

func isCurrent(t *testing.T, keys envelope.PrivateWrappingKeys, publicKey []byte) bool {
	result, err := keys.IsCurrent(publicKey)
	require.NoError(t, err)
	return result
}

func TestWrappingKeyOfNewRootIsCurrentUntilItIsReplaced(t *testing.T) {
	directory, outputDirectory := filepath.Dir(createCompanies(t)[0]), filepath.Join(t.TempDir(), "new")
	require.NoError(t, CreateRoot(directory, outputDirectory, nil, time.Now()))
	require.NoError(t, os.Link(filepath.Join(directory, IssuerWrappingKeyFile), filepath.Join(outputDirectory, IssuerWrappingKeyFile)))
	keys := loadIssuerWrappingKeys(t, outputDirectory)
	publicKey := keys[1].GetPublicKey()
	require.True(t, isCurrent(t, keys, publicKey))
	require.NoError(t, ReplaceWrappingKey(outputDirectory, filepath.Join(outputDirectory, RootFile), time.Now()))
	require.False(t, isCurrent(t, loadIssuerWrappingKeys(t, outputDirectory), publicKey))
}

func TestReissueKeepsIntactKeysOfDamagedFile(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	keyPath, rootPath := filepath.Join(directory, IssuerWrappingKeyFile), filepath.Join(directory, RootFile)
	require.NoError(t, ReplaceWrappingKey(directory, rootPath, time.Now()))
	previous := loadIssuerWrappingKeys(t, directory)
	damaged := append(bytes.Replace(previous[0].Encode(), []byte("\n\n"), []byte("\n\n!"), 1), previous[1].Encode()...)
	require.NoError(t, os.WriteFile(keyPath, damaged, 0o600))

	require.NoError(t, ReissueCredentials(directory, rootPath, time.Now()))
	keys := loadIssuerWrappingKeys(t, directory)
	require.Len(t, keys, 2)
	require.Equal(t, previous[1].GetPublicKey(), keys[1].GetPublicKey())
	copyPaths, err := filepath.Glob(keyPath + ".damaged-*")
	require.NoError(t, err)
	require.Len(t, copyPaths, 1)
	actual, err := os.ReadFile(copyPaths[0])
	require.NoError(t, err)
	require.Equal(t, damaged, actual)
}

func TestReplacementIsCurrentInAnyConcatenationWithEarlierFile(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	keyPath := filepath.Join(directory, IssuerWrappingKeyFile)
	earlier, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	require.NoError(t, ReplaceWrappingKey(directory, filepath.Join(directory, RootFile), time.Now()))
	later, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	laterKeys := loadIssuerWrappingKeys(t, directory)
	for _, content := range [][]byte{slices.Concat(earlier, later), slices.Concat(later, earlier)} {
		keys, err := envelope.DecodePrivateWrappingKeys(content)
		require.NoError(t, err)
		require.True(t, isCurrent(t, keys, laterKeys[0].GetPublicKey()))
		require.False(t, isCurrent(t, keys, laterKeys[1].GetPublicKey()))
	}
}

func TestReissueMovesDamagedKeyFileOfNewRoot(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	previous := loadIssuerWrappingKeys(t, directory)
	damagedPath, damaged := filepath.Join(directory, keyDirectory, "issuer-wrapping-key-0123456789abcdef.pem"), previous[0].EncodeForNewRoot()[:100]
	require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))

	require.NoError(t, ReissueCredentials(directory, filepath.Join(directory, RootFile), time.Now()))
	keys := loadIssuerWrappingKeys(t, directory)
	require.Len(t, keys, 2)
	require.Equal(t, previous[0].GetPublicKey(), keys[1].GetPublicKey())
	copyPaths, err := filepath.Glob(filepath.Join(directory, keyDirectory, "*.damaged-*"))
	require.NoError(t, err)
	require.Len(t, copyPaths, 1)
	require.Contains(t, copyPaths[0], damagedPath)
	actual, err := os.ReadFile(copyPaths[0])
	require.NoError(t, err)
	require.Equal(t, damaged, actual)
}
