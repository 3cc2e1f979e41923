package state

import (
	"encoding/hex"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/storage/kvstore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// requireSameAnswersWithoutSummaries brings reference up to date, and compares its lists and digests with those of f.
func requireSameAnswersWithoutSummaries(t *testing.T, f *fixture, reference *Machine, blocks []*operation.Block) {
	for _, block := range blocks[reference.GetHead().Sequence:] {
		executeAndPersist(t, reference, block)
	}
	queries := []*wire.Query{wrapList(&wire.ListQuery{Prefix: testPrefix}), wrapList(&wire.ListQuery{Prefix: testPrefix, IncludeDeleted: true})}
	for index := range 32 {
		key := fmt.Sprint(testPrefix, index*index)
		queries = append(queries, buildGet(key, 0), wrapList(&wire.ListQuery{Prefix: testPrefix, After: key, Limit: 1}))
	}
	for _, query := range queries {
		expected, err := reference.Read(f.owner.Identity, query, mvcc.Latest)
		require.NoError(t, err)
		// This precedes every read of the result, which would fill the digest cache.
		withoutResult, err := f.machine.ReadDigest(f.owner.Identity, query, mvcc.Latest)
		require.NoError(t, err)
		require.Equal(t, expected.ResultDigest, withoutResult.ResultDigest)
		_, actual := f.readAt(f.owner, query, mvcc.Latest)
		require.Equal(t, expected, actual)
	}
}

func appendOtherSummary(output, _, _ []byte, _ func([]byte) []byte) []byte {
	return append(output, keySummaryVersion+1, 1, 1)
}

func TestListAndDigestReadKeyRecordOnlyWithoutUsableSummary(t *testing.T) {
	const keyCount = 5
	for name, testCase := range map[string]struct {
		summarize    mvcc.RecordSummarizer
		expectsReads bool
	}{
		"current version": {appendKeySummary, false},
		"earlier release": {nil, true},
		"other version":   {appendOtherSummary, true},
	} {
		t.Run(name, func(t *testing.T) {
			var readCount atomic.Int64
			fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt {
					readCount.Add(1)
				}
				return nil
			}))
			store, err := kvstore.Open(fileSystem, "/", kvstore.Options{})
			require.NoError(t, err)
			f := newCheckpointingFixture(t, store)
			f.machine.GetDatabase().Summarize = testCase.summarize
			queries := []*wire.Query{wrapList(&wire.ListQuery{Prefix: testPrefix})}
			for index := range keyCount {
				f.applyOperations(buildPut(fmt.Sprint(testPrefix, index), strings.Repeat("v", 200+index%2*maxInlineBytes)))
				queries = append(queries, buildGet(fmt.Sprint(testPrefix, index), 0))
			}
			require.NoError(t, store.Close())
			store, err = kvstore.Open(fileSystem, "/", kvstore.Options{})
			require.NoError(t, err)
			defer store.Close()
			f.machine, err = Open(store, f.Genesis)
			require.NoError(t, err)

			f.requireRead(wire.Code_CODE_OK, f.owner, buildStatusQuery()) // It loads the namespace.
			for _, query := range queries {
				readCount.Store(0)
				actual, err := f.machine.ReadDigest(f.owner.Identity, query, mvcc.Latest)
				require.NoError(t, err)
				require.Equal(t, testCase.expectsReads, readCount.Load() > 0)
				expected, err := f.machine.Read(f.owner.Identity, query, mvcc.Latest)
				require.NoError(t, err)
				require.Equal(t, operation.ComputeResultDigest(expected.Result), actual.ResultDigest)
				require.Equal(t, expected.LastChange, actual.LastChange)
			}
		})
	}
}

func TestDigestOfBlobFollowsEveryChangeOfItsKey(t *testing.T) {
	const key = testPrefix + "large"
	f := newCheckpointingFixture(t, mvcc.NewMemoryStore())
	putLarge := func(letter string) *wire.Operation { return buildPut(key, strings.Repeat(letter, 2*maxInlineBytes)) }
	for index, operations := range [][]*wire.Operation{
		{putLarge("a")},
		{wrapUpdate(&wire.UpdateMetadata{Key: key, MaxVersions: new(uint32(5))})},
		{putLarge("b"), putLarge("c")},
		{buildDelete(key)},
		{buildUndelete(key, 3)},
		{buildPurge(key)},
		{putLarge("d")},
		{putLarge("e"), buildPut(key, "small")},
	} {
		f.applyOperations(operations...)
		var err error
		f.machine, err = Open(f.store, f.Genesis) // Its digest cache is empty.
		require.NoError(t, err)
		actual, err := f.machine.ReadDigest(f.owner.Identity, buildGet(key, 0), mvcc.Latest)
		require.NoError(t, err)
		_, expected := f.readAt(f.owner, buildGet(key, 0), mvcc.Latest)
		require.Equal(t, operation.ComputeResultDigest(expected.Result), actual.ResultDigest, "index=%d", index)
	}
}

// Stored summaries outlast an upgrade. If this test fails, raise keySummaryVersion.
func TestKeySummaryIsPinnedToItsVersion(t *testing.T) {
	record := wire.Encode(&wire.KeyRecord{
		Current:        &wire.VersionRecord{Metadata: &wire.VersionMetadata{Version: 3, CreatedAtNs: 4}, Ciphertext: []byte("ciphertext")},
		ChangeSequence: 300, ChangeIndex: 2, PresenceSequence: 7, BaseVersion: 1,
		CustomMetadata: []*wire.MetadataEntry{{Name: "name", Value: "value"}},
	})
	const expected = "0107ac02889941f1b7f1598413063905bdad55982b3e7ed369c1641c99f327fb579182bc"
	require.Equal(t, expected, hex.EncodeToString(appendKeySummary(nil, buildKey(tableKey, testPrefix+"a"), record, nil)))
	require.Equal(t, 8, (&wire.KeyValue{}).ProtoReflect().Descriptor().Fields().Len())
}

func FuzzKeySummary(fuzz *testing.F) {
	fuzz.Add(wire.Encode(&wire.KeyRecord{Current: &wire.VersionRecord{Metadata: &wire.VersionMetadata{Version: 1}}}))
	fuzz.Add([]byte{keySummaryVersion, 0x80})
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		decodeKeySummary(data)
		encoded := appendKeySummary(nil, []byte{tableKey}, data, nil)
		_, isValid := decodeKeySummary(encoded)
		require.Equal(t, len(encoded) > 0, isValid)
	})
}
