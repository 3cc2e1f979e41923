package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

var longKey = testPrefix + strings.Repeat("k", 990)

// measureChangeLog returns the bytes of the largest record of the change log, and of all.
func (f *fixture) measureChangeLog() (largestBytes, totalBytes int) {
	view, err := f.machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(f, err)
	defer view.Release()
	require.NoError(f, view.Scan([]byte{tableChange}, []byte{tableChange + 1}, func(_, value []byte) bool {
		largestBytes, totalBytes = max(largestBytes, len(value)), totalBytes+len(value)
		return true
	}))
	return largestBytes, totalBytes
}

// listAllChanges follows the pages from a block on.
func (f *fixture) listAllChanges(name string, sequence uint64) (changes []wire.PagedChange) {
	for cursor := (&wire.ChangeCursor{Sequence: sequence}); cursor != nil; {
		page := f.readAsOwner(buildChangesQuery(name, cursor, 0)).Changes
		changes, cursor = slices.AppendSeq(changes, page.IterateChanges()), page.Next
	}
	return changes
}

func (f *fixture) undeleteRepeatedly() {
	f.applyOperations(buildSetLifetime(longKey, time.Hour), buildPut(longKey, "x"))
	undelete := buildUndelete(longKey, slices.Repeat([]uint64{1}, wire.MaxSelectedVersionCount)...)
	for _, result := range f.executeBlock(f.signTransaction(f.owner, undelete), f.signTransaction(f.owner, undelete)) {
		require.Equal(f, wire.Code_CODE_OK, result.Code)
	}
}

func TestRepeatedVersionNumberIsOneChange(t *testing.T) {
	f := newFixture(t)
	f.undeleteRepeatedly()
	require.Len(t, f.listAllChanges(longKey, f.machine.GetHead().Sequence), 2)
}

func TestChangeLogNamesKeyOnceForManyVersions(t *testing.T) {
	f := newFixture(t)
	f.applyOperations(wrapUpdate(&wire.UpdateMetadata{Key: longKey, MaxVersions: new(uint32(wire.MaxVersionCount))}))
	f.applyOperations(slices.Repeat([]*wire.Operation{buildPut(longKey, "x")}, 500)...)
	var versions []uint64
	for number := range uint64(500) {
		versions = append(versions, number+1)
	}
	f.applyOperations(buildDestroy(longKey, versions...))
	_, totalBytes := f.measureChangeLog()
	require.Less(t, totalBytes, 20<<10)
	require.Len(t, f.listAllChanges(longKey, f.machine.GetHead().Sequence), len(versions))
}

func TestChangesOfOneBlockAreSplitIntoBoundedRecords(t *testing.T) {
	f := newCheckpointingFixture(t, mvcc.NewMemoryStore())
	f.applyOperations(buildCreateNamespace("org1/z"))
	f.installDataKey(f.owner, "org1/z")
	f.installDataKey(f.owner, testNamespace)
	version, firstSequence := f.readDataKeyStatus().Version, f.machine.GetHead().Sequence+1
	var expected []string
	for range 2 {
		requests := []*operation.Request{f.signTransaction(f.owner, buildPut("org1/z/a", "x"))}
		for range 3 {
			var puts []*wire.Operation
			for range 200 {
				key := fmt.Sprint(longKey, len(expected)/2)
				puts, expected = append(puts, wrapPut(&wire.Put{Key: key, Ciphertext: []byte("x"), DataKeyVersion: version})), append(expected, key)
			}
			requests = append(requests, f.signTransaction(f.owner, puts...))
		}
		requests = append(requests, f.signTransaction(f.owner, buildDelete(expected[0]), buildUndelete(expected[0])))
		expected = append(expected, expected[0], expected[0])
		f.executeBlock(requests...)
	}
	largestBytes, _ := f.measureChangeLog()
	require.Less(t, largestBytes, maxChangeEntryBytes+2*maxPackedBytes)
	for range 2 { // The second machine loads its index from the records.
		var actual []string
		for _, change := range f.listAllChanges(testPrefix, firstSequence) {
			actual = append(actual, testPrefix+change.Suffix)
		}
		require.True(t, slices.Equal(expected, actual), "got %d changes, expected %d", len(actual), len(expected))
		require.Len(t, f.listAllChanges("org1/z/", firstSequence), 2)
		f.machine = newEmptyFixture(t, f.Cluster, f.store).machine
	}
}

func TestUpgradeRemovesChangeRecordThatFitsNoChunk(t *testing.T) {
	f := newEmptyFixture(t, newFixture(t).Cluster, mvcc.NewMemoryStore())
	f.rules = rules.Revision1
	f.installDataKey(f.owner, testNamespace)
	f.undeleteRepeatedly()
	sequence := f.machine.GetHead().Sequence
	largestBytes, _ := f.measureChangeLog()
	require.Greater(t, largestBytes, 7<<20)

	f.rules = rules.Current
	f.applyOperations(buildPut(testKey, "x"))
	largestBytes, _ = f.measureChangeLog()
	require.Less(t, largestBytes, maxPackedBytes)
	f.requireRead(wire.Code_CODE_CURSOR_TOO_OLD, f.owner, buildChangesQuery(testPrefix, &wire.ChangeCursor{Sequence: sequence}, 0))
	require.Len(t, f.listAllChanges(testPrefix, sequence+1), 1)
}
