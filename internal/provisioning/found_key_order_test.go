package provisioning

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/envelope"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
)

// A Replaces header names only the direct predecessor, so nothing links the third key to the first.
func TestFoundKeyIsNotCurrentIfItsReplacementIsLostToo(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	keyPath := filepath.Join(directory, IssuerWrappingKeyFile)
	var contents, publicKeys [3][]byte
	for index := range contents {
		require.NoError(t, os.Remove(keyPath))
		require.NoError(t, ReplaceWrappingKey(directory, filepath.Join(directory, RootFile), time.Now()))
		content, err := os.ReadFile(keyPath)
		require.NoError(t, err)
		contents[index], publicKeys[index] = content, loadIssuerWrappingKeys(t, directory)[0].GetPublicKey()
	}
	appended, err := envelope.DecodePrivateWrappingKeys(slices.Concat(contents[2], contents[0]))
	require.NoError(t, err)
	require.False(t, isCurrent(t, appended, publicKeys[0]))

	prepended, err := envelope.DecodePrivateWrappingKeys(slices.Concat(contents[0], contents[2]))
	require.NoError(t, err)
	isFoundKeyCurrent, _ := prepended.IsCurrent(publicKeys[0]) // ErrAmbiguousKeyOrder would be a correct result too.
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.False(t, isFoundKeyCurrent) })
}
