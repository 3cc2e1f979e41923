package restore_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// restoreBackup destroys five disks, and lets the first five companies approve.
func (d *drill) restoreBackup(source string) {
	d.destroyDisks()
	d.RequireCommand(0, "restore", "plan", "--dir", d.Companies[0].Directory, "--source", source, "--output", d.getPath("plan.bin"))
	for member := range 5 {
		d.RequireCommand(member, d.buildApproveCommand(member, source)...)
	}
	d.applyAndStart(source, 6, 0, 1, 2, 3, 4)
}

func (d *drill) saveAuditExport(flags ...string) (path string) {
	path = filepath.Join(d.t.TempDir(), "audit.jsonl")
	require.NoError(d.t, os.WriteFile(path, []byte(d.RequireCommand(0, append([]string{"audit"}, flags...)...)), 0o600))
	return path
}

// Each preparation runs before the backup, and returns a function that runs after it. That one returns the
// check of the restored cluster. They share one restore, because it starts 28 processes.
func TestRestoreOfBackup(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	source := d.getPath("certified.backup")
	continuations := []func() func(){
		d.prepareTokens(), d.prepareScopes(source), d.prepareAuditExports(), d.prepareNewRoot(),
	}
	d.RequireCommand(0, "backup", "create", source)
	var checks []func()
	for _, continuation := range continuations {
		checks = append(checks, continuation())
	}
	d.restoreBackup(source)
	for _, check := range checks {
		check()
	}
}

// prepareNewRoot checks that the recovery key of a root from the lost history opens the restored secrets.
func (d *drill) prepareNewRoot() func() func() {
	const member, key = 3, "org4/default/key"
	d.RequireCommand(member, "kv", "put", key, "value")
	return func() func() {
		outputDirectory, company := d.getPath("root"), d.Companies[member]
		d.RequireCommand(member, "company", "create-root", "--dir", company.Directory, "--output", outputDirectory)
		for _, approver := range []int{0, 1, 2, 4, 5} {
			d.RequireCommand(approver, "member", "replace-root", filepath.Join(outputDirectory, provisioning.DescriptionFile))
		}
		require.NoError(d.t, os.RemoveAll(filepath.Join(company.Directory, provisioning.OfflineDirectory)))
		command := exec.CommandContext(d.t.Context(), "cp", "-R", outputDirectory+"/.", company.Directory)
		output, err := command.CombinedOutput()
		require.NoError(d.t, err, string(output))
		for _, other := range endtoend.AllMembers {
			d.RequireCommand(other, "member", "list")
		}
		return func() {
			endtoend.WaitUntil(d.t, func() error {
				recoveryKeyPath := d.getCompanyPath(member, provisioning.RecoveryKeyFile)
				if result := d.RunCommand(member, "company", "rewrap", "--recovery-key", recoveryKeyPath); result.ExitStatus != 0 {
					return errors.New(result.Stderr)
				}
				return nil
			})
			require.Equal(d.t, "value", d.RequireCommand(member, "kv", "get", key))
		}
	}
}

// prepareTokens checks that the restore ends every enrollment token and secret ID, although its source has no record of
// their use.
func (d *drill) prepareTokens() func() func() {
	t, company := d.t, d.Companies[0]
	createToken := func(name string) string {
		token, err := d.OpenSession(0).CreateEnrollmentToken(endtoend.NewContext(t), name, time.Hour)
		require.NoError(t, err)
		return token
	}
	enrollWorkload := func(token string) error {
		trust, err := client.LoadTrust(company.TrustPath)
		require.NoError(t, err)
		_, err = client.Enroll(endtoend.NewContext(t), trust, company.IssuerAddress, token)
		return err
	}
	spent, unspent := createToken("spent"), createToken("unspent")
	limited, unlimited := d.createSecretID(1), d.createSecretID(0)
	return func() func() {
		require.NoError(t, d.logInWithSecretID(limited))
		require.NoError(t, enrollWorkload(spent))
		return func() {
			require.NoError(t, enrollWorkload(createToken("later")))
			for _, token := range []string{spent, unspent} {
				require.ErrorContains(t, enrollWorkload(token), "unknown enrollment token")
			}
			for _, secretID := range []string{limited, unlimited} {
				require.ErrorIs(t, d.logInWithSecretID(secretID), client.ErrDenied)
			}
			require.NoError(t, d.logInWithSecretID(d.createSecretID(1)))
		}
	}
}

// prepareScopes checks that grants on a prefix and on the company end, and that the access file returns them.
func (d *drill) prepareScopes(source string) func() func() {
	const prefix, key, deniedStatus = "org1/default/pay/", "org1/default/pay/db", 5
	d.RequireCommand(0, "kv", "put", key, "value")
	for _, grantee := range []string{"org2", "org3"} {
		d.RequireCommand(0, "namespace", "grant", prefix, grantee, "--ttl", "1h")
	}
	d.RequireCommand(0, "namespace", "grant", "org1", "org1/auditor", "--permission", "audit-backup")
	d.RequireCommand(0, "namespace", "grant", "org1/default", "org1/heptad/group/leads", "--permission", "admin")
	expected := d.RequireCommand(0, "access", "export")
	return func() func() {
		d.RequireCommand(0, "namespace", "revoke", prefix, "org3")
		return func() {
			require.NotContains(d.t, d.RequireCommand(0, "access", "export"), "[[grant]]")
			require.Equal(d.t, deniedStatus, d.RunCommand(1, "kv", "get", key).ExitStatus)
			d.applySourceAccess(0, source, "org3")
			require.Equal(d.t, "value", d.RequireCommand(1, "kv", "get", key))
			require.Equal(d.t, deniedStatus, d.RunCommand(2, "kv", "get", key).ExitStatus)
			d.applySourceAccess(0, source)
			require.Equal(d.t, expected, d.RequireCommand(0, "access", "export"))
		}
	}
}

// prepareAuditExports checks that anchored exports outlive the restore.
func (d *drill) prepareAuditExports() func() func() {
	t, session := d.t, d.OpenSession(0)
	var operations []client.Operation
	for index := range 512 {
		operations = append(operations, client.NewPut(fmt.Sprint("org1/default/", index), nil))
	}
	for range audit.AnchorInterval / len(operations) {
		_, err := session.Commit(endtoend.NewContext(t), operations...)
		require.NoError(t, err)
	}
	anchoredPath := d.saveAuditExport("--anchored")
	return func() func() {
		lostPath := d.saveAuditExport("--last", "1")
		d.requireRefusal("but the history ends at", 0, "audit", "--from-index", fmt.Sprint(2*audit.AnchorInterval))
		return func() { d.requireAuditContinuation(anchoredPath, lostPath) }
	}
}

func (d *drill) requireAuditContinuation(anchoredPath, lostPath string) {
	t := d.t
	d.RequireCommand(0, "kv", "put", "org1/default/after-restore", "value")
	require.Contains(t, d.RequireCommand(0, "audit", "verify", anchoredPath), "entries 1 to 16384")
	d.requireRefusal("the cluster was restored", 0, "audit", "verify", lostPath)
	continuation := d.RunCommand(0, "audit", "--from-index", fmt.Sprint(audit.AnchorInterval+1))
	require.Equal(t, 1, continuation.ExitStatus)
	require.Contains(t, continuation.Stderr, "The cluster was restored")
	require.Contains(t, continuation.Stdout, "after-restore")
	require.Empty(t, d.RequireCommand(0, "audit", "--anchored"))
	for _, flags := range [][]string{{}, {"--since", "1h"}, {"--last", "1000"}} {
		d.RequireCommand(0, "audit", "verify", d.saveAuditExport(flags...))
	}
}

func (d *drill) createSecretID(useCount int64) string {
	operator := d.OpenSession(0)
	_, err := operator.CreateAppRole(endtoend.NewContext(d.t), client.AppRole{Name: "job", RoleID: "job", Workload: "job"})
	require.NoError(d.t, err)
	secretID, err := operator.CreateSecretID(endtoend.NewContext(d.t), "job", client.SecretIDOptions{UseCount: &useCount})
	require.NoError(d.t, err)
	return secretID.Value
}

func (d *drill) logInWithSecretID(secretID string) error {
	_, err := d.OpenSession(0).GetClient().ObtainCredential(endtoend.NewContext(d.t), client.LoginConfig{
		Company: "org1", IssuerAddress: d.Companies[0].IssuerAddress,
		AppRole: &client.AppRoleLogin{RoleID: "job", GetSecretID: func() (string, error) { return secretID, nil }},
	})
	return err
}
