package provisioning

import (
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
