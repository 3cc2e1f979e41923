// Package alerts_test causes the fault of each rule in deploy/alerts.yml, while a real Prometheus scrapes the
// processes of org1. `make test-alerts` runs it.
package alerts_test

import (
	"context"
	"flag"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

var prometheusBinary = flag.String("prometheus", "", "path of the Prometheus server; without it the tests are skipped")

const testKey = "org1/default/key"

// startMutex keeps the clusters from competing for the CPU while they start.
var startMutex sync.Mutex

type fixture struct {
	*endtoend.Cluster
	t       *testing.T
	session *client.Session
	// targets holds the metrics addresses, by job.
	targets           map[string]string
	prometheusAddress string
	// Both hold results of describeAlert.
	allowedAlerts []string
	firedAlerts   map[string]bool
}

func startFixture(t *testing.T, options endtoend.Options) *fixture {
	if *prometheusBinary == "" {
		t.Skip("run `make test-alerts`")
	}
	t.Parallel()
	startMutex.Lock()
	defer startMutex.Unlock()
	f := &fixture{Cluster: endtoend.StartCluster(t, options), t: t, firedAlerts: map[string]bool{}}
	company := f.Companies[0]
	f.targets = map[string]string{"heptad-replica": company.MetricsAddress, "heptad-issuer": company.IssuerMetricsAddress}
	if options.GatewayCount > 0 {
		f.targets["heptad-gateway"] = f.loadGatewayConfig().MetricsAddress
	}
	f.session = f.OpenSession(0)
	endtoend.PutValue(t, f.session, testKey, []byte("value"))
	return f
}

func (f *fixture) loadGatewayConfig() *config.Gateway {
	settings, err := config.LoadGateway(f.Companies[0].Gateways[0].ConfigPath)
	require.NoError(f.t, err)
	return settings
}

func (f *fixture) startProcess(name string, arguments ...string) {
	exitErrors, err := devcluster.StartChild(exec.CommandContext(f.t.Context(), name, arguments...), nil, nil)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.ErrorContains(f.t, <-exitErrors, "killed", name) })
}

// startWorker repeats a request until the test ends. It ignores errors, which the faults cause.
func (f *fixture) startWorker(interval time.Duration, sendRequest func(context.Context) error) {
	var worker sync.WaitGroup
	f.t.Cleanup(worker.Wait)
	worker.Go(func() {
		for retry.SleepFor(f.t.Context(), interval) {
			ctx, cancel := context.WithTimeout(f.t.Context(), endtoend.OperationTimeout)
			_ = sendRequest(ctx)
			cancel()
		}
	})
}

// startAgent also starts a workload that reads and writes through it.
func (f *fixture) startAgent() {
	address := porttest.ReserveAddress(f.t)
	f.targets["heptad-agent"] = address
	settings := agent.Config{ClientConfigPath: f.Companies[0].ClientConfigPath, MetricsAddress: address}
	caller := agenttest.StartAgent(f.t, settings)
	for method, body := range map[string]string{http.MethodGet: "", http.MethodPut: `{"data":{}}`} {
		f.startWorker(500*time.Millisecond, func(ctx context.Context) error {
			_, err := caller.Send(ctx, method, "org1/data/default/agent", body)
			return err
		})
	}
}

// startRotator rotates one credential every 20 s by running script.
func (f *fixture) startRotator(script string) {
	configPath, address := filepath.Join(f.t.TempDir(), "rotator.toml"), porttest.ReserveAddress(f.t)
	f.targets["heptad-rotator"] = address
	settings := config.Rotator{ClientConfig: f.Companies[0].ClientConfigPath, Rotations: []config.Rotation{{
		Key: "org1/default/rotated", Engine: config.EngineCommand, ConnectionKey: "org1/admin/provider",
		Usernames: []string{"a", "b"}, Period: config.Duration{Duration: 20 * time.Second},
		Command: []string{"sh", "-c", script},
	}}}
	settings.MetricsAddress = address
	f.RequireCommand(0, "namespace", "create", "org1/admin")
	endtoend.PutValue(f.t, f.session, "org1/admin/provider", []byte("value"))
	require.NoError(f.t, config.Save(configPath, settings))
	f.startProcess("heptad", "rotator", "--config", configPath)
}

// createBackup returns the path of the backup's metrics file.
func (f *fixture) createBackup() string {
	path := filepath.Join(f.t.TempDir(), "backup")
	f.RequireCommand(0, "backup", "create", path, "--metrics-file", path+".prom")
	return path + ".prom"
}

// serveMetricsFile stands in for the textfile collector of node_exporter.
func (f *fixture) serveMetricsFile(path string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, path)
	}))
	f.t.Cleanup(server.Close)
	f.targets["node"] = server.Listener.Addr().String()
}
