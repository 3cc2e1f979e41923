package migration

import (
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	benchmarkRoleCount     = 20
	benchmarkSecretIDCount = 400
	benchmarkCallerCount   = 64
)

var loginRoundCount = flag.Int("login-rounds", 3, "alternating rounds of BenchmarkAppRoleLogins")

// sendLogins sends count logins from benchmarkCallerCount closed-loop callers, with the clients in turn.
func sendLogins(b *testing.B, server agenttest.Caller, clients []appRoleClient, count int) {
	var next atomic.Int64
	var callers errgroup.Group
	for range benchmarkCallerCount {
		callers.Go(func() error {
			for index := int(next.Add(1)); index <= count; index = int(next.Add(1)) {
				body := clients[index%len(clients)].buildLoginBody()
				response, err := server.WithToken("").Send(b.Context(), "POST", "auth/approle/login", body)
				if err != nil || response.Status != http.StatusOK {
					return fmt.Errorf("login: status=%d body=%s error=%v", response.Status, response.Body, err)
				}
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())
}

func sampleCPUSeconds(b *testing.B, pidsByRole map[string][]int) map[string]float64 {
	seconds := map[string]float64{}
	for role, pids := range pidsByRole {
		for _, pid := range pids {
			process, err := procfs.NewProc(pid)
			require.NoError(b, err)
			stat, err := process.Stat()
			require.NoError(b, err)
			seconds[role] += stat.CPUTime()
		}
	}
	return seconds
}

// BenchmarkAppRoleLogins sends the same logins to Vault and to an agent, in alternating rounds, and reports the
// CPU time of each kind of process. Run it with a fixed count, such as -benchtime 5000x.
func BenchmarkAppRoleLogins(b *testing.B) {
	vault, cluster := startVault(b), endtoend.StartCluster(b, endtoend.Options{})
	vault.enableAuth("approle", "approle")
	vault.writePolicy("reader", `path "secret/data/*" { capabilities = ["read"] }`)
	var unlimited, limited []appRoleClient
	for index := range benchmarkSecretIDCount {
		role := fmt.Sprint("role-", index%benchmarkRoleCount)
		if index < benchmarkRoleCount {
			vault.write("auth/approle/role/"+role, object{"token_policies": "reader", "token_ttl": "1h"})
		}
		unlimited = append(unlimited, vault.createSecretID(role, nil))
		limited = append(limited, vault.createSecretID(role, object{"num_uses": 1_000_000}))
	}
	m := newMigration(b, vault, cluster)
	m.requireStatus(0, translateCommand+"; heptad workload role apply approles.toml; heptad workload adoption start")
	address := porttest.ReserveAddress(b)
	agent := exec.CommandContext(b.Context(), "heptad", "agent", "--listen", address, "--timeout", "1m")
	agent.Env = m.variables
	require.NoError(b, agent.Start())
	b.Cleanup(func() { _ = agent.Wait() }) // The end of b.Context has killed it.
	server := agenttest.Caller{URL: "http://" + address, Transport: vault.Transport.Clone()}
	endtoend.WaitUntil(b, func() error {
		_, err := server.Send(b.Context(), "GET", "sys/leader", "")
		return err
	})
	heptadPIDs := map[string][]int{"agent": {agent.Process.Pid}, "issuer": {cluster.Companies[0].Issuer.GetPID()}}
	for _, company := range cluster.Companies {
		heptadPIDs["replicas"] = append(heptadPIDs["replicas"], company.Replica.GetPID())
	}
	measure := func(name string, server agenttest.Caller, clients []appRoleClient, pidsByRole map[string][]int) {
		b.Run(name, func(b *testing.B) {
			initial, totalSeconds := sampleCPUSeconds(b, pidsByRole), 0.0
			sendLogins(b, server, clients, b.N)
			for role, seconds := range sampleCPUSeconds(b, pidsByRole) {
				b.ReportMetric((seconds-initial[role])*1e6/float64(b.N), role+"-cpu-µs")
				totalSeconds += seconds - initial[role]
			}
			b.ReportMetric(totalSeconds*1e6/float64(b.N), "total-cpu-µs")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "logins/s")
		})
	}
	// The adoption moves limited secret IDs, so Vault gets others.
	sendLogins(b, server, append(unlimited, limited...), 2*benchmarkSecretIDCount)
	var limitedInVault []appRoleClient
	for index := range benchmarkSecretIDCount {
		role := fmt.Sprint("role-", index%benchmarkRoleCount)
		limitedInVault = append(limitedInVault, vault.createSecretID(role, object{"num_uses": 1_000_000}))
	}
	vaultPIDs := map[string][]int{"vault": {vault.pid}}
	for range *loginRoundCount {
		measure("unlimited/vault", vault.Caller, unlimited, vaultPIDs)
		measure("unlimited/heptad", server, unlimited, heptadPIDs)
		measure("limited/vault", vault.Caller, limitedInVault, vaultPIDs)
		measure("limited/heptad", server, limited, heptadPIDs)
	}
}
