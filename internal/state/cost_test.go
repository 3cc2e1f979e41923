package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildIndexedKey(index int) string { return fmt.Sprintf("%skey-%06d", testPrefix, index) }

func buildOperations(count int, build func(index int) *wire.Operation) []*wire.Operation {
	operations := make([]*wire.Operation, count)
	for index := range operations {
		operations[index] = build(index)
	}
	return operations
}

// applyInBatches executes a transaction per batchSize operations, slowly enough for the rate of work.
func (f *fixture) applyInBatches(count, batchSize int, build func(index int) *wire.Operation) {
	for first := 0; first < count; first += batchSize {
		f.now = f.now.Add(200 * time.Millisecond)
		f.applyOperations(buildOperations(min(batchSize, count-first), func(index int) *wire.Operation { return build(first + index) })...)
	}
}

// putVersions creates keys that retain versionCount versions each.
func (f *fixture) putVersions(keyCount, versionCount int, value string) {
	f.applyInBatches(keyCount, 512, func(index int) *wire.Operation {
		return wrapUpdate(&wire.UpdateMetadata{Key: buildIndexedKey(index), MaxVersions: new(uint32(versionCount))})
	})
	f.applyInBatches(keyCount*versionCount, 512, func(index int) *wire.Operation { return buildPut(buildIndexedKey(index%keyCount), value) })
}

func (f *fixture) putLargeMetadata(keyCount int) {
	var entries []*wire.MetadataEntry
	for index := range wire.MaxMetadataEntryCount {
		entries = append(entries, &wire.MetadataEntry{Name: fmt.Sprint(index), Value: strings.Repeat("x", wire.MaxMetadataValueBytes)})
	}
	f.applyInBatches(keyCount, 32, func(index int) *wire.Operation {
		return wrapUpdate(&wire.UpdateMetadata{Key: buildIndexedKey(index), SetCustomMetadata: entries})
	})
}

func TestRemovalOfManyVersionsIsSpreadOverBlocks(t *testing.T) {
	const keyCount, versionCount = 40, wire.MaxVersionCount
	for name, buildRemoval := range map[string]func(key string) []*wire.Operation{
		"purge": func(key string) []*wire.Operation { return []*wire.Operation{buildPurge(key), buildPut(key, "later")} },
		"prune": func(key string) []*wire.Operation {
			return []*wire.Operation{wrapUpdate(&wire.UpdateMetadata{Key: key, MaxVersions: new(uint32(1))}), buildPut(key, "later")}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			initial := f.readQuota()
			f.putVersions(keyCount, versionCount, "x")
			var operations []*wire.Operation
			for index := range keyCount {
				operations = append(operations, buildRemoval(buildIndexedKey(index))...)
			}
			f.applyOperations(operations...)
			require.LessOrEqual(t, f.machine.GetNextTimerTime(), f.now.UnixNano(), "an idle primary must keep proposing")
			lastKey := buildIndexedKey(keyCount - 1)
			f.requireRead(wire.Code_CODE_NOT_FOUND, f.owner, buildGet(lastKey, versionCount-1))
			require.True(t, f.applyOperations(buildDelete(lastKey, 1)).Operations[0].IsUnchanged)
			for remainingCount := keyCount * versionCount; remainingCount > 0; f.advanceTime(time.Second) {
				previousCount := remainingCount
				remainingCount = f.countRecords(tableVersion)
				require.Less(t, remainingCount, previousCount)
				require.Less(t, previousCount-remainingCount, maxBackgroundWork)
			}
			require.Zero(t, f.countRecords(tableDiscard))
			require.Equal(t, "later", string(f.readAsOwner(buildGet(lastKey, versionCount+1)).Value.Ciphertext))
			f.applyInBatches(keyCount, keyCount, func(index int) *wire.Operation { return buildPurge(buildIndexedKey(index)) })
			require.True(t, initial.EqualVT(f.readQuota()), "expected %v, got %v", initial, f.readQuota())
		})
	}
}

// A recursive purge sends such transactions, and cannot split them.
func TestPurgeOfFullPageStaysWithinTransactionLimit(t *testing.T) {
	const keyCount, versionCount = wire.MaxOperationCount / 2, 4
	f := newFixture(t)
	buildLongKey := func(index int) string {
		return fmt.Sprintf("%s%0*d", testPrefix, wire.MaxKeyBytes-len(testPrefix), index%keyCount)
	}
	f.applyInBatches(keyCount*versionCount, 256, func(index int) *wire.Operation {
		put := f.buildExpiringPut(buildLongKey(index), time.Hour)
		put.GetPut().Ciphertext = make([]byte, maxInlineBytes)
		return put
	})
	f.advanceTime(2 * time.Hour) // An expired version has one more record.
	f.applyInBatches(keyCount, keyCount, func(index int) *wire.Operation { return buildPurge(buildLongKey(index)) })
	require.Empty(t, f.listAllPages(&wire.ListQuery{Prefix: testPrefix, IncludeDeleted: true}))
}

func TestDiscardedVersionsSpanRestoreGapsBlobsAndTimers(t *testing.T) {
	f := newFixture(t)
	initial := f.readQuota()
	f.putVersions(1, wire.MaxVersionCount, "x")
	f.applyOperations(wrapUpdate(&wire.UpdateMetadata{Key: testKey, MaxVersions: new(uint32(100)), DeleteVersionAfterNs: new(int64(time.Hour))}))
	buildBlobPut := func(int) *wire.Operation { return buildPut(testKey, strings.Repeat("x", maxInlineBytes+1)) }
	f.applyInBatches(50, 50, buildBlobPut)
	f.machine.genesis.Restore = &membership.Restore{Plan: &membership.RestorePlan{RestorePlan: &wire.RestorePlan{TimeNs: f.now.UnixNano()}}}
	f.applyInBatches(50, 50, buildBlobPut)
	f.applyOperations(buildPurge(buildIndexedKey(0)), buildPurge(testKey))
	require.Equal(t, 2, f.countRecords(tableDiscard))
	f.advanceTime(2 * time.Hour)
	require.Equal(t, []int{0, 0, 0}, []int{f.countRecords(tableVersion), f.countRecords(tableBlob), f.countRecords(tableDiscard)})
	require.True(t, initial.EqualVT(f.readQuota()), "expected %v, got %v", initial, f.readQuota())
}

func TestLargeRecordsCountTowardEveryBudget(t *testing.T) {
	const keyCount = 256
	f := newFixture(t)
	f.putLargeMetadata(keyCount)
	list := &wire.ListQuery{Prefix: testPrefix, IncludeDeleted: true}
	require.Less(t, len(f.readAsOwner(wrapList(list)).List.Names), keyCount/4)
	require.Len(t, f.listAllPages(list), keyCount)

	puts := buildOperations(keyCount, func(index int) *wire.Operation { return f.buildExpiringPut(buildIndexedKey(index), time.Minute) })
	f.requireWrite(wire.Code_CODE_TOO_MUCH_WORK, f.owner, puts...)
	f.applyInBatches(keyCount, keyCount/2, func(index int) *wire.Operation { return puts[index] })
	f.advanceTime(time.Minute)
	require.Empty(t, f.listAllPages(&wire.ListQuery{Prefix: testPrefix}), "an expiry does not wait for its timer")
	firedCount := f.readAsOwner(buildChangesQuery(testPrefix, &wire.ChangeCursor{Sequence: f.machine.GetHead().Sequence}, 0)).Changes.ChangeCount
	require.True(t, 0 < firedCount && firedCount < keyCount/2, "firedCount=%d", firedCount)
}

func TestDecodingOfLargeNamespacesCountsTowardTransactionLimit(t *testing.T) {
	f := newFixture(t)
	conditions := f.createLargeNamespaces(10)
	f.requireWrite(wire.Code_CODE_TOO_MUCH_WORK, f.owner, conditions...)
	f.applyOperations(slices.Repeat(conditions[:1], wire.MaxOperationCount)...)
}

func TestListPassesOverExpiredKeysInFewBoundedPages(t *testing.T) {
	const keyCount = 40_000
	f := newFixture(t)
	f.applyInBatches(keyCount, 1000, func(index int) *wire.Operation { return f.buildExpiringPut(buildIndexedKey(index), 0) })
	first := f.readAsOwner(wrapList(&wire.ListQuery{Prefix: testPrefix})).List
	require.Empty(t, first.Names)
	require.NotEmpty(t, first.NextAfter)
	require.Equal(t, &wire.ListPage{}, f.readAsOwner(wrapList(&wire.ListQuery{Prefix: testPrefix, After: first.NextAfter})).List)
}

func TestTransactionOfEmptyMessagesIsRefusedBeforeDecoding(t *testing.T) {
	f := newFixture(t)
	repair := &wire.RepairWraps{Namespace: testNamespace, Wraps: slices.Repeat([]*wire.KeyWrap{{}}, 100_000)}
	f.requireWrite(wire.Code_CODE_LIMIT_EXCEEDED, f.owner, &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: repair}})
}

func TestPurgeOfFullPageWithMostVersionsDoesBoundedWork(t *testing.T) {
	const keyCount = wire.MaxOperationCount / 2
	f := newFixture(t)
	f.putVersions(keyCount, wire.MaxVersionCount, "x")
	initialCount := f.countRecords(tableVersion)
	f.applyInBatches(keyCount, keyCount, func(index int) *wire.Operation { return buildPurge(buildIndexedKey(index)) })
	require.Empty(t, f.listAllPages(&wire.ListQuery{Prefix: testPrefix, IncludeDeleted: true}))
	require.Less(t, initialCount-f.countRecords(tableVersion), maxTransactionWork, "versions removed in one block")
}
