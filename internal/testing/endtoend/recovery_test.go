package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/node"
)

func TestSavedWritesSurviveKillingAllReplicas(t *testing.T) {
	for name, options := range map[string]Options{"whole log": {}, "checkpoint and truncated log": {HasShortLog: true}} {
		t.Run(name, func(t *testing.T) {
			cluster := StartCluster(t, options)
			session := cluster.OpenSession(0)
			var writes []SavedWrite
			// Later rounds crash replicas whose logs already contain a recovery from a crash.
			for range 3 {
				load := StartLoad(t, 8, session)
				load.WaitForProgress(20)
				cluster.KillReplicas(AllMembers...)
				writes = append(writes, load.Stop()...)
				cluster.StartReplicas(AllMembers...)
				RequireSavedWrites(t, session, writes)
			}
			cluster.WaitUntilServing(AllMembers...)
		})
	}
}

func TestSavedWritesSurviveOutageLongerThanEveryCertificate(t *testing.T) {
	const rotationInterval = 4 * time.Second
	cluster := StartCluster(t, Options{RotationInterval: rotationInterval})
	session := cluster.OpenSession(0)
	load := StartLoad(t, 4, session)
	cluster.WaitForMembers("a first rotation", AllMembers, func(_ int, status client.MemberStatus) bool { return status.KeyGeneration > 0 })
	load.WaitForProgress(3)
	cluster.KillReplicas(AllMembers...)
	cluster.KillIssuers(AllMembers...)
	writes := load.Stop()

	// A certificate lasts two intervals (K2). The third covers the clock skew and X.509's rounding.
	time.Sleep(3 * rotationInterval)
	cluster.StartIssuers(AllMembers...)
	cluster.StartReplicas(AllMembers...)

	RequireSavedWrites(t, session, writes)
	RequireSavedWrites(t, cluster.OpenSession(0), writes[:1]) // A new client has no cached data key.
	cluster.WaitUntilServing(AllMembers...)
	lastReceipt := writes[len(writes)-1].Receipt
	WaitUntil(t, func() error {
		for _, signer := range PutValue(t, session, "org1/default/after-outage", []byte("value")).Receipt.Signers {
			if signer.PublicKey == FindSigningKey(lastReceipt, signer.Company) {
				return fmt.Errorf("%s has not replaced its expired signing key", signer.Company)
			}
		}
		return nil
	})
}

// A replica loses its part in a saved write while only four others run. It can copy their state, but
// cannot have fresh keys ordered (C5), so any vote or answer from it would complete a quorum.
func TestReplicaWithLostDataCatchesUpBeforeItVotesOrAnswers(t *testing.T) {
	const target, targetCompany, key = 3, "org4", "org1/default/credential"
	intactMembers := []int{0, 1, 2, 4}
	for name, testCase := range map[string]struct{ isRolledBack, needsSnapshot bool }{
		"wiped":                               {},
		"wiped after log truncation":          {needsSnapshot: true},
		"rolled back":                         {isRolledBack: true},
		"rolled back to before the log start": {isRolledBack: true, needsSnapshot: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := StartCluster(t, Options{HasShortLog: testCase.needsSnapshot})
			session := cluster.OpenSession(0)
			directory, oldCopy := cluster.Companies[target].Replica.DataDirectory, filepath.Join(t.TempDir(), "old-copy")
			first := PutValue(t, session, key, []byte("old"))
			cluster.WaitUntilExecuted(first.Receipt.Sequence, target)
			if testCase.isRolledBack {
				cluster.KillReplicas(target)
				require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
				cluster.StartReplicas(target)
				cluster.WaitUntilServing(target)
			}

			cluster.KillReplicas(5, 6)
			load := StartLoad(t, 4, session)
			load.WaitForProgress(10)
			if testCase.needsSnapshot {
				cluster.WaitForCheckpoints(6, intactMembers...)
			}
			saved := PutValue(t, session, key, []byte("new"))
			writes := append(load.Stop(), saved)
			oldKey := FindSigningKey(saved.Receipt, targetCompany)
			require.NotEmpty(t, oldKey)
			cluster.WaitForPositionReport(target)

			cluster.WipeReplicas(target)
			if testCase.isRolledBack {
				require.NoError(t, os.Rename(oldCopy, directory))
			}
			sequenceBefore := cluster.WaitForStableSequence()
			// With its peers paused, only the issuer's record can tell the target that its disk is old (C3).
			cluster.PauseReplicas(intactMembers...)
			cluster.StartReplicas(target)
			cluster.WaitForMembers("a recovering replica", []int{target}, func(_ int, status client.MemberStatus) bool {
				require.False(t, status.IsServing)
				return status.IsRecovering
			})
			cluster.ResumeReplicas(intactMembers...)
			RequireNoAnswer(t, session, key)
			// Holding the data is not enough, because the replica may have forgotten votes.
			cluster.WaitUntilExecuted(saved.Receipt.Sequence, target)
			RequireNoAnswer(t, session, key)
			status := cluster.GetStatus().Members[target]
			require.False(t, status.IsServing)
			require.Equal(t, testCase.needsSnapshot, CountNotices(status, node.NoticeSnapshotInstalled) > 0)
			require.Equal(t, sequenceBefore, cluster.WaitForStableSequence(), "a block was committed, which needs the target's vote")

			// A fifth intact replica lets the target install keys. Without it again, every quorum needs the target.
			cluster.StartReplicas(5)
			cluster.WaitUntilServing(5, target)
			cluster.KillReplicas(5)
			RequireSavedWrites(t, session, writes)
			newKey := FindSigningKey(PutValue(t, session, key, []byte("newer")).Receipt, targetCompany)
			require.NotEmpty(t, newKey)
			require.NotEqual(t, oldKey, newKey)
		})
	}
}
