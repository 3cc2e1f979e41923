package agent_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func writeTokenKeys(t testing.TB, path string, keys ...string) string {
	require.NoError(t, config.WriteFile(path, []byte(strings.Join(keys, "\n")), config.PrivateFileMode))
	return path
}

func generateTokenKey() string { return rand.Text() + rand.Text() }

func (f *fixture) startBatchAgent(t *testing.T, keyPath string, loginLimit int) agenttest.Caller {
	agentConfig := f.config
	agentConfig.TokenKeyPath, agentConfig.LoginLimit = keyPath, loginLimit
	return agenttest.StartConfiguredAgent(t, agentConfig)
}

func (f *fixture) obtainToken(t *testing.T, caller agenttest.Caller, name string) string {
	return caller.Require(t, 200, "PUT", jwtLoginPath, f.buildLastingLoginBody(name)).GetString(t, "auth.client_token")
}

func (f *fixture) testBatchTokens(t *testing.T) {
	const path, id = "org1/data/batch/key", idPrefix + "lasting/batch"
	_, err := f.session.CreateNamespace(endtoend.NewContext(t), "org1/batch", client.Grant{Grantee: id, Permission: client.PermissionReadWrite})
	require.NoError(t, err)
	oldKey, newKey := generateTokenKey(), generateTokenKey()
	secondKeyPath := writeTokenKeys(t, filepath.Join(t.TempDir(), "keys"), newKey, oldKey)
	first := f.startBatchAgent(t, writeTokenKeys(t, filepath.Join(t.TempDir(), "keys"), oldKey), 0)
	second := f.startBatchAgent(t, secondKeyPath, 0)

	oldToken, newToken := f.obtainToken(t, first, "batch"), f.obtainToken(t, second, "batch")
	caller := second.WithToken(oldToken)
	caller.Require(t, 200, "PUT", path, smallWrite)
	first.WithToken(oldToken).Require(t, 200, "GET", path, "")
	lookup := caller.Require(t, 200, "GET", lookupPath, "")
	require.Equal(t, "batch", lookup.GetString(t, "data.type"))
	require.Equal(t, "false", lookup.GetJSON(t, "data.renewable"))
	require.Equal(t, id, lookup.GetString(t, "data.meta.spiffe_id"))
	caller.Require(t, 400, "PUT", "auth/token/renew-self", "")
	caller.Require(t, 400, "PUT", "auth/token/revoke-self", "")

	second.WithToken(f.obtainToken(t, first, "batch-other")).Require(t, 403, "GET", path, "")
	first.WithToken(newToken).Require(t, 403, "GET", path, "")
	f.WithToken(oldToken).Require(t, 403, "GET", path, "")
	for _, damaged := range []string{"hpb1.", "hpb1.!", oldToken[:len(oldToken)-4], oldToken[:9] + oldToken[5:]} {
		second.WithToken(damaged).Require(t, 403, "GET", path, "")
	}

	longChild := first.WithToken(oldToken).Require(t, 200, "PUT", "auth/token/create", `{"ttl":"24h"}`)
	seconds, err := strconv.Atoi(longChild.GetJSON(t, "auth.lease_duration"))
	require.NoError(t, err)
	require.LessOrEqual(t, seconds, 3600)
	second.WithToken(longChild.GetString(t, "auth.client_token")).Require(t, 200, "GET", path, "")
	shortChild := first.WithToken(oldToken).Require(t, 200, "PUT", "auth/token/create", `{"ttl":"3s"}`)
	waitForStatus(t, second.WithToken(shortChild.GetString(t, "auth.client_token")), 403, path)

	subscription := subscribeToEvents(t, caller, "*")
	writeTokenKeys(t, secondKeyPath, newKey)
	waitForStatus(t, caller, 403, path)
	requirePolicyClosure(t, subscription)
	second.WithToken(newToken).Require(t, 200, "GET", path, "")
	_, err = f.session.RevokeWorkload(endtoend.NewContext(t), id)
	require.NoError(t, err)
	second.WithToken(newToken).Require(t, 403, "GET", path, "")
}

// testBatchSessionEviction evicts sessions while requests use them.
func (f *fixture) testBatchSessionEviction(t *testing.T) {
	caller := f.startBatchAgent(t, writeTokenKeys(t, filepath.Join(t.TempDir(), "keys"), generateTokenKey()), 2)
	var tokens []string
	for index := range 8 {
		tokens = append(tokens, f.obtainToken(t, caller, fmt.Sprint("evicted-", index%4)))
	}
	require.NoError(t, sendConcurrently(128, func(index int) (agenttest.Response, error) {
		return caller.WithToken(tokens[index%len(tokens)]).Send(t.Context(), "GET", lookupPath, "")
	}))
}

func (f *fixture) testRemoteListener(t *testing.T) {
	agentConfig := f.config
	agentConfig.ListenAddress, agentConfig.AllowsRemote = ":0", true
	_, err := agent.Listen(agentConfig, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "needs --tls-cert")
	agentConfig.TLSCertificatePath, agentConfig.TLSKeyPath = agenttest.CreateServerCertificate(t)
	caller := agenttest.StartAgent(t, agentConfig)
	host, port, err := net.SplitHostPort(strings.TrimPrefix(caller.URL, "https://"))
	require.NoError(t, err)
	require.True(t, net.ParseIP(host).IsUnspecified())
	caller.URL = "https://127.0.0.1:" + port
	caller.Require(t, 200, "GET", lookupPath, "")

	agentConfig.AllowsRemote = false
	_, err = agent.Listen(agentConfig, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "needs --allow-remote")
}

func (f *fixture) testHangup(t *testing.T) {
	clientConfig, err := config.LoadClient(f.config.ClientConfigPath)
	require.NoError(t, err)
	unreachable := *clientConfig
	unreachable.IssuerAddress = config.AddressList{porttest.ReserveAddress(t)}
	address, configPath, tokenPath := porttest.ReserveAddress(t), filepath.Join(t.TempDir(), "client.toml"), filepath.Join(t.TempDir(), "token")
	require.NoError(t, config.Save(configPath, &unreachable))
	command := exec.CommandContext(t.Context(), "heptad", "agent", "--config", configPath, "--listen", address, "--token-file", tokenPath)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	caller := f.WithToken(waitForToken(t, tokenPath, ""))
	caller.URL = "http://" + address

	require.NoError(t, config.Save(configPath, clientConfig))
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	waitForToken(t, tokenPath, caller.Token)
	f.obtainToken(t, caller, "reloaded")
	caller.Require(t, 200, "GET", lookupPath, "")
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
}

// BenchmarkLogins logs 10,000 workloads in, and then reads twice with each token: at a second agent, for batch tokens.
func BenchmarkLogins(b *testing.B) {
	const workloadCount, concurrency = 10_000, 24
	provider := jwtlogintest.NewProvider(b)
	cluster := endtoend.StartCluster(b, endtoend.Options{JWTLogins: []config.JWTLogin{provider.BuildRule("ci/{sub}")}})
	cluster.RequireCommand(0, "namespace", "grant", "org1/default", idPrefix+"ci/")
	cluster.RequireCommand(0, "kv", "put", nativePrefix+"key", "value")
	getHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	keyPaths := map[string]string{"service": "", "batch": writeTokenKeys(b, filepath.Join(b.TempDir(), "keys"), generateTokenKey())}
	for name, keyPath := range keyPaths {
		b.Run(name, func(b *testing.B) {
			agentConfig := agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath, TokenKeyPath: keyPath}
			loginCaller := agenttest.StartConfiguredAgent(b, agentConfig)
			readCaller := loginCaller
			if keyPath != "" {
				readCaller = agenttest.StartConfiguredAgent(b, agentConfig)
			}
			readCaller.Require(b, 200, "GET", "sys/init", "")
			tokens, initialHeapBytes := make([]string, workloadCount), getHeapBytes()
			measureRate := func(unit string, send func(index int)) {
				var group errgroup.Group
				group.SetLimit(concurrency)
				startTime := time.Now()
				for index := range workloadCount {
					group.Go(func() error { send(index); return nil })
				}
				require.NoError(b, group.Wait())
				b.ReportMetric(workloadCount/time.Since(startTime).Seconds(), unit)
			}
			read := func(index int) { readCaller.WithToken(tokens[index]).Require(b, 200, "GET", dataPath+"key", "") }
			for b.Loop() {
				measureRate("logins/s", func(index int) {
					body := buildLoginBody(provider.SignToken(map[string]any{"sub": strconv.Itoa(index)}))
					tokens[index] = loginCaller.Require(b, 200, "PUT", jwtLoginPath, body).GetString(b, "auth.client_token")
				})
				measureRate("first-reads/s", read)
				measureRate("reads/s", read)
			}
			b.ReportMetric(float64(len(tokens[0])), "token-bytes")
			clear(tokens)
			b.ReportMetric((getHeapBytes()-initialHeapBytes)/(1<<20), "heap-MiB")
		})
	}
}
