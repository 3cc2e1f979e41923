// Package knownbugs holds the expected failures of open bugs that need a running cluster.
package knownbugs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	// podAudience selects a login rule whose certificates expire within seconds.
	podAudience = "pods"
)

var timeoutFlag = "--timeout=" + endtoend.OperationTimeout.String()

func TestMain(m *testing.M) { endtoend.RunTests(m) }

// fixture is one cluster, with a session and an agent for org1's operator.
type fixture struct {
	*endtoend.Cluster
	session  *client.Session
	caller   agenttest.Caller
	provider *jwtlogintest.Provider
}

func TestKnownBugs(t *testing.T) {
	f := &fixture{provider: jwtlogintest.NewProvider(t)}
	podRule := f.provider.BuildRule("pod/{sub}")
	podRule.Audience, podRule.CertificateLifetime = podAudience, &config.Duration{Duration: 5 * time.Second}
	rules := []config.JWTLogin{f.provider.BuildRule("ci/{sub}"), podRule}
	f.Cluster = endtoend.StartCluster(t, endtoend.Options{JWTLogins: rules})
	f.session = f.OpenSession(0)
	agentConfig := agent.Config{ClientConfigPath: f.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout}
	f.caller = agenttest.StartAgent(t, agentConfig)
	t.Run("SharedDataKeyCache", f.testSharedDataKeyCache)
	t.Run("ScanIncludesGrantedPrefixes", f.testScanIncludesGrantedPrefixes)
	t.Run("SyncOfOneKeyKeepsOtherFiles", f.testSyncOfOneKeyKeepsOtherFiles)
	t.Run("RollbackUndeletesNoUnreadableVersion", f.testRollbackUndeletesNoUnreadableVersion)
	t.Run("ExecIgnoresUnselectedUnreadableKey", f.testExecIgnoresUnselectedUnreadableKey)
	t.Run("SyncKeepsFilesAfterRenameOfWorkload", f.testSyncKeepsFilesAfterRenameOfWorkload)
	t.Run("BackupIsReadableAfterLossOfWrappingKey", f.testBackupIsReadableAfterLossOfWrappingKey)
}

// requireSuccess runs heptad as org1's operator, and returns its standard output.
func (f *fixture) requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	result := f.RunCommand(0, append(arguments, timeoutFlag)...)
	require.Zero(t, result.ExitStatus, "%v: %s", arguments, result.Stderr)
	return result.Stdout
}

func (f *fixture) commitOperations(t *testing.T, operations ...client.Operation) {
	t.Helper()
	_, err := f.session.Commit(endtoend.NewContext(t), operations...)
	require.NoError(t, err)
}

func (f *fixture) getMetadata(t *testing.T, key string) client.KeyMetadata {
	t.Helper()
	metadata, err := f.session.GetMetadata(endtoend.NewContext(t), key)
	require.NoError(t, err)
	return metadata
}
