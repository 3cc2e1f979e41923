package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// createFleetNamespaces returns the 20,000 namespaces of `consortium`. Every tenth is granted to all workloads, and the
// others to 23 of 10,000 hosts.
func (f *fixture) createFleetNamespaces() (names []string) {
	domainPrefix := listIDPrefixes(f.owner.Identity.ID)[0]
	for index := range 20_000 {
		name, principals := fmt.Sprintf("org1/namespace-%d", index), []string{domainPrefix}
		if index%10 != 0 {
			principals = nil
			for host := range 23 {
				principals = append(principals, fmt.Sprintf("%sfleet/host%d/", domainPrefix, (index+host*431)%10_000))
			}
		}
		operations := []*wire.Operation{buildCreateNamespace(name)}
		for _, principal := range principals {
			grant := &wire.SetGrant{Namespace: name, Grant: &wire.Grant{Principal: principal, CanRead: true, CanWrite: true}}
			operations = append(operations, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}})
		}
		f.applyOperations(operations...)
		f.installDataKey(f.owner, name)
		f.advanceTime(100 * time.Millisecond)
		names = append(names, name)
	}
	return names
}

// BenchmarkScopesAfterRevocation counts the scopes that reads decode again in the 5 s after a workload's revocation:
// 600,000 reads, beside 15,000 writes and the installs in the shared namespaces.
func BenchmarkScopesAfterRevocation(b *testing.B) {
	f := newFixture(b)
	names := f.createFleetNamespaces()
	var loadCount int
	var readDuration time.Duration
	readScope := func(name string) {
		state, _ := f.machine.acquireView(mvcc.Latest)
		defer state.release()
		previous, _ := state.cache.scopes.getValue(name)
		startTime := time.Now()
		if access := state.loadCachedNamespace(name); previous.access == nil || access.header != previous.access.header {
			loadCount, readDuration = loadCount+1, readDuration+time.Since(startTime)
		}
	}
	for _, name := range names {
		readScope(name)
	}
	loadCount, readDuration = 0, 0
	for round := 0; b.Loop(); round++ {
		f.applyOperations(buildRevokeID(fmt.Sprintf("%sfleet/host%d/job", listIDPrefixes(f.owner.Identity.ID)[0], round)))
		for step := range 15_000 {
			if step%8 == 0 {
				f.installDataKey(f.owner, names[step/8*10])
			}
			f.applyOperations(buildDelete(names[rand.IntN(len(names))] + "/absent"))
			for range 40 {
				readScope(names[rand.IntN(len(names))])
			}
			f.now = f.now.Add(10 * time.Millisecond)
		}
	}
	b.ReportMetric(float64(loadCount)/float64(b.N), "loads/op")
	b.ReportMetric(readDuration.Seconds()*1e3/float64(b.N), "load-ms/op")
}
