package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
)

func (f *fixture) testBackupIsReadableAfterLossOfWrappingKey(t *testing.T) {
	const member, key, otherKey = 1, "org2/default/password", "org2/default/token"
	company, backupPath := f.Companies[member], filepath.Join(t.TempDir(), "backup")
	getPath := func(name string) string { return filepath.Join(company.Directory, name) }
	runCommand := func(arguments ...string) { f.RequireCommand(member, append(arguments, timeoutFlag)...) }
	runCommand("namespace", "grant", key, "org2/billing")
	runCommand("kv", "put", key, "value")
	runCommand("kv", "put", otherKey, "other")
	runCommand("backup", "create", backupPath)

	f.KillIssuers(member)
	f.KillReplicas(member)
	require.NoError(t, os.Remove(getPath(provisioning.IssuerWrappingKeyFile)))
	f.RequireCommand(member, "company", "reissue", "--dir", company.Directory, "--root", getPath(provisioning.RootFile))
	f.StartIssuers(member)
	f.StartReplicas(member)
	runCommand("company", "publish-keys", getPath(provisioning.DescriptionFile))
	runCommand("company", "rewrap", "--recovery-key", getPath(provisioning.RecoveryKeyFile))
	runCommand("kv", "get", key)

	runCommand("kv", "purge", key)
	runCommand("kv", "purge", otherKey)
	runCommand("namespace", "delete", key)
	result := f.RunCommand(member, "kv", "restore", "org2/default/", "--from-backup", backupPath, timeoutFlag)
	require.Equal(t, 1, result.ExitStatus, result.Stderr)
	require.Contains(t, result.Stderr, "--recovery-key")
	require.Contains(t, f.RequireCommand(member, "kv", "get", otherKey, timeoutFlag), "other")

	runCommand("kv", "restore", key, "--from-backup", backupPath, "--recovery-key", getPath(provisioning.RecoveryKeyFile))
	require.Contains(t, f.RequireCommand(member, "kv", "get", key, timeoutFlag), "value")
}
