package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestLaggingReaderSkipsChangesOfOtherKeys(t *testing.T) {
	f := newCheckpointingFixture(t, mvcc.NewMemoryStore())
	f.installDataKey(f.owner, testNamespace)
	version, cursor := f.readDataKeyStatus().Version, &wire.ChangeCursor{Sequence: f.machine.GetHead().Sequence + 1}
	buildKeyPut := func(key string) *wire.Operation {
		return wrapPut(&wire.Put{Key: key, Ciphertext: []byte("x"), DataKeyVersion: version})
	}
	deepPrefix := testPrefix + strings.Repeat("a/", 12)
	for range 3 {
		f.applyOperations(buildKeyPut(deepPrefix+"b/key"), buildKeyPut(deepPrefix+"c/key"))
		for range 4 { // In all, these exceed the budget of a page twice.
			f.applyOperations(buildOperations(200, func(index int) *wire.Operation {
				return buildKeyPut(fmt.Sprint(longKey, index))
			})...)
		}
	}
	expectedCounts := map[string]uint32{
		deepPrefix + "b/key": 3, deepPrefix + "b/": 3, testPrefix + "a/": 6, testPrefix + "a": 0, testPrefix + "idle/": 0,
	}
	for range 2 { // The second machine loads its index from the records.
		for name, expectedCount := range expectedCounts {
			result, answer := f.readAt(f.owner, buildChangesQuery(name, cursor, 0), mvcc.Latest)
			require.Nil(t, result.Changes.Next, "name=%s", name)
			require.Equal(t, expectedCount, result.Changes.ChangeCount, "name=%s", name)
			require.Less(t, answer.EvaluatedBytes, 2<<10, "name=%s", name)
		}
		f.machine = newEmptyFixture(t, f.Cluster, f.store).machine
	}
}

func TestHashCollisionChangesNeitherPageNorCost(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "x"))
	f.applyOperations(buildPut(testPrefix+"other", "x"))
	query := buildChangesQuery(testKey, &wire.ChangeCursor{}, 0)
	_, expected := f.readAt(f.owner, query, mvcc.Latest)
	index := f.machine.latest.Load().changeIndex
	index.topics.addChange(index.getBlockNumber(f.machine.GetHead().Sequence), testNamespace, testKey[len(testPrefix):])
	_, actual := f.readAt(f.owner, query, mvcc.Latest)
	require.Equal(t, expected, actual)
}

func FuzzVisitChanges(f *testing.F) {
	f.Add(wire.Encode(&wire.ChangeRecord{Changes: []*wire.Change{{Key: "a", Version: 1}, {Version: 2}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader, changeCount := recordReader{}, 0
		reader.visitChanges(encoded, func(wire.PagedChange) bool {
			changeCount++
			return true
		})
		if reader.err == nil {
			var record wire.ChangeRecord
			require.NoError(t, record.UnmarshalVT(encoded))
			require.Len(t, record.Changes, changeCount)
		}
	})
}
