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

func TestKeyOfRecreatedCompanyIsCurrentBeforeEarlierKeyFile(t *testing.T) {
	descriptionPaths := createCompanies(t)
	directory, earlierDirectory := filepath.Dir(descriptionPaths[0]), filepath.Dir(descriptionPaths[1])
	require.NoError(t, ReplaceWrappingKey(earlierDirectory, filepath.Join(earlierDirectory, RootFile), time.Now().Add(-time.Hour)))
	content, err := os.ReadFile(filepath.Join(directory, IssuerWrappingKeyFile))
	require.NoError(t, err)
	earlierContent, err := os.ReadFile(filepath.Join(earlierDirectory, IssuerWrappingKeyFile))
	require.NoError(t, err)
	keys, err := envelope.DecodePrivateWrappingKeys(slices.Concat(content, earlierContent))
	require.NoError(t, err)
	require.Len(t, keys, 3)
	for index, key := range keys {
		require.Equal(t, index == 0, isCurrent(t, keys, key.GetPublicKey()), "index=%d", index)
	}
}
