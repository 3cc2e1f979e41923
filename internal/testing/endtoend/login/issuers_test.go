package login

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestEitherIssuerServesCommandsAndDetectsRollback(t *testing.T) {
	const target = 0
	cluster := startCluster(t, endtoend.Options{IssuerCount: 2})
	company := cluster.Companies[target]
	waitForPositionReport := func() {
		load := endtoend.StartLoad(t, 1, cluster.OpenSession(1))
		cluster.WaitForPositionReport(target)
		load.Stop()
	}
	token := cluster.RequireCommand(target, "workload", "token", "ci/web")
	enrollWorkload := func() endtoend.CommandResult {
		tokenPath := filepath.Join(t.TempDir(), "token")
		writeFile(t, tokenPath, token)
		return cluster.RunCommand(target, "workload", "enroll", "--trust", company.TrustPath, "--issuer", company.IssuerAddresses.String(), "--token-file", tokenPath, "--dir", t.TempDir())
	}
	require.Zero(t, enrollWorkload().ExitStatus)
	require.Equal(t, exitDenied, enrollWorkload().ExitStatus)

	// The second issuer hangs, and then misses everything after the copy of the disk.
	require.NoError(t, company.Issuers[1].Pause())
	require.Equal(t, secretValue, cluster.RequireCommand(target, "kv", "get", secretKey))
	waitForPositionReport()
	require.NoError(t, company.Issuers[1].Kill())
	cluster.KillReplicas(target)
	oldCopy := filepath.Join(t.TempDir(), "replica")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(company.Replica.DataDirectory)))
	cluster.StartReplicas(target)
	cluster.WaitUntilServing(target)
	waitForPositionReport()

	cluster.WipeReplicas(target)
	require.NoError(t, os.Rename(oldCopy, company.Replica.DataDirectory))
	cluster.KillIssuers(target)
	require.NoError(t, company.Issuers[1].Start())
	require.Equal(t, secretValue, cluster.RequireCommand(target, "kv", "get", secretKey))
	// With its peers paused, only the issuer's record can tell the replica that its disk is old.
	cluster.PauseReplicas(endtoend.AllMembers[1:]...)
	require.NoError(t, company.Replica.Start())
	waitForLog := func(expected string) {
		endtoend.WaitUntil(t, func() error {
			if tail := company.Replica.ReadLogTail(); !strings.Contains(tail, expected) {
				return fmt.Errorf("the replica has not logged %q: %s", expected, tail)
			}
			return nil
		})
	}
	waitForLog("or all issuers confirm its disk")
	cluster.WaitForMembers("an alarm", []int{target}, func(_ int, status client.MemberStatus) bool {
		return slices.Contains(status.Alarms, "one of its issuers has not confirmed its disk (C3)")
	})
	cluster.StartIssuers(target)
	waitForLog("but the issuer has seen")
	cluster.WaitForMembers("a recovering replica", []int{target}, func(_ int, status client.MemberStatus) bool { return status.IsRecovering })
	cluster.ResumeReplicas(endtoend.AllMembers[1:]...)
	cluster.WaitUntilServing(target)
}
