package gateways

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// measureMedian reports the median duration of request, with pauses in which every process becomes idle.
func measureMedian(b *testing.B, name string, request func()) {
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			time.Sleep(5 * time.Millisecond)
			startTime := time.Now()
			request()
			durations = append(durations, time.Since(startTime))
		}
		slices.Sort(durations)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "median-µs")
	})
}

func BenchmarkLoneRequests(b *testing.B) {
	const key, agentPath = "org1/default/key", "org1/data/default/agent"
	for _, gatewayCount := range []int{0, 2} {
		b.Run(fmt.Sprintf("gateways=%d", gatewayCount), func(b *testing.B) {
			cluster := endtoend.StartCluster(b, endtoend.Options{GatewayCount: gatewayCount})
			cluster.WaitForGatewayLinks(endtoend.ReplicaCount, cluster.Companies[0].Gateways...)
			session := cluster.OpenSession(0)
			caller := agenttest.StartAgent(b, agent.Config{ClientConfigPath: cluster.Companies[0].ClientConfigPath, Timeout: endtoend.OperationTimeout})
			for _, byteCount := range []int{64, 1<<20 - 64} {
				value := strings.Repeat("x", byteCount)
				body := fmt.Sprintf(`{"data":{"a":%q}}`, value)
				measure := func(name string, request func()) { measureMedian(b, fmt.Sprintf("%s/%d", name, byteCount), request) }
				measure("client-put", func() { endtoend.PutValue(b, session, key, []byte(value)) })
				measure("client-get", func() {
					secret, err := session.Get(b.Context(), key)
					require.NoError(b, err)
					require.True(b, string(secret.Value) == value)
				})
				measure("agent-put", func() { caller.Require(b, http.StatusOK, http.MethodPut, agentPath, body) })
				measure("agent-get", func() { caller.Require(b, http.StatusOK, http.MethodGet, agentPath, "") })
				measure("cli-get", func() { require.True(b, cluster.RequireCommand(0, "kv", "get", key) == value) })
			}
			measureMedian(b, "cli-put/64", func() { cluster.RequireCommand(0, "kv", "put", key, strings.Repeat("x", 64)) })
		})
	}
}

// BenchmarkLonePage compares a page of 500 names with a get. A checkpoint moves the keys from memory to the store.
func BenchmarkLonePage(b *testing.B) {
	const nameCount, prefix = 500, "org1/default/payments/production/"
	for _, isStored := range []bool{false, true} {
		b.Run(fmt.Sprint("stored=", isStored), func(b *testing.B) {
			cluster := endtoend.StartCluster(b, endtoend.Options{GatewayCount: 1, HasShortLog: isStored})
			session := cluster.OpenSession(0)
			for index := range nameCount + 64 {
				endtoend.PutValue(b, session, fmt.Sprintf("%s%04d-database-password", prefix, index), make([]byte, 620))
			}
			for range 3 {
				measureMedian(b, "get", func() {
					_, err := session.Get(b.Context(), prefix+"0000-database-password")
					require.NoError(b, err)
				})
				measureMedian(b, "page", func() {
					page, err := session.ListPage(b.Context(), prefix, client.ListOptions{Limit: nameCount})
					require.NoError(b, err)
					require.Len(b, page.Names, nameCount)
				})
			}
		})
	}
}
