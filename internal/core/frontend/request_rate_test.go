package frontend

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/wire"
)

// connectLimitedOperator returns a client whose company may make requestCount requests per second.
func (f *fixture) connectLimitedOperator(requestCount int) *testClient {
	f.server.rates.Companies[0].Operators.SetRate(requestCount)
	return f.connectClient(f.Companies[0].Operator)
}

func TestEachReadOfRepeatedFrameIsChargedOnce(t *testing.T) {
	client := newFixture(t).connectLimitedOperator(2)
	frame := client.buildFrame(buildGet(), buildGet(), buildGet())
	for frame.Selection = []byte{0}; len(client.auditedReaders) < 3; {
		require.Equal(t, []wire.RefusalReason{reasonNone}, listRefusals(client.exchangeFrame(frame)))
	}
	frame.Selection = nil
	for range 2 {
		require.Equal(t, []wire.RefusalReason{reasonNone, reasonNone, reasonRateLimited}, listRefusals(client.exchangeFrame(frame)))
	}
}

func TestReadOfMoreWatchesThanTokensPassesOnce(t *testing.T) {
	f := newFixture(t)
	client := f.connectLimitedOperator(10)
	read := &wire.Read{WatchReads: slices.Repeat([]*wire.WatchRead{{Session: 1, KeyOrPrefix: testKey, From: &wire.ChangeCursor{}}}, 50)}
	for _, expected := range []wire.RefusalReason{reasonNone, reasonRateLimited} {
		require.Equal(t, []wire.RefusalReason{expected}, listRefusals(client.exchangeFrame(client.buildBulkFrame(read))))
	}
}

func TestPollOfWatchFitsLowestRate(t *testing.T) {
	client := newFixture(t).connectLimitedOperator(10)
	poll := &wire.Read{Session: 1, Query: &wire.Query{Kind: &wire.Query_Changes{Changes: &wire.ChangesQuery{KeyOrPrefix: testNamespace + "/", IsStart: true}}}}
	require.Equal(t, []wire.RefusalReason{reasonNone}, listRefusals(client.exchangeFrame(client.buildFrame(poll))))
	client.requireValue()
}

func TestL3DelayedReadsUseOnlyRateThatWasLeftUnused(t *testing.T) {
	const limit = 2
	f := newFixture(t)
	client := f.connectLimitedOperator(limit)
	sendDelayedReads := func(count int) []wire.RefusalReason {
		frame := client.buildFrame(slices.Repeat([]*wire.Read{buildGet()}, count)...)
		frame.IsDelayed = true
		return listRefusals(client.exchangeFrame(frame))
	}
	require.NotContains(t, sendDelayedReads(accounting.DelayedRateSeconds*limit-1), reasonRateLimited)
	client.requireValue()
	require.Equal(t, []wire.RefusalReason{reasonRateLimited}, sendDelayedReads(1))
}
