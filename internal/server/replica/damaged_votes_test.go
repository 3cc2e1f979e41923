package replica_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestClusterOutlastsFlippedBitInEveryKeyAndOwnerFile(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	for member, company := range c.Companies {
		current := filepath.Join(company.Replica.DataDirectory, "current")
		paths, err := filepath.Glob(filepath.Join(current, "keys/*.key"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range append(paths, filepath.Join(current, "OWNER")) {
			disktest.FlipBit(t, vfs.Default, path, 30)
		}
		require.NoError(t, c.replicas[member].stop())
	}
	for member := range c.Companies {
		c.startReplica(member, replica.NewDependencies())
	}
	c.requireRoundTrip("later")
}

func TestClusterOutlastsFlippedBitInMoreThanFaultCountLogs(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	affected := []int{2, 3}
	for _, member := range affected {
		require.NoError(t, c.replicas[member].stop())
		paths, err := filepath.Glob(filepath.Join(c.Companies[member].Replica.DataDirectory, "current/wal/*.wal"))
		require.NoError(t, err)
		disktest.FlipBit(t, vfs.Default, paths[0], 50)
	}
	for _, member := range affected {
		c.startReplica(member, replica.NewDependencies())
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	_, err := c.session.Put(ctx, "org1/default/later", []byte("value"))
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
