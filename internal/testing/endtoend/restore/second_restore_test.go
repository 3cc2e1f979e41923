package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// The second source was taken after the first restore, and before org1 confirmed it.
func TestSecondRestoreKeepsWhatTheFirstConfirmationSaved(t *testing.T) {
	const deniedStatus = 5
	d := &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()}
	running := endtoend.AllMembers
	restoreBackup := func(source string, approvers ...int) {
		d.KillReplicas(running...)
		d.KillIssuers(endtoend.AllMembers...)
		d.WipeReplicas(endtoend.AllMembers...)
		d.directory, running = t.TempDir(), approvers
		d.RequireCommand(1, "restore", "plan", "--dir", d.Companies[1].Directory, "--source", source, "--output", d.getPath("plan.bin"))
		for _, member := range approvers {
			d.RequireCommand(member, d.buildApproveCommand(member, source)...)
		}
		for _, member := range endtoend.AllMembers {
			d.RequireCommand(member, d.buildApplyCommand(member, source, approvers...)...)
		}
		d.StartIssuers(endtoend.AllMembers...)
		d.StartReplicas(approvers...)
	}
	revoked, kept, first, second := d.enrollWorkload("revoked"), d.enrollWorkload("kept"), d.getPath("first.backup"), d.getPath("second.backup")
	d.RequireCommand(0, "kv", "put", versionedKey, "value")
	d.RequireCommand(1, "backup", "create", first)
	d.RequireCommand(0, "workload", "revoke", "org1/revoked")
	restoreBackup(first, 1, 2, 3, 4, 5)
	d.RequireCommand(1, "backup", "create", second)
	d.RequireCommand(0, d.buildRootCommand(0, "confirm")...)
	require.Contains(t, d.RequireCommand(0, d.buildRootCommand(0, "holds")...), "org1.example/revoked", "a journal's entry has become permanent")

	restoreBackup(second, 0, 1, 2, 3, 4, 5)
	d.distributeTrust(revoked, kept)
	require.Equal(t, deniedStatus, d.RunCommand(0, "kv", "get", versionedKey, "--config", kept).ExitStatus, "the approval has confirmed")
	d.RequireCommand(0, d.buildRootCommand(0, "confirm")...)
	require.Equal(t, "value", d.RequireCommand(0, "kv", "get", versionedKey, "--config", kept))
	require.Equal(t, deniedStatus, d.RunCommand(0, "kv", "get", versionedKey, "--config", revoked).ExitStatus)
}
