package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestKeyLifecycle(t *testing.T) {
	one, two := buildPut(testKey, "one"), buildPut(testKey, "two")
	requireCAS := wrapUpdate(&wire.UpdateMetadata{Key: testKey, CasRequired: new(true)})
	for name, test := range map[string]struct {
		setup           []*wire.Operation
		operation       *wire.Operation
		expectedCode    wire.Code
		expectedVersion uint64
		expectedValue   string
	}{
		"first put":                     {nil, one, wire.Code_CODE_OK, 1, "one"},
		"matching CAS":                  {[]*wire.Operation{one}, buildCAS(testKey, 1), wire.Code_CODE_OK, 2, "cas"},
		"old CAS":                       {[]*wire.Operation{one, two}, buildCAS(testKey, 1), wire.Code_CODE_CONFLICT, 2, "two"},
		"CAS 0 on a deleted key":        {[]*wire.Operation{one, buildDelete(testKey)}, buildCAS(testKey, 0), wire.Code_CODE_CONFLICT, 1, ""},
		"CAS 0 after metadata":          {[]*wire.Operation{requireCAS}, buildCAS(testKey, 0), wire.Code_CODE_OK, 1, "cas"},
		"CAS missing where required":    {[]*wire.Operation{requireCAS}, one, wire.Code_CODE_CAS_REQUIRED, 0, ""},
		"CAS 0 after a purge":           {[]*wire.Operation{one, buildPurge(testKey)}, buildCAS(testKey, 0), wire.Code_CODE_OK, 2, "cas"},
		"CAS from before a purge":       {[]*wire.Operation{one, buildPurge(testKey), two}, buildCAS(testKey, 1), wire.Code_CODE_CONFLICT, 2, "two"},
		"delete of a missing key":       {nil, buildDelete(testKey), wire.Code_CODE_OK, 0, ""},
		"delete of an old version":      {[]*wire.Operation{one, two}, buildDelete(testKey, 1, 9), wire.Code_CODE_OK, 2, "two"},
		"delete of version 0":           {[]*wire.Operation{one}, buildDelete(testKey, 0), wire.Code_CODE_INVALID, 1, "one"},
		"undelete":                      {[]*wire.Operation{one, buildDelete(testKey)}, buildUndelete(testKey, 1), wire.Code_CODE_OK, 1, "one"},
		"undelete after destroy":        {[]*wire.Operation{one, buildDelete(testKey), buildDestroy(testKey)}, buildUndelete(testKey), wire.Code_CODE_OK, 1, ""},
		"condition on a value":          {[]*wire.Operation{one}, wrapCondition(&wire.Condition{Key: testKey, HasValue: new(true), ExpectedVersion: new(uint64(1))}), wire.Code_CODE_OK, 1, "one"},
		"condition on absence":          {[]*wire.Operation{one}, wrapCondition(&wire.Condition{Key: testKey, HasValue: new(false)}), wire.Code_CODE_CONFLICT, 1, "one"},
		"wrong data key":                {nil, wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("x"), DataKeyVersion: 2}), wire.Code_CODE_STALE_DATA_KEY, 0, ""},
		"empty ciphertext":              {nil, buildPut(testKey, ""), wire.Code_CODE_INVALID, 0, ""},
		"oversized ciphertext":          {nil, buildPut(testKey, strings.Repeat("x", wire.MaxCiphertextBytes+1)), wire.Code_CODE_LIMIT_EXCEEDED, 0, ""},
		"invalid name":                  {nil, buildPut(testKey+"/../a", "x"), wire.Code_CODE_INVALID, 0, ""},
		"unknown namespace":             {nil, buildPut("org1/other/a", "x"), wire.Code_CODE_NAMESPACE_NOT_FOUND, 0, ""},
		"another company's namespace":   {nil, buildPut("org2/default/a", "x"), wire.Code_CODE_DENIED, 0, ""},
		"operation without a kind":      {nil, &wire.Operation{}, wire.Code_CODE_INVALID, 0, ""},
		"too many versions":             {nil, wrapUpdate(&wire.UpdateMetadata{Key: testKey, MaxVersions: new(uint32(wire.MaxVersionCount + 1))}), wire.Code_CODE_LIMIT_EXCEEDED, 0, ""},
		"metadata that is not UTF-8":    {nil, wrapUpdate(&wire.UpdateMetadata{Key: testKey, SetCustomMetadata: []*wire.MetadataEntry{{Name: "\xff"}}}), wire.Code_CODE_INVALID, 0, ""},
		"negative delete_version_after": {nil, wrapUpdate(&wire.UpdateMetadata{Key: testKey, DeleteVersionAfterNs: new(int64(-1))}), wire.Code_CODE_INVALID, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, step := range test.setup {
				f.applyOperations(step)
			}
			require.True(t, f.requireWrite(test.expectedCode, f.owner, test.operation).IsRecorded)
			readCode := wire.Code_CODE_OK
			if test.expectedValue == "" {
				readCode = wire.Code_CODE_NOT_FOUND
			}
			value := f.requireRead(readCode, f.owner, buildGet(testKey, 0)).Value
			require.Equal(t, test.expectedVersion, value.CurrentVersion)
			require.Equal(t, test.expectedValue, string(value.Ciphertext))
		})
	}
}

func TestPutRetainsTenVersionsAndPurgeLeavesNoRecord(t *testing.T) {
	f := newFixture(t)
	buildValue := func(version uint64) string { return strings.Repeat(fmt.Sprint(version), maxInlineBytes+1) }
	for version := uint64(1); version <= 12; version++ {
		f.applyOperations(buildPut(testKey, buildValue(version)))
	}
	metadata := f.readAsOwner(buildMetadataQuery(testKey)).Metadata
	require.Equal(t, []uint64{3, 12, 10}, []uint64{metadata.OldestVersion, metadata.CurrentVersion, uint64(len(metadata.Versions))})
	require.Nil(t, f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 2)).Value.Version)
	require.Equal(t, buildValue(3), string(f.readAsOwner(buildGet(testKey, 3)).Value.Ciphertext))

	f.applyOperations(buildDestroy(testKey, 3))
	require.True(t, f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 3)).Value.Version.IsDestroyed)
	require.Equal(t, 9, f.countRecords(tableBlob))

	f.applyOperations(buildPurge(testKey))
	f.advanceTime(tombstoneRetention)
	for _, table := range []byte{tableBlob, tableVersion, tableKey, tableChange, tableOutcome} {
		require.Zero(t, f.countRecords(table), "table=%c", table)
	}
	require.Equal(t, uint64(13), f.applyOperations(buildCAS(testKey, 0)).Operations[0].Version)
	require.Equal(t, uint64(1), f.applyOperations(buildCAS(testPrefix+"b", 0)).Operations[0].Version)
}

func TestFailedTransactionChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(buildPut(testKey, "one"))
	from := &wire.ChangeCursor{Sequence: f.machine.GetHead().Sequence + 1}
	result := f.requireWrite(wire.Code_CODE_CONFLICT, f.owner,
		buildCreateNamespace("org1/new"), buildPut(testKey, "two"), buildSetBlock("spiffe://org2.example/", true), wrapCondition(&wire.Condition{Key: testKey, ExpectedVersion: new(uint64(1))}))
	require.Equal(t, uint32(3), result.FailedOperationIndex)
	require.Equal(t, "one", string(f.readAsOwner(buildGet(testKey, 0)).Value.Ciphertext))
	require.False(t, f.readDataKeyStatus().IsStale)
	require.Empty(t, f.readAsOwner(buildChangesQuery(testPrefix, from, 0)).Changes.GetChangeCount())
	f.requireRead(wire.Code_CODE_NAMESPACE_NOT_FOUND, f.owner, buildNamespaceQuery("org1/new"))
}

func TestCustomMetadataIsMergedAndSorted(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(
		wrapUpdate(&wire.UpdateMetadata{Key: testKey, SetCustomMetadata: []*wire.MetadataEntry{{Name: "c", Value: "1"}, {Name: "b", Value: "1"}}}),
		wrapUpdate(&wire.UpdateMetadata{Key: testKey, RemoveCustomMetadata: []string{"b"}, SetCustomMetadata: []*wire.MetadataEntry{{Name: "c", Value: "2"}, {Name: "a", Value: "3"}}}))
	var pairs []string
	for _, entry := range f.readAsOwner(buildMetadataQuery(testKey)).Metadata.CustomMetadata {
		pairs = append(pairs, entry.Name+"="+entry.Value)
	}
	require.Equal(t, []string{"a=3", "c=2"}, pairs)
	f.applyOperations(wrapUpdate(&wire.UpdateMetadata{Key: testKey, ClearCustomMetadata: true}))
	require.Empty(t, f.readAsOwner(buildMetadataQuery(testKey)).Metadata.CustomMetadata)
}

func TestExpiryIsExactDespiteTimerBacklog(t *testing.T) {
	f := newFixture(t)
	const keyCount = maxTimerWorkPerBlock + 100
	var puts []*wire.Operation
	for index := range keyCount {
		puts = append(puts, wrapPut(&wire.Put{Key: fmt.Sprintf("%s%05d", testPrefix, index), Ciphertext: []byte("x"), DataKeyVersion: 1, ExpiresAtNs: f.now.Add(time.Second).UnixNano()}))
	}
	for batch := range slices.Chunk(puts, wire.MaxOperationCount) {
		f.applyOperations(batch...)
	}
	lastKey := puts[keyCount-1].GetPut().Key
	from := &wire.ChangeCursor{Sequence: f.machine.GetHead().Sequence + 1}
	f.advanceTime(time.Second - 1)
	f.readAsOwner(buildGet(lastKey, 0))

	f.advanceTime(1)
	require.True(t, f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(lastKey, 0)).Value.Version.IsDeleted)
	require.Empty(t, f.listAllPages(&wire.ListQuery{Prefix: testPrefix}))
	require.Len(t, f.listAllPages(&wire.ListQuery{Prefix: testPrefix, IncludeDeleted: true}), keyCount)
	require.Empty(t, f.readAsOwner(buildChangesQuery(lastKey, from, 0)).Changes.GetChangeCount(), "one block fired every timer")

	f.advanceTime(0)
	require.Equal(t, wire.ChangeKind_CHANGE_KIND_EXPIRE, listChanges(f.readAsOwner(buildChangesQuery(lastKey, from, 0)).Changes)[0].Kind)
}

func TestUndeleteRestartsDeleteVersionAfter(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(wrapUpdate(&wire.UpdateMetadata{Key: testKey, DeleteVersionAfterNs: new(int64(time.Second))}), buildPut(testKey, "one"))
	for range 2 {
		f.readAsOwner(buildGet(testKey, 0))
		f.advanceTime(time.Second)
		f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(testKey, 0))
		f.applyOperations(buildUndelete(testKey))
	}
}
