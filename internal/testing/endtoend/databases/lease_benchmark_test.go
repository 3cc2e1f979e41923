package databases

import (
	"encoding/json"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/server/leases"
)

var expiringLeaseCount = flag.Int("leases", 10000, "leases that expire at once in BenchmarkMassExpiry")

// BenchmarkMassExpiry compares the latency of an agent's other calls before, during and after a mass expiry.
func BenchmarkMassExpiry(b *testing.B) {
	const idleDuration = 15 * time.Second
	for _, name := range listLeaseServerNames(b) {
		b.Run(name, func(b *testing.B) {
			l := startFixture(b).prepareLeases(b, startServer(b, name, false))
			l.putRole("expiring", l.server.selectText("CREATE ROLE {{name}} LOGIN PASSWORD '{{password}}'",
				"CREATE USER {{name}} IDENTIFIED BY '{{password}}'; GRANT SELECT ON billing.* TO {{name}}"))
			l.putRole("probe", l.server.getCreationStatement())
			l.operator = agenttest.StartAgent(b, l.agentConfig)
			l.superuser.SetMaxIdleConns(1)
			keys, startTime := make([]string, *expiringLeaseCount), time.Now()
			var callers errgroup.Group
			callers.SetLimit(16)
			for index := range keys {
				callers.Go(func() error {
					keys[index] = l.namespace + "-keys/leases/" + l.createLease(b, l.operator, "expiring").Username
					return nil
				})
			}
			require.NoError(b, callers.Wait())
			b.ReportMetric(float64(len(keys))/time.Since(startTime).Seconds(), "leases/s")

			expiryTime := time.Now().Add(2 * idleDuration)
			l.setExpiry(b, keys, expiryTime)
			time.Sleep(time.Until(expiryTime) - idleDuration)
			l.measureCalls(b, "before", func() { time.Sleep(time.Until(expiryTime)) })
			l.measureCalls(b, "during", func() {
				for userCount := len(keys); userCount > 10; time.Sleep(time.Second) { // The probes have a few users.
					var err error
					userCount, err = l.countUsers(b.Context(), "hp%")
					require.NoError(b, err)
				}
				b.ReportMetric(time.Since(expiryTime).Seconds(), "drop-s")
			})
			l.measureCalls(b, "after", func() { time.Sleep(idleDuration) })
		})
	}
}

// setExpiry changes the records at keys, since their creation takes too long for one TTL to end them at once.
func (l *leaseFixture) setExpiry(b *testing.B, keys []string, expiryTime time.Time) {
	for batch := range slices.Chunk(keys, client.MaxGetManyKeys) {
		results, err := l.session.GetMany(b.Context(), batch...)
		require.NoError(b, err)
		var operations []client.Operation
		for _, result := range results {
			var record leases.Lease
			require.NoError(b, json.Unmarshal(result.Value, &record))
			record.ExpiryTime = expiryTime
			encoded, err := json.Marshal(record)
			require.NoError(b, err)
			operations = append(operations, client.NewPut(result.Key, encoded))
		}
		_, err = l.session.Commit(b.Context(), operations...)
		require.NoError(b, err)
	}
}

// measureCalls starts calls of each kind at a fixed rate until wait returns, and reports their latency.
func (l *leaseFixture) measureCalls(b *testing.B, phase string, wait func()) {
	const path = "org1/data/default/probe"
	put := func() { l.operator.Require(b, 200, "PUT", path, `{"data":{"a":"b"}}`) }
	put()
	done := make(chan struct{})
	var generators sync.WaitGroup
	for _, kind := range []struct {
		name     string
		interval time.Duration
		call     func()
	}{
		{"get", 23 * time.Millisecond, func() { l.operator.Require(b, 200, "GET", path, "") }},
		{"put", 101 * time.Millisecond, put},
		{"lease", 251 * time.Millisecond, func() {
			l.operator.Require(b, 204, "PUT", "sys/leases/revoke", l.createLease(b, l.operator, "probe").buildBody(""))
		}},
	} {
		generators.Go(func() {
			var calls sync.WaitGroup
			var mutex sync.Mutex
			var latencies []time.Duration
			for ticks, isRunning := time.Tick(kind.interval), true; isRunning; {
				select {
				case <-done:
					isRunning = false
				case tickTime := <-ticks:
					calls.Go(func() {
						kind.call()
						mutex.Lock()
						defer mutex.Unlock()
						latencies = append(latencies, time.Since(tickTime))
					})
				}
			}
			calls.Wait()
			if slices.Sort(latencies); assert.NotEmpty(b, latencies) {
				b.Logf("phase=%s call=%s count=%d p50=%s p99=%s", phase, kind.name, len(latencies),
					latencies[len(latencies)/2], latencies[len(latencies)*99/100])
			}
		})
	}
	wait()
	close(done)
	generators.Wait()
}
