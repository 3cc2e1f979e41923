package issuer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Commit 508d104 wrote this directory. It ties tokens to the original files, so a copy shows only the position.
func TestIssuerDirectoryOfSecondReleaseKeepsItsPosition(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../cli/backup/testdata/released-2/org1")))
	settings, err := config.LoadIssuer(filepath.Join(directory, "issuer.toml"))
	require.NoError(t, err)
	genesis, err := config.LoadSignedGenesis(settings.GenesisFile)
	require.NoError(t, err)
	store, err := openTestStore(vfs.Default, settings.DataDirectory, genesis.ClusterID)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.close()) }()
	position, err := store.raisePosition(&wire.WalPosition{})
	require.NoError(t, err)
	require.NotZero(t, position.RecordIndex)
}
