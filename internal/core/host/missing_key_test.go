package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fetchRecorder implements host.KeyFetcher for a host that has only version 5.
type fetchRecorder struct {
	f        *fixture
	versions []uint64
	lastTime time.Time
}

func (*fetchRecorder) GetHeldKeys(string) (held exchange.HeldKeys, isFetchAllowed bool) {
	held.AddVersion(5)
	return held, true
}

func (r *fetchRecorder) StartFetch(key string, _ uint32, version uint64) {
	require.Equal(r.f.t, testKey, key)
	r.versions, r.lastTime = append(r.versions, version), r.f.now
}

func (r *fetchRecorder) startGet() *operation {
	defer r.f.applyEffects()
	o := &operation{startTime: r.f.now}
	o.read.Owner, o.read.Message.Query = o, buildGet(testKey)
	o.read.AskForMissingKey(r)
	r.f.host.StartRead(r.f.now, r.f.session, &o.read, false)
	return o
}

func TestD1OnlyAMissingKeyIsReportedAfterTheRoundTripToTheNearestMember(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	for version, expected := range map[uint64][]uint64{4: {4}, 5: nil, 6: {6}} {
		f.SetScript(replicatest.EditResults(func(_ *wire.Read, result *wire.QueryResult) bool {
			value := &wire.KeyValue{Version: &wire.VersionMetadata{DataKeyVersion: version}}
			*result = wire.QueryResult{Code: wire.Code_CODE_OK, Value: value}
			return true
		}), replicatest.AllMembers...)
		recorder := &fetchRecorder{f: f}
		get := recorder.startGet()
		require.Greater(t, f.requireSuccess(get), 39*ms)
		require.Equal(t, expected, recorder.versions)
		require.Less(t, recorder.lastTime.Sub(get.startTime), 5*ms)
	}
}

func TestD1GatewayCausesAtMostOneFetchPerOpenRead(t *testing.T) {
	f := newFixture(t, siteRoundTrips)
	recorder, current := &fetchRecorder{f: f}, f.gateways[f.getCurrentGateway()]
	get := recorder.startGet()
	f.runFor(ms)
	number := f.requests[len(f.requests)-1].content.Number
	for _, report := range []*wire.MissingKey{
		{Number: number + 2, Version: 6}, {Number: number, Index: 1, Version: 7}, {Number: number, Version: 5},
		{Number: number, Version: 8}, {Number: number, Version: 9},
	} {
		current.sendItem(exchange.KindMissingKey, report)
	}
	f.requireSuccess(get)
	require.Equal(t, []uint64{8}, recorder.versions)
}
