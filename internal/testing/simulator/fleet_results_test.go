package simulator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/wire"
)

// sumResultStatistics adds up what the gateways count about results.
func (f *fleet) sumResultStatistics() (total assembler.Statistics) {
	for _, target := range f.listGateways() {
		statistics := target.running.exchange.GetStatistics()
		total.ResultBytes += statistics.ResultBytes
		total.RowCount += statistics.RowCount
	}
	return total
}

// measureResultBytes returns the bytes of results that members send for the reads that start begins. Each of those
// calls finish with its start time.
func (f *fleet) measureResultBytes(t *testing.T, readCount int, start func(finish func(time.Duration))) int {
	var latencies []time.Duration
	before := f.sumResultStatistics()
	start(func(startTime time.Duration) { latencies = append(latencies, f.now-startTime) })
	waitUntil(t, f.Simulation, func() bool { return len(latencies) == readCount })
	after := f.sumResultStatistics()
	slices.Sort(latencies)
	t.Logf("result_bytes=%d rows=%d p50=%s p99=%s", after.ResultBytes-before.ResultBytes, after.RowCount-before.RowCount,
		latencies[readCount/2], latencies[readCount*99/100])
	return int(after.ResultBytes - before.ResultBytes)
}

func TestQ4MembersSendALargeResultOncePerGateway(t *testing.T) {
	t.Parallel()
	const hostCount, getCount, broadcastBytes = 350, 3000, 16 << 10
	f := startFleetOfSize(t, fleetSize{hostCount: hostCount, getRate: 10, capacity: 30_000})
	t.Run("broadcast", func(t *testing.T) {
		var finishRead func(time.Duration)
		var writeTime time.Duration
		for _, member := range f.members {
			isFinished := false
			member.watches.watchValue(member.tenant.getKeyName(0), func(value *wire.KeyValue) {
				if len(value.GetCiphertext()) >= broadcastBytes && !isFinished {
					isFinished = true
					finishRead(writeTime)
				}
			})
		}
		require.NoError(t, f.RunFor(5*time.Second)) // The first reads of the watches are paced.
		resultBytes := f.measureResultBytes(t, hostCount, func(finish func(time.Duration)) {
			finishRead, writeTime, f.valueBytes = finish, f.now, map[int]int{0: broadcastBytes}
			for _, owner := range f.tenants {
				f.putKeys(owner.operator, owner, func() {}, 0)
			}
		})
		require.Less(t, resultBytes, hostCount*broadcastBytes/5)
	})
	t.Run("steady", func(t *testing.T) {
		// The sizes have about the weights of workloads/consortium.json.
		sizes := []int{256, 1024, 64, 1024, 256, 64, 1024, 256, 4096, 1024, 64}
		keys, valueBytes := make([]int, fleetKeyCount), 0
		for key := range keys {
			keys[key], f.valueBytes[key] = key, sizes[key%len(sizes)]
		}
		for _, owner := range f.tenants {
			f.putKeys(owner.operator, owner, func() {}, keys...)
		}
		require.NoError(t, f.RunFor(time.Second))
		random := rand.New(rand.NewPCG(1, 1))
		zipf := rand.NewZipf(random, 1.01, 1, fleetKeyCount-1)
		resultBytes := f.measureResultBytes(t, getCount, func(finish func(time.Duration)) {
			for index := range getCount {
				sender, key := f.members[random.IntN(hostCount)], int(zipf.Uint64())
				f.scheduleAfter(time.Duration(index)*time.Millisecond, func() {
					if index%20 == 0 {
						f.putKeys(sender.client, sender.tenant, func() {}, key)
					}
					startTime, query := f.now, wire.NewGetQuery(sender.tenant.getKeyName(key), 0)
					f.readQuery(sender.client, query, func(result *wire.QueryResult) {
						require.Greater(t, len(result.GetValue().GetCiphertext()), f.valueBytes[key])
						valueBytes += f.valueBytes[key]
						finish(startTime)
					})
				})
			}
		})
		require.Less(t, resultBytes, valueBytes)
	})
}
