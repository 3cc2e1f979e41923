package endtoend

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestServiceContinuesWithAnyTwoReplicasKilled(t *testing.T) {
	cluster := StartCluster(t, Options{})
	session := cluster.OpenSession(0)
	load := StartLoad(t, 2, session)
	load.WaitForProgress(3)

	// Members differ only in their distance from the primary, so these are all pairs.
	for firstOffset := range ReplicaCount {
		for secondOffset := firstOffset + 1; secondOffset < ReplicaCount; secondOffset++ {
			viewBefore := cluster.GetStatus().View
			victims := cluster.SelectFromPrimary(firstOffset, secondOffset)
			t.Logf("view %d: killing members %v", viewBefore, victims)
			cluster.KillReplicas(victims...)
			load.WaitForProgress(3)

			status := cluster.GetStatus()
			for _, member := range victims {
				require.False(t, status.Members[member].IsReachable)
				require.NotEqual(t, status.Members[member].Company, status.Primary)
			}
			if firstOffset == 0 {
				require.Greater(t, status.View, viewBefore)
			}
			cluster.StartReplicas(victims...)
			cluster.WaitUntilServing(victims...)
		}
	}
	RequireSavedWrites(t, session, load.Stop())
}

func TestNothingIsAnsweredWithThreeReplicasPaused(t *testing.T) {
	for name, offsets := range map[string][]int{"primary and two backups": {0, 1, 4}, "three backups": {2, 3, 6}} {
		t.Run(name, func(t *testing.T) {
			cluster := StartCluster(t, Options{})
			session := cluster.OpenSession(0)
			saved := PutValue(t, session, "org1/default/before-pause", []byte("first"))
			// These workers' operations stay outstanding during the pause, and must complete after it.
			load := StartLoad(t, 2, session)
			load.WaitForProgress(3)

			victims := cluster.SelectFromPrimary(offsets...)
			cluster.PauseReplicas(victims...)
			cluster.WaitForMembers("only the paused replicas to be unreachable", AllMembers, func(member int, status client.MemberStatus) bool {
				return status.IsReachable != slices.Contains(victims, member)
			})
			sequenceBefore := cluster.WaitForStableSequence()
			RequireNoAnswer(t, session, saved.Key)
			require.Equal(t, 6, cluster.RunCommand(0, "kv", "get", saved.Key, "--timeout=500ms").ExitStatus)
			require.Equal(t, 6, cluster.RunCommand(0, "kv", "put", "org1/default/during-pause", "x", "--timeout=500ms").ExitStatus)
			require.Equal(t, 6, cluster.RunCommand(0, "status").ExitStatus)
			require.Equal(t, sequenceBefore, cluster.WaitForStableSequence(), "four replicas executed a block")

			cluster.ResumeReplicas(victims...)
			load.WaitForProgress(3)
			cluster.WaitUntilServing(victims...)
			RequireSavedWrites(t, session, append(load.Stop(), saved))
		})
	}
}
