package provisioning

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/envelope"
)

// A Replaces header names only the direct predecessor, so nothing links the third key to the first.
func TestFoundKeyIsNotCurrentIfItsReplacementIsLostToo(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	keyPath := filepath.Join(directory, IssuerWrappingKeyFile)
	var contents, publicKeys [3][]byte
	for index := range contents {
		require.NoError(t, os.Remove(keyPath))
		require.NoError(t, ReplaceWrappingKey(directory, filepath.Join(directory, RootFile), time.Now().Add(time.Duration(index)*time.Second)))
		content, err := os.ReadFile(keyPath)
		require.NoError(t, err)
		contents[index], publicKeys[index] = content, loadIssuerWrappingKeys(t, directory)[0].GetPublicKey()
	}
	appended, err := envelope.DecodePrivateWrappingKeys(slices.Concat(contents[2], contents[0]))
	require.NoError(t, err)
	require.False(t, isCurrent(t, appended, publicKeys[0]))
	require.True(t, isCurrent(t, appended, publicKeys[2]))

	prepended, err := envelope.DecodePrivateWrappingKeys(slices.Concat(contents[0], contents[2]))
	require.NoError(t, err)
	_, err = prepended.IsCurrent(publicKeys[0])
	require.ErrorIs(t, err, envelope.ErrAmbiguousKeyOrder)

	// The issuer's error advises a replacement, which must work with any clock.
	require.NoError(t, os.WriteFile(keyPath, slices.Concat(contents[0], contents[2]), 0o600))
	require.NoError(t, ReplaceWrappingKey(directory, filepath.Join(directory, RootFile), time.Now()))
	replaced := loadIssuerWrappingKeys(t, directory)
	require.Len(t, replaced, 3)
	for index, key := range replaced {
		require.Equal(t, index == 0, isCurrent(t, replaced, key.GetPublicKey()), "index=%d", index)
	}
}
