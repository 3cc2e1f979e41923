package frontend

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/heptad/internal/wire"
)

// connectLimitedOperator returns a client whose company may make requestCount requests per second.
func (f *fixture) connectLimitedOperator(requestCount int) *testClient {
	f.server.rates.companies[0].operators.Store(rate.NewLimiter(rate.Limit(requestCount), requestCount))
	f.server.rates.totals[0].operators.Store(rate.NewLimiter(rate.Limit(requestCount), requestCount))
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

func TestR8StoredTicketsLeaveRateOfDirectRequests(t *testing.T) {
	f := newFixture(t)
	client := f.connectLimitedOperator(2)
	relayGet := func() wire.RefusalReason {
		return listRefusals(f.relayRequest(client.buildRelayRequest(client.buildFrame(buildGet()))))[0]
	}
	require.Equal(t, []wire.RefusalReason{reasonNone, reasonNone, reasonRateLimited}, []wire.RefusalReason{relayGet(), relayGet(), relayGet()})
	client.requireValue()
	client.requireValue()

	// Both kinds together stay within the rate.
	f.now = f.now.Add(time.Second)
	require.Equal(t, reasonRateLimited, relayGet())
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
