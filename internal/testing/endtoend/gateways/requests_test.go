package gateways

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func TestEveryRequestPassesThroughTheConfiguredGateways(t *testing.T) {
	provider := jwtlogintest.NewProvider(t)
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2, JWTLogins: []config.JWTLogin{provider.BuildRule("job")}})
	company := cluster.Companies[0]
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, company.Gateways...)
	cluster.BlockEmbeddedGateways(0)
	const key = "org1/default/secret"

	t.Log("put, watch, and a get whose data key the issuer reads")
	writer := cluster.OpenSession(0)
	watcher, err := cluster.OpenSession(0).Watch(endtoend.NewContext(t), key, client.WatchOptions{})
	require.NoError(t, err)
	defer watcher.Close()
	for index, byteCount := range []int{1 << 20, 64} {
		value := make([]byte, byteCount)
		rand.Read(value)
		endtoend.PutValue(t, writer, key, value)
		endtoend.RequireValue(t, cluster.OpenSession(0), key, value)
		changes, err := watcher.Next(endtoend.NewContext(t))
		require.NoError(t, err)
		require.Len(t, changes, 1)
		require.EqualValues(t, index+1, changes[0].Version)
	}

	t.Log("commands")
	cluster.RequireCommand(0, "kv", "put", key, "from the CLI")
	require.Equal(t, "from the CLI", cluster.RequireCommand(0, "kv", "get", key))
	require.NotContains(t, cluster.RequireCommand(0, "status"), "unreachable")
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", "org1/job")
	require.Contains(t, cluster.RequireCommand(0, "audit"), key)
	backupPath := filepath.Join(t.TempDir(), "backup")
	cluster.RequireCommand(0, "backup", "create", backupPath)
	cluster.RequireCommand(0, "backup", "verify", backupPath)

	t.Log("JWT login")
	login, err := config.LoadClient(company.ClientConfigPath)
	require.NoError(t, err)
	loginPath := filepath.Join(t.TempDir(), "client.toml")
	login.CredentialFile, login.JWTFile = "", loginPath+".jwt"
	require.NoError(t, os.WriteFile(login.JWTFile, []byte(provider.SignToken(nil)), config.PrivateFileMode))
	require.NoError(t, config.Save(loginPath, login))
	require.Equal(t, "from the CLI", cluster.RequireCommand(0, "kv", "get", key, "--config", loginPath))

	t.Log("agent")
	caller := agenttest.StartAgent(t, agent.Config{ClientConfigPath: company.ClientConfigPath, Timeout: endtoend.OperationTimeout})
	caller.Require(t, http.StatusOK, http.MethodPut, "org1/data/default/agent", `{"data":{"a":"b"}}`)
	require.Equal(t, "b", caller.Require(t, http.StatusOK, http.MethodGet, "org1/data/default/agent", "").GetString(t, "data.data.a"))
	caller.Require(t, http.StatusOK, http.MethodGet, "sys/health", "")

	preferredCount, err := endtoend.SumGatewayMetric(company.Gateways[0], "request_packets_total")
	require.NoError(t, err)
	require.Positive(t, preferredCount)
	_, err = endtoend.FetchGatewayPage(company.Gateways[0], "/readyz")
	require.NoError(t, err)

	t.Log("no other path exists")
	for _, gateway := range company.Gateways {
		gateway.Stop()
	}
	endtoend.RequireNoAnswer(t, writer, key)
}

func TestEnrolledWorkloadUsesTheOperatorsGateways(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2})
	company, directory := cluster.Companies[0], t.TempDir()
	token := cluster.RunCommand(0, "workload", "token", "billing")
	require.Contains(t, token.Stderr, " --gateway "+company.GatewayAddresses.String()+" ")
	tokenPath := filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token.Stdout), config.PrivateFileMode))
	cluster.RequireCommand(0, "workload", "enroll", "--trust", company.TrustPath, "--issuer", company.IssuerAddress,
		"--gateway", company.GatewayAddresses.String(), "--token-file", tokenPath, "--dir", directory)
	enrolled, err := config.LoadClient(filepath.Join(directory, "client.toml"))
	require.NoError(t, err)
	require.Equal(t, company.GatewayAddresses, enrolled.GatewayAddress)
}
