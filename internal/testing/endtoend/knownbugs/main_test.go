// Package knownbugs holds the expected failures of open bugs that need a running cluster.
package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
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
	rules := []config.JWTLogin{f.provider.BuildRule("ci/{sub}")}
	f.Cluster = endtoend.StartCluster(t, endtoend.Options{JWTLogins: rules})
	f.session = f.OpenSession(0)
	agentConfig := agent.Config{ClientConfigPath: f.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout}
	f.caller = agenttest.StartAgent(t, agentConfig)
	t.Run("SharedDataKeyCache", f.testSharedDataKeyCache)
	t.Run("RollbackUndeletesNoUnreadableVersion", f.testRollbackUndeletesNoUnreadableVersion)
	t.Run("BackupIsReadableAfterLossOfWrappingKey", f.testBackupIsReadableAfterLossOfWrappingKey)
}

// requireSuccess runs heptad as org1's operator, and returns its standard output.
func (f *fixture) requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	result := f.RunCommand(0, append(arguments, timeoutFlag)...)
	require.Zero(t, result.ExitStatus, "%v: %s", arguments, result.Stderr)
	return result.Stdout
}

func (f *fixture) getMetadata(t *testing.T, key string) client.KeyMetadata {
	t.Helper()
	metadata, err := f.session.GetMetadata(endtoend.NewContext(t), key)
	require.NoError(t, err)
	return metadata
}
