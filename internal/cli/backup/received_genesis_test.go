package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

func TestEnterArchivesPreviousDataBesideReceivedGenesisFile(t *testing.T) {
	for _, options := range []struct{ hasReceivedTrust, hasReplicaData bool }{{true, true}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			c := newTestCluster(t)
			genesis, trustPath := c.restoreAndReadmitLastMember()
			replicaPath, issuerPath := c.getPath(lastMember, provisioning.ReplicaDataDirectory), c.getPath(lastMember, provisioning.IssuerDataDirectory)
			database, err := pebble.Open(issuerPath, nil)
			require.NoError(t, err)
			require.NoError(t, database.Set([]byte("owner"), append(append([]byte{1}, c.genesis.ClusterID[:]...), "org5"...), pebble.Sync))
			require.NoError(t, database.Close())
			require.NoError(t, config.SaveSignedGenesis(c.getPath(lastMember, provisioning.GenesisFile), genesis))
			if options.hasReceivedTrust {
				require.NoError(t, os.Rename(trustPath, c.getPath(lastMember, provisioning.TrustFile)))
				trustPath = c.getPath(lastMember, provisioning.TrustFile)
			}
			if !options.hasReplicaData {
				require.NoError(t, os.RemoveAll(replicaPath))
			}

			require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
			entries, err := os.ReadDir(issuerPath)
			require.NoError(t, err)
			require.Len(t, entries, 1)
			require.Contains(t, entries[0].Name(), archivePrefix)
			require.NoError(t, c.loadCompany(lastMember).useOwnDisk(false, func(*diskState) error { return nil }))

			markerPath := filepath.Join(replicaPath, "current", "marker")
			require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
			require.NoError(t, EnterCluster(t.Context(), c.getPath(lastMember), genesis, trustPath, c.now))
			require.FileExists(t, markerPath, "a repetition keeps the restored cluster's data")
		})
	}
}

func TestApplyRefusesPreviousDataBesideRestoredGenesisFile(t *testing.T) {
	c := newTestCluster(t)
	restore := c.planEarlierSource(nil, nil).approveByMembers(quorumMembers...)
	genesis, err := membership.BuildRestoredGenesis(restore.plan, restore.approvals)
	require.NoError(t, err)
	path, options := c.getPath(0, provisioning.GenesisFile), ApplyOptions{SourcePath: restore.source.GetPath()}
	require.NoError(t, config.WriteFile(path, genesis.Encoded, config.PublicFileMode))
	require.ErrorContains(t, restore.applyRestore(0, options), path)
	require.NoError(t, config.WriteFile(path, c.genesis.Encoded, config.PublicFileMode))
	require.NoError(t, restore.applyRestore(0, options))
}
