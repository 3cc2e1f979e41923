package gateways

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// checkedHost is a host of org1 with a load that detects stale reads and repeated writes, and with a watcher.
type checkedHost struct {
	t       *testing.T
	session *client.Session
	load    *endtoend.Load
	watcher *client.Watcher
	key     string
}

func startCheckedHost(t *testing.T, cluster *endtoend.Cluster) *checkedHost {
	host := &checkedHost{t: t, session: cluster.OpenSession(0), key: "org1/default/" + t.Name()}
	var err error
	host.watcher, err = host.session.Watch(endtoend.NewContext(t), host.key, client.WatchOptions{})
	require.NoError(t, err)
	host.load = endtoend.StartLoad(t, 2, host.session)
	host.requireProgress("before any fault")
	return host
}

// requireProgress requires that no request has failed, and that the watcher receives each of some writes once.
func (h *checkedHost) requireProgress(description string) {
	h.t.Helper()
	var longestLatency time.Duration
	for index := range 5 {
		ctx, start := endtoend.NewContext(h.t), time.Now()
		written, err := h.session.Put(ctx, h.key, fmt.Append(nil, description, index))
		require.NoError(h.t, err, description)
		longestLatency = max(longestLatency, time.Since(start))
		h.requireChange(ctx, written.Version)
	}
	h.load.WaitForProgress(5)
	h.t.Logf("%s: the slowest put took %v", description, longestLatency)
}

func (h *checkedHost) requireChange(ctx context.Context, expectedVersion uint64) {
	h.t.Helper()
	changes, err := h.watcher.Next(ctx)
	require.NoError(h.t, err)
	require.Len(h.t, changes, 1)
	require.Equal(h.t, expectedVersion, changes[0].Version)
}

func (h *checkedHost) stopAndReadBack() {
	h.t.Helper()
	h.watcher.Close()
	endtoend.RequireSavedWrites(h.t, h.session, h.load.Stop())
}

func TestHostsFallBackToEmbeddedGateways(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2})
	gateways := cluster.Companies[0].Gateways
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, gateways...)
	host := startCheckedHost(t, cluster)
	require.NoError(t, gateways[0].Pause())
	require.NoError(t, gateways[1].Kill())
	cluster.KillReplicas(0)
	host.requireProgress("the company has no gateway and no replica")
	start := time.Now()
	cluster.RequireCommand(0, "kv", "get", host.key)
	t.Logf("a new process took %v", time.Since(start))
	host.stopAndReadBack()
}

func TestRevokedGatewayHasNoLinksUntilItsCredentialIsReplaced(t *testing.T) {
	cluster := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 2})
	company := cluster.Companies[0]
	revoked := company.Gateways[0]
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, company.Gateways...)
	cluster.BlockEmbeddedGateways(0)
	host := startCheckedHost(t, cluster)
	settings, err := config.LoadGateway(revoked.ConfigPath)
	require.NoError(t, err)

	const exitDenied = 5
	require.Equal(t, exitDenied, cluster.RunCommand(1, "company", "revoke-certificate", settings.CredentialFile).ExitStatus)
	cluster.RequireCommand(0, "company", "revoke-certificate", settings.CredentialFile)
	cluster.WaitForGatewayLinks(0, revoked)
	require.NoError(t, revoked.Restart())
	require.NoError(t, revoked.WaitUntilListening(endtoend.NewContext(t)))
	host.requireProgress("the preferred gateway is revoked")
	_, err = endtoend.FetchGatewayPage(revoked, "/readyz")
	require.ErrorContains(t, err, "links, expected at least 5")
	forwardedCount, err := endtoend.SumGatewayMetric(revoked, "rows_total") // Its own reports count as reply packets.
	require.NoError(t, err)
	require.Zero(t, forwardedCount)

	outputDirectory := filepath.Join(company.Directory, "replacement")
	cluster.RequireCommand(0, "company", "create-gateway", "--dir", company.Directory, "--output", outputDirectory,
		"--root", filepath.Join(company.Directory, provisioning.RootFile), "--listen-address", settings.ListenAddress)
	require.NoError(t, os.Rename(filepath.Join(outputDirectory, provisioning.GatewayCredentialFile), settings.CredentialFile))
	cluster.WaitForGatewayLinks(endtoend.ReplicaCount, revoked)
	company.Gateways[1].Stop()
	host.requireProgress("only the gateway with the new credential runs")
	host.stopAndReadBack()
}
