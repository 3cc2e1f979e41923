package provisioning

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/envelope"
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
	require.NoError(t, CreateRoot(directory, outputDirectory, time.Now()))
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
