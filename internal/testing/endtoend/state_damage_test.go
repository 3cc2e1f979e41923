package endtoend

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/node"
)

const coldValueCount, coldValueBytes = 14, 50_000

// writeColdValues makes values that never change the bulk of each replica's first value file.
func writeColdValues(t *testing.T, cluster *Cluster, session *client.Session) (writes []SavedWrite) {
	for index := range coldValueCount {
		value := bytes.Repeat([]byte{byte('a' + index)}, coldValueBytes)
		writes = append(writes, PutValue(t, session, fmt.Sprintf("org1/default/cold/%02d", index), value))
	}
	for range 2 { // Memory holds the changes of the last checkpoint.
		createBackup(t, cluster)
	}
	cluster.WaitForMembers("two checkpoints", AllMembers, func(_ int, status client.MemberStatus) bool {
		return CountNotices(status, node.NoticeCheckpointSaved) >= 2
	})
	return writes
}

func createBackup(t *testing.T, cluster *Cluster) {
	cluster.RequireCommand(0, "backup", "create", filepath.Join(t.TempDir(), "backup"))
}

func listStateFiles(t *testing.T, cluster *Cluster, member int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(cluster.Companies[member].Replica.DataDirectory, "current/state", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func flipFileBit(t *testing.T, path string, offset int) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content := []byte{0}
	_, err = file.ReadAt(content, int64(offset))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1}, int64(offset))
	require.NoError(t, err)
}

func requireNoRecovery(t *testing.T, cluster *Cluster) {
	cluster.WaitUntilServing(AllMembers...)
	for member, status := range cluster.GetStatus().Members {
		require.Zero(t, CountNotices(status, node.NoticeRecoveryStarted))
		require.NoDirExists(t, filepath.Join(cluster.Companies[member].Replica.DataDirectory, "corrupt-1"))
	}
}

func TestFlippedBitOnEveryReplicaFailsNoRequest(t *testing.T) {
	cluster := StartCluster(t, Options{})
	session := cluster.OpenSession(0)
	coldWrites := writeColdValues(t, cluster, session)
	load := StartLoad(t, 4, session)
	load.WaitForProgress(5)
	for _, member := range AllMembers {
		flipFileBit(t, listStateFiles(t, cluster, member, "*.values")[0], 2*member*coldValueBytes+coldValueBytes/2)
	}
	createBackup(t, cluster) // It finds the damage of member 0.
	cluster.RequireCommand(0, "kv", "export", "org1/default/cold", "--format", "json")
	WaitUntil(t, func() error { // The scrub finds the damage of a member that no read reaches.
		RequireSavedWrites(t, cluster.OpenSession(0), coldWrites)
		for member, status := range cluster.GetStatus().Members {
			if CountNotices(status, node.NoticeStateRepaired) == 0 || len(status.Alarms) > 0 {
				return fmt.Errorf("member %d has not repaired its state", member)
			}
		}
		return nil
	})
	load.WaitForProgress(5)
	writes := append(load.Stop(), coldWrites...)
	requireNoRecovery(t, cluster)

	cluster.KillReplicas(AllMembers...)
	cluster.StartReplicas(AllMembers...)
	RequireSavedWrites(t, session, writes)
	requireNoRecovery(t, cluster)
	for _, status := range cluster.GetStatus().Members {
		require.Zero(t, CountNotices(status, node.NoticeStateDamaged), "the repair must be durable")
	}
}

func TestReplicasStartWithDamagedStateFiles(t *testing.T) {
	cluster := StartCluster(t, Options{HasShortLog: true})
	session := cluster.OpenSession(0)
	writes := writeColdValues(t, cluster, session)
	load := StartLoad(t, 4, session)
	load.WaitForProgress(50)
	cluster.KillReplicas(AllMembers...)
	writes = append(writes, load.Stop()...)
	for _, path := range listStateFiles(t, cluster, 0, "*.index") {
		flipFileBit(t, path, 40)
	}
	require.NoError(t, os.Truncate(listStateFiles(t, cluster, 1, "*.values")[0], coldValueBytes))
	require.NoError(t, os.Remove(listStateFiles(t, cluster, 2, "*.values")[0]))
	require.NoError(t, os.RemoveAll(filepath.Dir(listStateFiles(t, cluster, 3, "*")[0])))
	cluster.StartReplicas(AllMembers...)
	RequireSavedWrites(t, session, writes)
	PutValue(t, session, "org1/default/after-repair", []byte("value"))
	requireNoRecovery(t, cluster)
}
