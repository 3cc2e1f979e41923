package watching

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testKey    = "org1/first/key"
	testPrefix = "org1/second/"
)

// startIdleHost returns a host whose last check has found nothing, so that the next one may use the summary.
func startIdleHost(t *testing.T) *testHost {
	host := newFixture(t).addHost(testKey, testPrefix)
	host.runRound()
	host.requireLastChanges(11, map[uint32]uint64{})
	require.Zero(t, host.subscriber.recent)
	host.authorizationCount = 0
	return host
}

func TestH2CheckOmitsOnlyItsPendingRanges(t *testing.T) {
	host := newFixture(t).addHost(testKey, testKey, testKey, testKey)
	host.executeBlock(node.Changes{}, testKey)
	host.runRound()
	runCheck := func(ids, pendingRanges []uint32) *wire.WatchStatus {
		check := &wire.WatchCheck{SetDigest: quorum.ComputeWatchSetDigest(ids), PendingRanges: pendingRanges, FromSequence: 1}
		require.NoError(t, host.subscriber.HandleCheck(1, check, host))
		host.runJobs()
		return host.lastStatus
	}
	require.ElementsMatch(t, []uint32{0, 3}, runCheck([]uint32{0, 3}, []uint32{1, 2, 4, math.MaxUint32}).Subscriptions)
	require.False(t, runCheck([]uint32{0, 3}, []uint32{1, 1}).HasEqualSet)
	require.Len(t, runCheck([]uint32{0, 1, 2, 3}, nil).Subscriptions, 4)
	check := &wire.WatchCheck{PendingRanges: make([]uint32, 2*quorum.MaxPendingRangeCount+1)}
	require.ErrorIs(t, host.subscriber.HandleCheck(1, check, host), service.ErrInvalidMessage)
}

func TestR6CheckOfIdleHostReadsNoState(t *testing.T) {
	host := startIdleHost(t)
	host.executeBlock(node.Changes{AccessScopes: []string{"org1/other"}}, testKey+"2")
	host.now = host.now.Add(time.Minute)
	host.requireLastChanges(11, map[uint32]uint64{})
	require.Zero(t, host.authorizationCount)
}

const testReaderID = "spiffe://org1/workload/reader"

func TestR6RevocationOfOtherReadersLeavesNothingToCheck(t *testing.T) {
	host := startIdleHost(t)
	for index := range 5000 {
		host.executeBlock(node.Changes{AccessScopes: []string{fmt.Sprint(testReaderID, index), "org1/other"}})
		host.runRound()
		require.True(t, host.subscriber.summary.isValid)
		require.Equal(t, host.tracker.globalAccessSequence, host.subscriber.summary.globalAccessSequence)
		require.Zero(t, host.subscriber.recent)
		host.requireLastChanges(11, map[uint32]uint64{})
	}
	require.Zero(t, host.authorizationCount)
}

func TestR6CheckListsChangesBeforeAndAfterTheirHints(t *testing.T) {
	host := startIdleHost(t)
	host.executeBlock(node.Changes{}, testKey)
	host.requireLastChanges(11, map[uint32]uint64{0: 11})
	host.requireLastChanges(12, map[uint32]uint64{})
	host.executeBlock(node.Changes{}, testKey) // The subscription is still pending.
	host.requireLastChanges(12, map[uint32]uint64{0: 12})
	host.executeBlock(node.Changes{}, testPrefix+"a/b")
	host.runRound()
	host.requireLastChanges(11, map[uint32]uint64{0: 12, 1: 13})
}

func TestR6CheckVouchesForNoBlockThatWasNotTracked(t *testing.T) {
	t.Run("before the subscription", func(t *testing.T) {
		f := newFixture(t)
		f.executeBlock(node.Changes{}, testKey)
		f.runRound()
		f.addHost(testKey).requireLastChanges(11, map[uint32]uint64{0: 11})
	})
	t.Run("snapshot", func(t *testing.T) {
		host := startIdleHost(t)
		host.deniedName = testPrefix
		host.executeBlock(node.Changes{SkippedSequence: 11})
		host.requireLastChanges(11, map[uint32]uint64{0: 11, 1: math.MaxUint64})
	})
	t.Run("full queue", func(t *testing.T) {
		host := startIdleHost(t)
		for range maxQueuedBatchCount {
			require.True(t, host.executeBlock(node.Changes{}, testKey))
		}
		require.False(t, host.executeBlock(node.Changes{}))
		host.requireLastChanges(11, map[uint32]uint64{0: host.sequence - 1, 1: host.sequence - 1})
	})
}

func TestR6CheckStatesNothingAfterRefusedOrDroppedSubscription(t *testing.T) {
	host := startIdleHost(t)
	host.subscriber.UnsubscribeSession(1)
	require.False(t, host.requestStatus(11).HasEqualSet)

	host = startIdleHost(t)
	host.quota.Limit, host.setDigest = 0, quorum.ComputeWatchSetDigest([]uint32{0, 1, 2})
	err := host.subscriber.Subscribe(&wire.Subscribe{Subscription: 2, KeyOrPrefix: testKey}, host.now)
	require.ErrorIs(t, err, service.ErrOverloaded)
	require.False(t, host.requestStatus(11).HasEqualSet)
}

// The status must not tell such a reader whether the key has changed.
func TestR6CheckListsEveryUnauthorizedSubscription(t *testing.T) {
	for _, scope := range []string{"org1/first", state.AllNamespaces, testReaderID} {
		host := startIdleHost(t)
		host.deniedName, host.hintCount = testKey, 0
		host.executeBlock(node.Changes{AccessScopes: []string{scope}})
		host.requireLastChanges(11, map[uint32]uint64{0: math.MaxUint64})
		host.executeBlock(node.Changes{}, testKey)
		host.runRound()
		host.requireLastChanges(13, map[uint32]uint64{0: math.MaxUint64})
		require.Zero(t, host.hintCount)
	}
	allUnauthorized := map[uint32]uint64{0: math.MaxUint64, 1: math.MaxUint64}
	expired := startIdleHost(t)
	expired.now = expired.identity.NotAfter.Add(1)
	expired.requireLastChanges(11, allUnauthorized)

	held := startIdleHost(t)
	held.readErr = node.ErrReadHeld
	held.executeBlock(node.Changes{AccessScopes: []string{state.AllNamespaces}})
	held.requireLastChanges(11, allUnauthorized)
	held.readErr = nil
	held.requireLastChanges(11, map[uint32]uint64{})
}

// BenchmarkCheck has 10,000 hosts with 100 watches each. One operation is one host's check.
func BenchmarkCheck(b *testing.B) {
	f, hosts, names := newFixture(b), make([]*testHost, 10000), make([]string, 100)
	for hostIndex := range hosts {
		for index := range names {
			names[index] = fmt.Sprintf("org1/namespace%d/%032d", (hostIndex+index*200)%20000, hostIndex*len(names)+index)
		}
		hosts[hostIndex] = f.addHost(names...)
	}
	f.runRound()
	var memory runtime.MemStats
	runtime.GC()
	startTime := time.Now()
	runtime.GC()
	collectionTime := time.Since(startTime)
	runtime.ReadMemStats(&memory)
	for _, isIdle := range []bool{false, true} {
		b.Run(fmt.Sprint("is_idle=", isIdle), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				host := hosts[index%len(hosts)]
				host.subscriber.summary.isValid = host.subscriber.summary.isValid && isIdle
				host.requestStatus(11)
			}
			b.ReportMetric(collectionTime.Seconds()*1e3, "gc-ms")
			b.ReportMetric(float64(memory.HeapAlloc)/float64(len(hosts)*len(names)), "bytes/watch")
		})
	}
}
