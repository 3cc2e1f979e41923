package state

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

var benchmarkRevision = flag.Uint("rules-revision", uint(rules.Current), "the rules of BenchmarkCostliestRequests")

// costMeter reports the longest of the steps that it times.
type costMeter struct {
	*fixture
	longest time.Duration
}

func (m *costMeter) timeBlock(requests ...*operation.Request) {
	m.now = m.now.Add(100 * time.Millisecond)
	block, startTime := m.buildBlock(requests...), time.Now()
	execution, err := m.machine.Execute(block)
	m.longest = max(m.longest, time.Since(startTime))
	require.NoError(m, err)
	if execution.Checkpoint != nil {
		snapshot, err := execution.Checkpoint.Persist()
		require.NoError(m, err)
		snapshot.Release()
	}
}

func (m *costMeter) timeTransaction(count int, build func(index int) *wire.Operation) {
	m.advanceTime(time.Minute)
	m.timeBlock(m.signTransaction(m.owner, buildOperations(count, build)...))
}

func (m *costMeter) timeQuery(query *wire.Query) {
	m.readAsOwner(query) // The first scan after writes indexes their keys.
	startTime := time.Now()
	_, err := m.machine.Read(m.owner.Identity, query, mvcc.Latest)
	m.longest = max(m.longest, time.Since(startTime))
	require.NoError(m, err)
}

func (m *costMeter) buildIndexedGrant(index int) *wire.Operation {
	return m.buildGrant("org1", fmt.Sprint("spiffe://org1.example/workload-", index), permissionRead)
}

var inlineValue = strings.Repeat("x", maxInlineBytes)

var costScenarios = map[string]func(m *costMeter){
	"purge": func(m *costMeter) {
		m.putVersions(512, wire.MaxVersionCount, "x")
		m.timeTransaction(512, func(index int) *wire.Operation { return buildPurge(buildIndexedKey(index)) })
		for range 200 {
			m.timeBlock()
		}
	},
	"put": func(m *costMeter) {
		m.putVersions(900, wire.DefaultMaxVersions, inlineValue)
		m.timeTransaction(900, func(index int) *wire.Operation { return buildPut(buildIndexedKey(index), inlineValue) })
	},
	"delete-versions": func(m *costMeter) {
		m.putVersions(1024, 5, inlineValue[:1800])
		m.timeTransaction(1024, func(index int) *wire.Operation { return buildDelete(buildIndexedKey(index), 1, 2, 3, 4) })
	},
	"empty-wraps": func(m *costMeter) {
		for _, wrapCount := range []int{2_000, 59_000, 1_000_000} {
			repair := &wire.RepairWraps{Wraps: slices.Repeat([]*wire.KeyWrap{{}}, wrapCount)}
			m.timeTransaction(1, func(int) *wire.Operation {
				return &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}}
			})
		}
	},
	"grants": func(m *costMeter) {
		m.timeTransaction(512, m.buildIndexedGrant)
		m.timeTransaction(512, func(index int) *wire.Operation { return m.buildIndexedGrant(512 + index) })
	},
	"separated-grants": func(m *costMeter) {
		m.applyInBatches(wire.MaxPrincipalCount, 32, m.buildIndexedGrant)
		m.timeTransaction(1024, func(index int) *wire.Operation {
			return []*wire.Operation{m.buildIndexedGrant(index), buildDelete(testKey)}[index%2]
		})
	},
	"revocations-and-large-namespace": func(m *costMeter) {
		m.applyInBatches(wire.MaxPrincipalCount, 32, m.buildIndexedGrant)
		m.timeTransaction(1024, func(index int) *wire.Operation {
			return []*wire.Operation{buildRevokeID(fmt.Sprint("spiffe://org1.example/other-", index)), buildDelete(testKey)}[index%2]
		})
	},
	"large-metadata": func(m *costMeter) {
		m.putLargeMetadata(1024)
		m.timeTransaction(1024, func(index int) *wire.Operation { return buildPut(buildIndexedKey(index), inlineValue[:1800]) })
	},
	"expiry-timers": func(m *costMeter) {
		m.putLargeMetadata(4096)
		expiryTime := m.now.Add(time.Minute)
		m.applyInBatches(4096, 128, func(index int) *wire.Operation {
			return m.buildExpiringPut(buildIndexedKey(index), expiryTime.Sub(m.now))
		})
		m.now = expiryTime
		m.timeBlock()
	},
	"list-large-metadata": func(m *costMeter) {
		m.putLargeMetadata(4096)
		m.timeQuery(wrapList(&wire.ListQuery{Prefix: testPrefix}))
	},
	"list-expired": func(m *costMeter) {
		m.applyInBatches(200_000, 1000, func(index int) *wire.Operation { return m.buildExpiringPut(buildIndexedKey(index), 0) })
		m.timeQuery(wrapList(&wire.ListQuery{Prefix: testPrefix}))
	},
	"list-child-prefixes": func(m *costMeter) {
		m.applyInBatches(200_000, 1000, func(index int) *wire.Operation {
			return buildPut(fmt.Sprint(buildIndexedKey(index/100), "/", index), "x")
		})
		m.timeQuery(wrapList(&wire.ListQuery{Prefix: testPrefix}))
	},
	"list-removed-tombstones": func(m *costMeter) {
		m.applyInBatches(200_000, 1000, func(index int) *wire.Operation { return buildPut(buildIndexedKey(index), "x") })
		m.applyInBatches(200_000, 1000, func(index int) *wire.Operation { return buildPurge(buildIndexedKey(index)) })
		for m.now = m.now.Add(tombstoneRetention); m.countRecords(tableKey) > 0; {
			m.executeBlock()
		}
		m.timeQuery(wrapList(&wire.ListQuery{Prefix: testPrefix}))
	},
	"changes": func(m *costMeter) {
		m.applyInBatches(500_000, 1000, func(index int) *wire.Operation { return buildPut(fmt.Sprint(testPrefix, "a/a", index%10), "x") })
		m.timeQuery(buildChangesQuery(testPrefix+"a/a/", nil, 0))
		m.timeQuery(buildChangesQuery(testPrefix+"1/", nil, 0))
		m.putVersions(1, 1, "x")
		m.applyInBatches(500_000, 1000, func(int) *wire.Operation { return buildPut(testPrefix+"b/c/d", "x") })
		m.timeQuery(buildChangesQuery(testPrefix+"c/", &wire.ChangeCursor{Sequence: m.machine.GetHead().Sequence - 499}, 0))
	},
}

// BenchmarkCostliestRequests reports how long one block or one query can occupy a replica.
func BenchmarkCostliestRequests(b *testing.B) {
	for name, runScenario := range costScenarios {
		b.Run(name, func(b *testing.B) {
			meter := &costMeter{}
			for b.Loop() {
				meter.fixture, _ = newDiskFixture(b)
				meter.rules = rules.Revision(*benchmarkRevision)
				meter.installDataKey(meter.owner, testNamespace)
				runScenario(meter)
			}
			b.ReportMetric(meter.longest.Seconds()*1000, "longest-ms")
		})
	}
}
