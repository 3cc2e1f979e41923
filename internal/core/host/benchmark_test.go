package host_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// prepareGets returns a function that runs one get, which a quorum answers without the fixture's events. It allocates
// only what the host does.
func prepareGets(t testing.TB) (runGet func()) {
	f := newFixture(t, localRoundTrips)
	f.gateways[1].resetConnection() // The standby would get samples.
	var keys [5]exchange.Key
	for member := range keys {
		_, keys[member] = exchange.DeriveChannel(f.members[member].exporter)
	}
	var request wire.HostRequest
	var content wire.RequestContent
	var reply []byte
	decision := wire.Decision{Members: 1<<len(keys) - 1, Result: make([]byte, 200), LastChange: 1}
	claim := exchange.Claim{
		EpochDigest: f.Genesis.Epoch.Digest, LastChange: 1, ResultDigest: exchange.ComputeResultDigest(decision.Result),
	}
	f.gateways[0].toCore.intercept = func(message []byte) {
		_, payload, _, _ := exchange.CutItem(message)
		_ = request.UnmarshalVTUnsafe(payload)
		_, _ = exchange.DecodeContent(request.Content, &content)
		claim.RequestDigest = exchange.ComputeRequestDigest(request.Content)
		digest := claim.ComputeDigest()
		decision.Number, decision.Tags = content.Number, decision.Tags[:0]
		for member := range keys {
			tag := keys[member].ComputeTag(&digest)
			decision.Tags = append(decision.Tags, tag[:]...)
		}
		reply = exchange.AppendItem(reply[:0], exchange.KindDecision, &decision)
	}
	var effects host.Effects
	owner, query := &operation{}, buildGet(testKey)
	return func() {
		owner.read = host.Read{}
		owner.read.Owner, owner.read.Message.Query = owner, query
		f.host.StartRead(f.now, f.session, &owner.read, false)
		f.host.TakeEffects(f.now, &effects)
		err := f.host.HandleMessage(f.now, f.gateways[0].connection, reply)
		if f.host.TakeEffects(f.now, &effects); err != nil || len(effects.Completed) != 1 {
			t.Fatalf("%d completions, error %v", len(effects.Completed), err)
		}
	}
}

// BenchmarkGet includes the five tags that the members compute.
func BenchmarkGet(b *testing.B) {
	runGet := prepareGets(b)
	b.ReportAllocs()
	for b.Loop() {
		runGet()
	}
}

func TestGetAllocatesOnlyItsResult(t *testing.T) {
	runGet := prepareGets(t)
	// The race detector makes a sync.Pool drop a quarter of its entries, so only the best run counts.
	allocationCount := 100.0
	for range 100 {
		allocationCount = min(allocationCount, testing.AllocsPerRun(1, runGet))
	}
	require.EqualValues(t, 1, allocationCount)
}

// BenchmarkHostMemory reports the heap of a host with 20 open sessions, besides their certificates and keys. The
// scripted members send no resumption tokens, and the handshakes verify no certificates.
func BenchmarkHostMemory(b *testing.B) {
	const hostCount, sessionCount = 20, 20
	f := newColdFixture(b, localRoundTrips)
	var credentials []membership.Credential
	for index := range sessionCount {
		credentials = append(credentials, f.Companies[0].Issue(pki.RoleWorkload, fmt.Sprint(index), f.now).Credential)
	}
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // It empties the pools.
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for b.Loop() {
		var hosts []*host.Host
		for range hostCount {
			for _, credential := range credentials {
				f.requireSuccess(f.startGet(f.host.NewSession(credential)))
			}
			f.runFor(11 * time.Second)
			hosts = append(hosts, f.host)
			f.replaceHost(companyGatewayCount)
		}
		f.events = nil
		total := measureHeap()
		runtime.KeepAlive(hosts)
		b.ReportMetric((total-measureHeap())/hostCount, "B/host")
	}
}
