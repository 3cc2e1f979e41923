package replica_test

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

func TestOnlyNewKeyMarksMovedDataAsRecovered(t *testing.T) {
	const member = 3
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	status, err := c.session.GetStatus(c.ctx)
	require.NoError(t, err)
	path := c.Companies[member].Replica.DataDirectory
	clusterID, err := datadir.ReadClusterID(vfs.Default, path)
	require.NoError(t, err)
	runReplica := func() {
		c.startReplica(member, replica.NewDependencies())
		require.NoError(t, c.WaitUntilReady(c.ctx))
		require.NoError(t, c.replicas[member].stop()) // It checks once more.
	}
	require.NoError(t, c.replicas[member].stop())
	require.NoError(t, os.Mkdir(filepath.Join(path, "corrupt-1"), 0o700))
	runReplica()
	require.False(t, datadir.IsRecoveredAt(vfs.Default, path, "corrupt-1", clusterID, math.MaxUint64))

	_, err = datadir.MoveAside(vfs.Default, path)
	require.NoError(t, err)
	runReplica()
	for _, name := range []string{"corrupt-1", "corrupt-2"} {
		require.True(t, datadir.IsRecoveredAt(vfs.Default, path, name, clusterID, math.MaxUint64))
		require.False(t, datadir.IsRecoveredAt(vfs.Default, path, name, clusterID, status.Members[member].ExecutedSequence))
	}
}
