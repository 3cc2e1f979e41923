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

// v0.2.0 to v0.5.0 wrote these directories. They tie tokens to the original files, so a copy shows only
// the position.
func TestReleasedIssuerDirectoriesKeepTheirPositions(t *testing.T) {
	for _, name := range []string{"released-2", "released-3", "released-4", "released-5"} {
		t.Run(name, func(t *testing.T) { requireReleasedPosition(t, name) })
	}
}

func requireReleasedPosition(t *testing.T, name string) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../cli/backup/testdata/"+name+"/org1")))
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
