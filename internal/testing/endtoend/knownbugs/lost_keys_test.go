package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func (f *fixture) testBackupIsReadableAfterLossOfWrappingKey(t *testing.T) {
	const member, key = 1, "org2/default/password"
	company, backupPath := f.Companies[member], filepath.Join(t.TempDir(), "backup")
	getPath := func(name string) string { return filepath.Join(company.Directory, name) }
	runCommand := func(arguments ...string) { f.RequireCommand(member, append(arguments, timeoutFlag)...) }
	runCommand("namespace", "grant", key, "org2/billing")
	runCommand("kv", "put", key, "value")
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
	runCommand("namespace", "delete", key)
	// The command has no flag for the recovery key.
	result := f.RunCommand(member, "kv", "restore", key, "--from-backup", backupPath, timeoutFlag)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, result.ExitStatus, result.Stderr) })
}
