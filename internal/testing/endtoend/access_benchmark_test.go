package endtoend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

// BenchmarkAccess reports the milliseconds of each step. Run it with -benchtime 1x.
func BenchmarkAccess(b *testing.B) {
	const namespaceCount, serviceCount, keysPerService, getCount = 20_000, 500, 20, 4000
	cluster := StartCluster(b, Options{})
	owner, ctx := cluster.OpenSession(0), b.Context()
	measureStep := func(name string, run func() error) {
		startTime := time.Now()
		require.NoError(b, run())
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), name+"-ms")
	}
	measureChange := func(name string, change client.AccessChange) {
		measureStep(name, func() error { return owner.ChangeAccess(ctx, change) })
	}
	buildGrants := func(scopeFormat, granteeFormat string, count int) (change client.AccessChange) {
		for index := range count {
			name := fmt.Sprint("service-", index)
			grant := client.Grant{Grantee: fmt.Sprintf(granteeFormat, name), Permission: client.PermissionRead}
			change.SetGrants = append(change.SetGrants, client.ScopedGrant{Scope: fmt.Sprintf(scopeFormat, name), Grant: grant})
		}
		return change
	}
	namespaces := buildGrants("org1/%s", "spiffe://org1.example/%s", namespaceCount)
	for _, grant := range namespaces.SetGrants {
		namespaces.CreateNamespaces = append(namespaces.CreateNamespaces, grant.Scope)
	}
	measureChange("namespaces", namespaces)
	var keys []string
	var puts []client.Operation
	for index := range serviceCount * keysPerService {
		keys = append(keys, fmt.Sprintf("org1/default/service-%d/%d", index%serviceCount, index))
		puts = append(puts, client.NewPut(keys[index], make([]byte, 100)), client.NewPut(fmt.Sprint("org1/default/large/", index), make([]byte, 100)))
	}
	putValues := func() error {
		for batch := range slices.Chunk(puts, client.MaxTransactionOperations) {
			if _, err := owner.Commit(ctx, batch...); err != nil {
				return err
			}
		}
		return nil
	}
	measureStep("puts", putValues)
	measureChange("empty-prefixes", buildGrants("org1/default/empty/%s/", "spiffe://org1.example/%s", serviceCount))
	measureChange("filled-prefixes", buildGrants("org1/default/%s/", "spiffe://org2.example/%.0s", serviceCount))
	measureChange("large-prefix", buildGrants("org1/default/large/%.0s", "spiffe://org1.example/%s", 1))
	measureChange("outer-grant", buildGrants("org1/default%.0s", "spiffe://org3.example/%.0s", 1))
	measureStep("scoped-puts", putValues)
	measureStep("review", func() error {
		grants, err := owner.ListGrants(ctx, client.GrantFilter{Grantee: "spiffe://org1.example/service-7"})
		require.Len(b, grants, 2)
		return err
	})

	readers := map[string]*client.Session{"prefix-get-µs": cluster.OpenSession(1), "namespace-get-µs": cluster.OpenSession(2)}
	latencies := map[string][]time.Duration{}
	for _, key := range keys[:getCount] {
		for unit, reader := range readers {
			startTime := time.Now()
			_, err := reader.Get(ctx, key)
			latencies[unit] = append(latencies[unit], time.Since(startTime))
			require.NoError(b, err)
		}
	}
	for unit, samples := range latencies {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[getCount/2].Microseconds()), unit)
	}
}
