package restore_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// restoreBackup destroys five disks, and lets the first five companies approve.
func (d *drill) restoreBackup(source string) {
	d.destroyDisks()
	d.restoreStoppedCluster(source)
}

func (d *drill) restoreStoppedCluster(source string) {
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

func TestLaterRecoveryKeyOpensRestoredSecrets(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	source, outputDirectory, company := d.getPath("certified.backup"), d.getPath("root"), d.Companies[0]
	d.RequireCommand(0, "kv", "put", versionedKey, "value")
	d.RequireCommand(0, "backup", "create", source)
	d.RequireCommand(0, "company", "create-root", "--dir", company.Directory, "--output", outputDirectory)
	for member := 1; member <= 5; member++ {
		d.RequireCommand(member, "member", "replace-root", filepath.Join(outputDirectory, provisioning.DescriptionFile))
	}
	require.NoError(t, os.RemoveAll(filepath.Join(company.Directory, provisioning.OfflineDirectory)))
	output, err := exec.CommandContext(t.Context(), "cp", "-R", outputDirectory+"/.", company.Directory).CombinedOutput()
	require.NoError(t, err, string(output))
	for _, member := range endtoend.AllMembers {
		d.RequireCommand(member, "member", "list")
	}
	d.restoreBackup(source)
	endtoend.WaitUntil(t, func() error {
		if result := d.RunCommand(0, "company", "rewrap", "--recovery-key", filepath.Join(company.Directory, provisioning.RecoveryKeyFile)); result.ExitStatus != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}

func TestAuditExportsOutliveRestore(t *testing.T) {
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	session, source := d.OpenSession(0), d.getPath("certified.backup")
	var operations []client.Operation
	for index := range 512 {
		operations = append(operations, client.NewPut(fmt.Sprint("org1/default/", index), nil))
	}
	for range audit.AnchorInterval / len(operations) {
		_, err := session.Commit(endtoend.NewContext(t), operations...)
		require.NoError(t, err)
	}
	anchoredPath := d.saveAuditExport("--anchored")
	d.RequireCommand(0, "backup", "create", source)
	lostPath := d.saveAuditExport("--last", "1")
	d.requireRefusal("but the history ends at", 0, "audit", "--from-index", fmt.Sprint(2*audit.AnchorInterval))
	d.restoreBackup(source)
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
