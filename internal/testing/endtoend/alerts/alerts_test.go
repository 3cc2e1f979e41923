package alerts_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/config/keyfile"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// The run includes a key rotation at the default interval.
func TestHealthyClusterFiresNoAlertAndFillsDashboard(t *testing.T) {
	f := startFixture(t, endtoend.Options{GatewayCount: 1})
	f.startAgent()
	f.startRotator("")
	f.serveMetricsFile(f.createBackup())
	f.startPrometheus()
	for startTime := time.Now(); time.Since(startTime) < alertTimeout; {
		f.RequireCommand(0, "kv", "get", testKey) // A new host needs a handshake and a call to the issuer.
		f.pollAlerts(startTime)
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(agenttest.ReadFile(t, deployDirectory+"/dashboard.json")), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	isNumber := func(result series) bool { return result.Value[1] != "NaN" }
	for _, panel := range dashboard.Panels {
		require.Len(t, panel.Targets, 1)
		expression := panel.Targets[0].Expr
		assert.True(t, slices.ContainsFunc(f.runQuery(expression), isNumber), "no data for %s", expression)
	}
}

func TestTwoFailedMembers(t *testing.T) {
	f := startFixture(t, endtoend.Options{GatewayCount: 1, RotationInterval: 4 * time.Minute})
	f.startAgent()
	f.startPrometheus()
	f.PauseReplicas(5)
	f.KillReplicas(6)
	f.waitForAlerts("NoSpareReplica", "GatewayLinkDown org6", "GatewayLinkDown org7", "KeyOverdue org6",
		"KeyOverdue org7", "MemberDisconnected org6", "MemberDisconnected org7")
}

// A host sends nothing to a member that it cannot reach, so only one that keeps its connections can be late.
func TestSilentMember(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.enableFaults(3)
	f.startAgent()
	f.startPrometheus()
	f.setFault(3, workload.Silent)
	f.waitForAlerts("MemberLate org4")
}

func TestDamagedStateWithoutQuorum(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	endtoend.PutValue(t, f.session, testKey, make([]byte, 50_000))
	token, err := f.session.CreateEnrollmentToken(endtoend.NewContext(t), "workload", alertTimeout)
	require.NoError(t, err)
	f.createBackup()
	f.createBackup() // Memory holds the changes of the last checkpoint.
	f.startPrometheus()
	f.KillReplicas(endtoend.AllMembers[1:]...)
	paths, err := filepath.Glob(filepath.Join(f.Companies[0].Replica.DataDirectory, "current/state/*.values"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{1}, len(agenttest.ReadFile(t, path))), 0o600))
	}
	f.startWorker(time.Second, func(ctx context.Context) error {
		_, err := client.Enroll(ctx, f.session.GetClient().GetTrust(), f.Companies[0].IssuerAddress, token)
		return err
	})
	f.waitForAlerts("NoQuorum", "ReplicaNotReady", "LogStalled", "IssuerCallsFailing",
		"StateDamageFound", "StateNotRepaired", "ReplicaAlarm")
}

func TestProposedSuspension(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.startPrometheus()
	f.RequireCommand(1, "member", "suspend", "org1")
	f.waitForAlerts("ProposalAgainstCompany")
}

func TestEscrowRequestAndRemovedHolder(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.startPrometheus()
	f.RequireCommand(1, "escrow", "put", "org2/default/key", "value", "--approvals", "4")
	f.RequireCommand(1, "escrow", "request", "org2/default/key", "--reason", "a test")
	for member := range 5 {
		f.RequireCommand(member, "member", "remove", "org7")
	}
	f.waitForAlerts("EscrowRequest", "EscrowWeakened")
}

func TestFailedIssuer(t *testing.T) {
	f := startFixture(t, endtoend.Options{RotationInterval: 5 * time.Minute})
	f.startPrometheus()
	f.KillIssuers(0)
	f.waitForAlerts("ProcessDown heptad-issuer", "IssuerUnreachable", "CertificateExpiring", "ReplicaAlarm")
}

func TestByzantineMembers(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.enableFaults(3)
	f.enableFaults(5)
	f.startAgent()
	f.startPrometheus()
	for f.SelectFromPrimary(0)[0] != 3 {
		f.forceViewChange()
	}
	f.setFault(3, workload.Equivocate)
	f.setFault(5, workload.ForgeReply)
	f.waitForAlerts("Equivocation org4", "MemberLying org6")
}

// forceViewChange pauses the primary until its successor has entered a later view.
func (f *fixture) forceViewChange() {
	view, members := f.GetStatus().View, f.SelectFromPrimary(0, 1)
	f.PauseReplicas(members[0])
	endtoend.PutValue(f.t, f.session, testKey, []byte("value"))
	f.ResumeReplicas(members[0])
	f.WaitForMembers("a later view", endtoend.AllMembers, func(_ int, status client.MemberStatus) bool {
		return status.View > view
	})
}

func TestRepeatedlyPausedPrimary(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.startPrometheus()
	for firstView := f.GetStatus().View; f.GetStatus().View < firstView+25; {
		f.forceViewChange()
	}
	f.waitForAlerts("FrequentViewChanges")
}

func TestRevokedKeysAndWrongClock(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.enableFaults(4)
	f.startPrometheus()
	f.setFault(4, clockStepFault)
	f.KillIssuers(6)
	for range 2 {
		f.RequireCommand(0, "member", "revoke", "org7")
	}
	f.waitForAlerts("MemberAwaitsKey org7", "ClockSkew org5")
}

func TestSlowAndFullDisk(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.enableFaults(0)
	f.startPrometheus()
	f.setFault(0, slowDiskFault)
	f.waitForAlerts("SlowDisk")
	f.setFault(0, fullDiskFault)
	f.waitForAlerts("DiskFull")
}

func TestSlowDisksOfTheQuorum(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	slowMembers := []int{4, 5, 6}
	for _, member := range slowMembers {
		f.enableFaults(member)
	}
	f.startAgent()
	f.startPrometheus()
	for _, member := range slowMembers {
		f.setFault(member, slowDiskFault)
	}
	f.allowedAlerts = []string{"SlowReads"} // A read can wait for a write of its key.
	f.waitForAlerts("MemberSlow org5", "MemberSlow org6", "MemberSlow org7", "SlowWrites")
	endtoend.WaitUntil(t, func() error {
		if output := f.RequireCommand(0, "status"); strings.Count(output, "It delays the quorum: 4 other") != 3 {
			return fmt.Errorf("expected three slow members in %s", output)
		}
		return nil
	})
}

func TestStarvedMembersOfTheQuorum(t *testing.T) {
	f := startFixture(t, endtoend.Options{})
	f.startAgent()
	f.startPrometheus()
	f.startWorker(100*time.Millisecond, func(context.Context) error {
		f.PauseReplicas(4, 5, 6)
		defer f.ResumeReplicas(4, 5, 6)
		time.Sleep(700 * time.Millisecond) // With a period of 500 ms, each read would arrive as the replicas resume.
		return nil
	})
	// No primary can commit during a pause.
	f.allowedAlerts = []string{
		"FrequentViewChanges", "SlowWrites", "MemberSlow org5", "MemberSlow org6", "MemberSlow org7",
	}
	f.waitForAlerts("SlowReads")
}

func TestExhaustedBudgets(t *testing.T) {
	f := startFixture(t, endtoend.Options{AuditLogBytes: 512 << 10})
	f.startPrometheus()
	for member := range 5 {
		f.RequireCommand(member, "proposal", "quota", "org1", "--max-keys", "1")
	}
	keys := make([]string, 100)
	for range 300 {
		for index := range keys {
			keys[index] = testKey + rand.Text() + rand.Text()
		}
		_, err := f.session.GetMany(endtoend.NewContext(t), keys...)
		require.NoError(t, err)
	}
	f.waitForAlerts("QuotaNearlyUsed keys", "AuditReadsDeleted")
}

func TestOverdueMaintenance(t *testing.T) {
	f := startFixture(t, endtoend.Options{GatewayCount: 1})
	company := f.Companies[0]
	f.saveExpiringKeyPair(pki.RoleGateway, f.loadGatewayConfig().CredentialFile)
	company.Replica.Stop()
	company.Issuer.Stop()
	pair := f.saveExpiringKeyPair(pki.RoleReplicaEnrollment, filepath.Join(company.Directory, provisioning.EnrollmentFile))
	certificatePath := filepath.Join(company.Directory, provisioning.EnrollmentCertificateFile)
	require.NoError(t, os.WriteFile(certificatePath, pki.EncodeChain(pair.Chain), 0o600))
	f.StartIssuers(0)
	f.StartReplicas(0)
	f.startRotator("exit 1")
	path := f.createBackup()
	backupTime := fmt.Sprint(time.Now().Add(-27 * time.Hour).Unix())
	metrics := regexp.MustCompile(`\d{10}`).ReplaceAllString(agenttest.ReadFile(t, path), backupTime)
	require.NoError(t, os.WriteFile(path, []byte(metrics), 0o600))
	f.serveMetricsFile(path)
	f.startPrometheus()
	f.waitForAlerts("AuthorityExpiring", "GatewayCertificateExpiring", "RotationOverdue command", "BackupOverdue")
}

// saveExpiringKeyPair writes a key pair of org1 that is valid for 30 days.
func (f *fixture) saveExpiringKeyPair(role pki.Role, path string) pki.KeyPair {
	root, err := config.LoadFile(filepath.Join(f.Companies[0].Directory, provisioning.RootFile), keyfile.DecodeAuthority)
	require.NoError(f.t, err)
	validity := pki.NewValidity(time.Now(), 30*24*time.Hour, time.Minute)
	pair, err := root.IssueKeyPair(role, "", signature.GenerateKey(rand.Reader), validity)
	require.NoError(f.t, err)
	require.NoError(f.t, config.SaveKeyPair(path, pair))
	return pair
}
