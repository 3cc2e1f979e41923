package provisioning

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

func TestLostKeyBeforeItsReplacementIsNotCurrent(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	keyPath, lost := filepath.Join(directory, IssuerWrappingKeyFile), loadIssuerWrappingKeys(t, directory)[0]
	require.NoError(t, os.Remove(keyPath))
	older, err := envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	for range 2 { // The second replacement rewrites the first.
		require.NoError(t, ReplaceWrappingKey(directory, filepath.Join(directory, RootFile), time.Now()))
		content, err := os.ReadFile(keyPath)
		require.NoError(t, err)
		for _, found := range [][]byte{lost.Encode(), lost.EncodeForNewRoot(), slices.Concat(lost.Encode(), older.Encode())} {
			keys, err := envelope.DecodePrivateWrappingKeys(slices.Concat(found, content))
			require.NoError(t, err)
			require.False(t, isCurrent(t, keys, lost.GetPublicKey()))
			require.False(t, isCurrent(t, keys, older.GetPublicKey()))
			require.True(t, isCurrent(t, keys, loadIssuerWrappingKeys(t, directory)[0].GetPublicKey()))
		}
	}
}
