package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestReplacedVersionPrecedesGapOfRestore(t *testing.T) {
	put := client.Change{Kind: client.ChangePut, Version: 1<<50 + 1}
	metadata := client.KeyMetadata{Versions: []client.VersionInfo{{Version: 6}, {Version: 7}, {Version: put.Version}}}
	version, err := findReplacedVersion(put, 6, metadata)
	require.NoError(t, err)
	require.Equal(t, uint64(7), version)

	metadata.Versions = metadata.Versions[2:]
	_, err = findReplacedVersion(put, 6, metadata)
	require.Error(t, err, "the version is pruned, so the subscription must end")
}
