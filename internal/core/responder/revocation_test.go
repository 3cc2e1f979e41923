package responder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// revokeWorkload returns a check that the workload has since added no audit record and spent none of its company's
// rate.
func (f *fixture) revokeWorkload(key pkitest.Key) (requireNoEffect func()) {
	f.applyOperation(servicetest.BuildRevocation(key.Identity.ID))
	buckets := f.server.rates.GetBuckets(key.Identity)
	countTokens := func() []float64 {
		return []float64{buckets.Prompt.Load().TokensAt(f.Now), buckets.Total.Load().TokensAt(f.Now)}
	}
	tokenCounts, recordCount := countTokens(), len(f.auditedReads)
	return func() {
		f.t.Helper()
		require.Len(f.t, f.auditedReads, recordCount)
		require.InDeltaSlice(f.t, tokenCounts, countTokens(), 0.5)
		f.requireIdle()
	}
}

// listReadKinds returns reads of servicetest.Key in the latest state, and in states that are named as points.
func (f *fixture) listReadKinds() map[string]*wire.Read {
	head, getAtPoint := f.Node.GetHead(), buildGet(1)
	point := &wire.LogPoint{Sequence: head.Sequence, TimeNs: head.Time}
	getAtPoint.Query.Point = point
	gets := []*wire.GetQuery{{Key: servicetest.Key}, {Key: servicetest.Key}}
	multiGet := &wire.Query_MultiGet{MultiGet: &wire.MultiGetQuery{Gets: gets}}
	namespaces := &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{}}
	watch := &wire.WatchRead{Session: 1, KeyOrPrefix: servicetest.Key, From: &wire.ChangeCursor{}}
	return map[string]*wire.Read{
		"get":                    buildGet(1),
		"get at a point":         getAtPoint,
		"multi-get":              {Session: 1, Query: &wire.Query{Kind: multiGet}},
		"multi-get at old point": {Session: 1, Query: &wire.Query{Kind: multiGet, Point: &wire.LogPoint{}}},
		"namespaces at a point":  {Session: 1, Query: &wire.Query{Kind: namespaces, Point: point}},
		"watch":                  {WatchReads: []*wire.WatchRead{watch}, ThroughSequence: head.Sequence},
	}
}

func TestRevokedWorkloadReadsNothingAndAffectsNothing(t *testing.T) {
	for name := range newFixture(t).listReadKinds() {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			key := f.EnrollReader("app")
			host, read := f.link.connectHost(key), f.listReadKinds()[name]
			begun := host.buildRequest(classBulk, read)
			require.NotEmpty(t, begun.exchangeRow().Statements)
			f.applyOperation(servicetest.BuildGrant("spiffe://org1.example/other"))
			require.NotEmpty(t, begun.buildRound(0).exchangeRow().Statements, "an admitted reader keeps its floor")

			requireNoEffect := f.revokeWorkload(key)
			for _, request := range []*testRequest{begun.buildRound(0), host.buildRequest(classBulk, read)} {
				results := string(request.exchangeRow().Results)
				require.NotContains(t, results, servicetest.Value)
				require.NotContains(t, results, servicetest.Namespace)
				requireNoEffect()
			}
		})
	}
}

func TestRevokedWorkloadSpendsNoRateWithWrites(t *testing.T) {
	f := newFixture(t)
	key := f.EnrollReader("app")
	host := f.link.connectHost(key)
	requireNoEffect := f.revokeWorkload(key)
	write := f.SignRequest(key, servicetest.BuildPut([]byte(servicetest.Value)))
	require.Equal(t, reasonNotAdmitted, host.buildWrite(classWrite, write).exchangeRow().getRefusal())
	require.Empty(t, f.submitted)
	requireNoEffect()
}

func TestOnlySmallRevocationOfOperatorIsExemptFromRate(t *testing.T) {
	f := newFixture(t)
	host, operator, workload := f.connectOperator(), f.Companies[0].Operator, f.EnrollReader("app")
	f.server.rates.Companies[0].Operators.SetRate(1)
	host.buildWrite(classWrite, f.signPut(1)).sendRow()
	for _, request := range []*testRequest{
		host.buildWrite(classBulk, f.SignRequest(operator, servicetest.BuildRevocation(string(make([]byte, 1<<20))))),
		host.buildWrite(classRevocation, f.SignRequest(workload, servicetest.BuildRevocation(workload.Identity.ID))),
	} {
		require.Equal(t, reasonRateLimited, request.exchangeRow().getRefusal())
	}
	require.Len(t, f.submitted, 1)
}
