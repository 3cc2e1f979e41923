package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// revokeWorkload returns a check that the workload has since added no audit record and spent none of its company's rate.
func (f *fixture) revokeWorkload(key pkitest.Key) (requireNoEffect func()) {
	f.applyOperation(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: key.Identity.ID}}}})
	buckets := f.server.rates.GetBuckets(key.Identity)
	countTokens := func() []float64 {
		return []float64{buckets.Prompt.Load().TokensAt(f.now), buckets.Total.Load().TokensAt(f.now)}
	}
	tokenCounts, recordCount := countTokens(), len(f.auditedReaders)
	return func() {
		f.t.Helper()
		require.Len(f.t, f.auditedReaders, recordCount)
		require.InDeltaSlice(f.t, tokenCounts, countTokens(), 0.5)
		f.requireIdle()
	}
}

// listReadKinds returns reads of testKey in the latest state, and in the present one named as a point.
func (f *fixture) listReadKinds() map[string]*wire.Read {
	head, getAtPoint := f.node.GetHead(), buildGet()
	point := &wire.LogPoint{Sequence: head.Sequence, TimeNs: head.Time}
	getAtPoint.Query.Point = point
	multiGet := &wire.Query_MultiGet{MultiGet: &wire.MultiGetQuery{Gets: []*wire.GetQuery{{Key: testKey}, {Key: testKey}}}}
	return map[string]*wire.Read{
		"get":                    buildGet(),
		"get at a point":         getAtPoint,
		"multi-get":              {Session: 1, Query: &wire.Query{Kind: multiGet}},
		"multi-get at old point": {Session: 1, Query: &wire.Query{Kind: multiGet, Point: &wire.LogPoint{}}},
		"namespaces at a point":  {Session: 1, Query: &wire.Query{Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{}}, Point: point}},
		"watch":                  {WatchReads: []*wire.WatchRead{{Session: 1, KeyOrPrefix: testKey, From: &wire.ChangeCursor{}}}, ThroughSequence: head.Sequence},
	}
}

func TestRevokedWorkloadReadsNothingAndAffectsNothing(t *testing.T) {
	for name := range newFixture(t).listReadKinds() {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			key := f.enrollReader("app")
			client, read := f.connectClient(key), f.listReadKinds()[name]
			client.requireValue()
			require.Equal(t, []string{key.Identity.ID}, f.auditedReaders)
			begun := client.buildFrame(read)
			for range 2 { // An admitted reader may use a frame as of an earlier block.
				require.Equal(t, []wire.RefusalReason{reasonNone}, listRefusals(client.exchangeFrame(begun)))
				f.executeBlock()
			}

			requireNoEffect := f.revokeWorkload(key)
			for _, frame := range []*wire.ReadFrame{begun, client.buildFrame(read)} {
				results := string(client.exchangeFrame(frame).Results)
				require.NotContains(t, results, testValue)
				require.NotContains(t, results, testNamespace)
				requireNoEffect()
			}
		})
	}
}

func TestFrameHeldAcrossRevocationGetsNoCiphertext(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("app")
	client := f.connectClient(key)
	client.sendMessage(wrapFrame(client.buildHeldFrame(buildGet())))
	f.executeBlock() // The frame's block precedes the revocation, and the worker runs only after both.
	f.revokeWorkload(key)
	require.NotContains(t, string(client.receiveAnswers()[0].Results), testValue)
	require.Empty(t, f.auditedReaders)
}

func TestRevokedWorkloadSpendsNoRateWithWrites(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("app")
	client := f.connectClient(key)
	requireNoEffect := f.revokeWorkload(key)
	client.sendMessage(wrapWrite(f.signRequest(key, buildPut([]byte(testValue)))))
	client.requireRefusal(wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
	require.Empty(t, f.submitted)
	requireNoEffect()
}

func TestWatchReadCannotCarryAuditedQuery(t *testing.T) {
	f := newFixture(t)
	client, read := f.connectClient(f.issueWorkload(1, "stranger")), buildGet()
	read.WatchReads = []*wire.WatchRead{{Session: 1}}
	require.Equal(t, []wire.RefusalReason{reasonInvalid}, listRefusals(client.exchangeFrame(client.buildFrame(read))))
	require.Empty(t, f.auditedReaders)
}
