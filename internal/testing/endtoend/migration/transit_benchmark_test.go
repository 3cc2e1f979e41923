package migration

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// sendCalls posts body b.N times, from benchmarkCallerCount closed-loop callers.
func sendCalls(b *testing.B, server agenttest.Caller, path, body string) {
	var next atomic.Int64
	var callers errgroup.Group
	for range benchmarkCallerCount {
		callers.Go(func() error {
			for next.Add(1) <= int64(b.N) {
				if response, err := server.Send(b.Context(), "POST", path, body); err != nil || response.Status != http.StatusOK {
					return fmt.Errorf("%s: status=%d body=%.200s error=%v", path, response.Status, response.Body, err)
				}
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())
}

// BenchmarkTransit sends the same batches of 64-byte values to Vault and to an agent, in three alternating rounds, and
// reports the CPU time of all their processes. Run it with a fixed count, such as -benchtime 2000x.
func BenchmarkTransit(b *testing.B) {
	vault, cluster := startVault(b), endtoend.StartCluster(b, endtoend.Options{})
	vault.enableAuth("approle", "approle")
	client, m := provisionTransit(vault), newMigration(b, vault, cluster)
	m.requireStatus(0, translateCommand+` --mount transit=org1/transit; heptad access apply access.toml
		heptad workload role apply approles.toml; heptad workload adoption start; `+importTransitCommand)
	address := porttest.ReserveAddress(b)
	agent := exec.CommandContext(b.Context(), "heptad", "agent", "--listen", address, "--timeout", "1m",
		"--transit-mount", "transit=org1/transit", "--engine-config", cluster.Companies[0].ClientConfigPath)
	agent.Env = m.variables
	require.NoError(b, agent.Start())
	b.Cleanup(func() { _ = agent.Wait() }) // The end of b.Context has killed it.
	server := agenttest.Caller{URL: "http://" + address, Transport: vault.Transport.Clone()}
	endtoend.WaitUntil(b, func() error {
		_, err := server.Send(b.Context(), "GET", "sys/leader", "")
		return err
	})
	heptadPIDs := map[string][]int{"agent": {agent.Process.Pid}}
	for _, company := range cluster.Companies {
		heptadPIDs["cluster"] = append(heptadPIDs["cluster"], company.Replica.GetPID(), company.Issuer.GetPID())
	}
	measure := func(name string, server agenttest.Caller, pidsByRole map[string][]int, operation string, items []object) {
		login := server.WithToken("").Require(b, 200, "POST", "auth/approle/login", client.buildLoginBody())
		caller, body := server.WithToken(login.GetString(b, "auth.client_token")), encodeJSON(b, object{"batch_input": items})
		b.Run(fmt.Sprintf("%s/%d/%s", operation, len(items), name), func(b *testing.B) {
			initial := sampleCPUSeconds(b, pidsByRole)
			sendCalls(b, caller, "transit/"+operation+"/orders", body)
			for role, seconds := range sampleCPUSeconds(b, pidsByRole) {
				b.ReportMetric((seconds-initial[role])*1e6/float64(b.N), role+"-cpu-µs")
			}
			b.ReportMetric(float64(b.N*len(items))/b.Elapsed().Seconds(), "items/s")
		})
	}
	plaintext := object{"plaintext": base64.StdEncoding.EncodeToString(make([]byte, 64))}
	ciphertext := object{"ciphertext": vault.write("transit/encrypt/orders", plaintext).GetString(b, "data.ciphertext")}
	for range 3 {
		for _, itemCount := range []int{1, 100, 1000} {
			for operation, item := range map[string]object{"encrypt": plaintext, "decrypt": ciphertext} {
				items := slices.Repeat([]object{item}, itemCount)
				measure("vault", vault.Caller, map[string][]int{"vault": {vault.pid}}, operation, items)
				measure("heptad", server, heptadPIDs, operation, items)
			}
		}
	}
}
