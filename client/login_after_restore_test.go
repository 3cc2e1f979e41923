package client_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// startLoginCluster returns a cluster, and the path of a client configuration with a jwt_file.
func startLoginCluster(t *testing.T) (c *testCluster, configPath string) {
	c, provider, directory := startCluster(t), jwtlogintest.NewProvider(t), t.TempDir()
	c.jwtLogins, configPath = []config.JWTLogin{provider.BuildRule("ci")}, filepath.Join(directory, "client.toml")
	file := config.Client{TrustFile: c.trustFile, JWTFile: filepath.Join(directory, "jwt"), IssuerAddress: config.AddressList{c.getIssuerAddress(0)}, Company: "org1"}
	require.NoError(t, config.Save(configPath, &file))
	require.NoError(t, os.WriteFile(file.JWTFile, []byte(provider.SignToken(nil)), config.PrivateFileMode))
	return c, configPath
}

// reportRestore makes the replicas answer each check of an issuer for which isSelected holds as a restored cluster does.
func (c *testCluster) reportRestore(isSelected func() bool) {
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetIssuerCheck() != nil && isSelected() {
			return replicatest.BuildRefusal(request.RequestId, wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED)
		}
		return reply
	}, allMembers...)
}

func TestAgentOutlastsFirstLoginAtRestoredCluster(t *testing.T) {
	c, configPath := startLoginCluster(t)
	c.reportRestore(func() bool { return true })
	caller := agenttest.StartConfiguredAgent(t, agent.Config{ClientConfigPath: configPath, TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: testTimeout})
	caller.Require(t, 503, "GET", "sys/health", "")
}

func TestSyncOutlastsFirstLoginAtRestoredCluster(t *testing.T) {
	const exitDenied = 5
	c, configPath := startLoginCluster(t)
	var checkCount atomic.Int64
	c.reportRestore(func() bool { return checkCount.Add(1) <= int64(len(c.Replicas)) })
	// It has no grant, so it ends with its first verified read.
	require.Equal(t, exitDenied, cli.Run([]string{"sync", "org2/default", t.TempDir(), "--config", configPath, "--timeout", testTimeout.String()}))
	require.Greater(t, checkCount.Load(), int64(len(c.Replicas)))
}
