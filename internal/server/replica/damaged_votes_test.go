package replica_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/replica"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/storage/diskfile/disktest"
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

// requireRepairAtStart flips a bit in the matching files of more than f stopped replicas, and starts them together.
func (c *testCluster) requireRepairAtStart(patterns ...string) {
	c.requireRoundTrip("saved")
	damagedCounts := map[int]uint64{2: 0, 3: 0}
	for member := range damagedCounts {
		require.NoError(c.t, c.replicas[member].stop())
		for _, pattern := range patterns {
			paths, err := filepath.Glob(filepath.Join(c.Companies[member].Replica.DataDirectory, "current", pattern))
			require.NoError(c.t, err)
			require.NotEmpty(c.t, paths)
			for _, path := range paths {
				disktest.FlipBit(c.t, vfs.Default, path, 50)
				damagedCounts[member]++
			}
		}
	}
	for member := range damagedCounts {
		c.startReplica(member, replica.NewDependencies())
	}
	c.requireValue("saved")
	c.requireRoundTrip("later")
	for member, count := range damagedCounts {
		require.NoDirExists(c.t, filepath.Join(c.Companies[member].Replica.DataDirectory, "corrupt-1"))
		c.waitForMember(member, func(status client.MemberStatus) bool {
			return status.Counters["disk.damaged_files"] == count
		})
	}
}

func TestClusterOutlastsFlippedBitInMoreThanFaultCountLogs(t *testing.T) {
	startCluster(t, time.Hour).requireRepairAtStart("wal/*.wal")
}

func TestClusterOutlastsFlippedBitInKeyAndOwnerFilesOfStoppedReplicas(t *testing.T) {
	startCluster(t, time.Hour).requireRepairAtStart("keys/*.key", "OWNER")
}

func TestRunningReplicaRepairsItsWAL(t *testing.T) {
	c := startCluster(t, time.Hour)
	c.requireRoundTrip("saved")
	paths, err := filepath.Glob(filepath.Join(c.Companies[3].Replica.DataDirectory, "current/wal/*.wal"))
	require.NoError(t, err)
	expected := disktest.MustReadFile(t, vfs.Default, paths[0])[:100]
	require.NoError(t, diskfile.OverwriteFile(vfs.Default, paths[0], make([]byte, len(expected))))
	require.NoError(t, c.replicas[3].stop()) // It scrubs once more.
	require.Equal(t, expected, disktest.MustReadFile(t, vfs.Default, paths[0])[:len(expected)])
}
