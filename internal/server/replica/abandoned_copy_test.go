package replica_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
)

func TestStartDeletesCopyOfKilledOfflineCommand(t *testing.T) {
	c := startCluster(t, time.Hour)
	require.NoError(t, c.replicas[3].stop())
	path := c.Companies[3].Replica.DataDirectory
	copyPath := filepath.Join(path, datadir.ReplayPrefix+"1")
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(filepath.Join(path, "current"))))
	require.NoError(t, os.WriteFile(filepath.Join(copyPath, "HEPTAD-TEMPORARY"), nil, 0o600))
	c.startReplica(3, replica.NewDependencies())
	require.Eventually(t, func() bool {
		_, err := os.Stat(copyPath)
		return os.IsNotExist(err)
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, c.WaitUntilReady(c.ctx))
}
