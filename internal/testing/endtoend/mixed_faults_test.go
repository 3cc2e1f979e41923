package endtoend

import (
	"testing"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// Key rotation, view change and state transfer overlap, with at most two members faulty at a time.
func TestFaultsDuringRotationAndLogTruncation(t *testing.T) {
	cluster := StartCluster(t, Options{RotationInterval: 4 * time.Second, HasShortLog: true})
	session := cluster.OpenSession(0)
	load := StartLoad(t, 4, session)
	for offset := 1; offset < ReplicaCount; offset++ {
		victims := cluster.SelectFromPrimary(0, offset)
		wiped, paused := victims[offset%2], victims[1-offset%2]
		t.Logf("%s: wiping member %d, pausing member %d", time.Now().Format(time.StampMilli), wiped, paused)
		cluster.WipeReplicas(wiped)
		cluster.PauseReplicas(paused)
		load.WaitForProgress(30)
		cluster.StartReplicas(wiped)
		load.WaitForProgress(30)
		cluster.ResumeReplicas(paused)
		cluster.WaitUntilServing(AllMembers...)
	}
	RequireSavedWrites(t, session, load.Stop())
}

func TestMembersReturnAfterIssuerOutageLongerThanTheirCertificates(t *testing.T) {
	cluster := StartCluster(t, Options{RotationInterval: 4 * time.Second})
	session := cluster.OpenSession(6)
	load := StartLoad(t, 2, session)
	load.WaitForProgress(3)

	victims := []int{0, 1} // The first two primaries.
	cluster.KillIssuers(victims...)
	cluster.WaitForMembers("an expired certificate", victims, func(_ int, status client.MemberStatus) bool { return !status.IsServing })
	load.WaitForProgress(10)
	cluster.StartIssuers(victims...)
	cluster.WaitUntilServing(victims...)

	cluster.KillReplicas(2, 3) // Every quorum now needs both victims.
	load.WaitForProgress(10)
	RequireSavedWrites(t, session, load.Stop())
}
