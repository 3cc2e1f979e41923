package delivery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) testQuotaKeepsOmittedLimits(t *testing.T) {
	for _, flags := range [][]string{{"--max-keys=123456", "--max-bytes=99"}, {"--max-bytes=0"}} {
		for member := range 5 {
			f.RequireCommand(member, addTimeout(append([]string{"proposal", "quota", "org7"}, flags...))...)
		}
	}
	quota := f.RequireCommand(6, "quota", "show", "--json")
	require.Contains(t, quota, `"max_keys": 123456,`)
	require.NotContains(t, quota, `"max_bytes": 99,`)
	f.requireStatus(t, 2, "proposal", "quota", "org7")
}

func (f *fixture) testSyncRemovesFilesAfterDenial(t *testing.T) {
	const namespace = "org1/withdrawn"
	f.requireStatus(t, 0, "namespace", "create", namespace)
	f.requireStatus(t, 0, "namespace", "grant", namespace, "org2")
	f.putValue(t, namespace+"/key", "value")
	directories, configFlag := []string{t.TempDir(), t.TempDir()}, "--config="+f.Companies[1].ClientConfigPath
	follower := f.startProcess(t, "sync", namespace, directories[0], configFlag)
	follower.waitForOutput(t, "written key", 1)
	f.requireStatus(t, 0, "sync", namespace, directories[1], "--once", configFlag)
	foreignPath := filepath.Join(directories[1], "foreign")
	require.NoError(t, os.WriteFile(foreignPath, nil, 0o600))

	f.requireStatus(t, 0, "namespace", "revoke", namespace, "org2")
	f.requireStatus(t, 5, "sync", namespace, directories[1], "--once", configFlag)
	require.NoFileExists(t, filepath.Join(directories[1], "key"))
	require.FileExists(t, foreignPath)
	follower.waitForOutput(t, "removed key", 1)
	require.NoFileExists(t, filepath.Join(directories[0], "key"))
}
