package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestMetadataReportsExpiryOfDeletedVersions(t *testing.T) {
	f := newFixture(t)
	// The delete of version 1 precedes the timer of its expiry.
	expected := map[uint64]int64{1: f.now.Add(-time.Hour).UnixNano(), 2: f.now.Add(time.Hour).UnixNano()}
	for version := uint64(1); version <= 3; version++ {
		put := buildPut(testKey, "x")
		put.GetPut().ExpiresAtNs = expected[version]
		f.applyOperations(put, &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.VersionSelection{Key: testKey}}})
	}
	query := &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: testKey}}}
	answer, err := f.machine.Read(f.owner.Identity, query, mvcc.Latest)
	require.NoError(t, err)
	var result wire.QueryResult
	require.NoError(t, result.UnmarshalVT(answer.Result))
	actual := map[uint64]int64{}
	for _, expiry := range result.Metadata.DeletedVersionExpiries {
		actual[expiry.Version] = expiry.TimeNs
	}
	require.Equal(t, expected, actual)
}

func TestMetadataReportsDefaultExpiryOfDeletedVersion(t *testing.T) {
	for _, deleteDelay := range []time.Duration{time.Second, time.Hour} {
		f := newFixture(t)
		f.applyOperations(buildSetLifetime(testKey, time.Minute), buildPut(testKey, "x"))
		expectedNs := f.now.Add(time.Minute).UnixNano()
		f.advanceTime(deleteDelay)
		f.applyOperations(buildDelete(testKey), buildSetLifetime(testKey, 0))
		query := &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: testKey}}}
		expiries := f.readAsOwner(query).Metadata.DeletedVersionExpiries
		require.Len(t, expiries, 1, "delete_delay=%s", deleteDelay)
		require.Equal(t, expectedNs, expiries[0].TimeNs)
	}
}
