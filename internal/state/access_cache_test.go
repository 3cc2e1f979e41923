package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) loadCachedScope(name string, sequence uint64) *namespaceAccess {
	state, err := f.machine.acquireView(sequence)
	require.NoError(f, err)
	defer state.release()
	return state.loadCachedNamespace(name)
}

func TestCachedNamespaceOutlastsWritesOfOthers(t *testing.T) {
	f := newFixture(t)
	expected, writes := f.loadCachedScope(testNamespace, mvcc.Latest), &f.machine.scopeWrites
	for index := range 4 {
		if other := fmt.Sprintf("org1/other-%d", index); writes.getSlot(other) != writes.getSlot(testNamespace) {
			f.applyOperations(buildCreateNamespace(other))
		}
	}
	require.Same(t, expected, f.loadCachedScope(testNamespace, mvcc.Latest))
}

func TestCachedNamespaceMatchesEachStateInAnyOrderOfReads(t *testing.T) {
	const name = "org1/other"
	f := newFixture(t)
	expectedVersions := map[uint64]int{f.machine.GetExecutedSequence(): -1}
	requireAllStates := func() {
		for range 8 {
			for sequence, expectedVersion := range expectedVersions { // The order is random.
				actualVersion := -1
				if access := f.loadCachedScope(name, sequence); access != nil {
					actualVersion = int(access.record.DataKeyStatus.Version)
				}
				require.Equal(t, expectedVersion, actualVersion, "sequence=%d", sequence)
			}
		}
	}
	requireAllStates()
	f.requireWrite(wire.Code_CODE_INVALID, f.owner, buildCreateNamespace(name), buildDelete(name+"/a"), buildPut("", ""))
	expectedVersions[f.machine.GetExecutedSequence()] = -1
	requireAllStates()
	expectedVersions[f.applyOperations(buildCreateNamespace(name)).Sequence] = 0
	requireAllStates()
	f.installDataKey(f.owner, name)
	expectedVersions[f.machine.GetExecutedSequence()] = 1
	requireAllStates()
}

func TestRevokedIDAndInstalledKeyConcernNoOtherReader(t *testing.T) {
	f := newFixture(t)
	var accessScopes []string
	f.observeBlock = func(_ *operation.Block, execution *Execution, _ *mvcc.Snapshot) {
		accessScopes = execution.AccessScopes
	}
	var readers []pkitest.Key
	for index := range maxLaterRevokedIDCount + 3 {
		readers = append(readers, f.issueKey(0, pki.RoleWorkload, fmt.Sprint("reader-", index)))
	}
	f.applyOperations(f.buildGrant("org1", listIDPrefixes(readers[0].Identity.ID)[0], permissionRead))
	require.Equal(t, []string{testNamespace}, accessScopes)
	other := readers[0]
	for index, revoked := range readers[1:] {
		f.requireRead(wire.Code_CODE_OK, revoked, buildStatusQuery())
		f.requireRead(wire.Code_CODE_OK, other, buildStatusQuery())
		earlier, err := f.machine.acquireView(mvcc.Latest)
		require.NoError(t, err)
		f.applyOperations(buildRevokeID(revoked.Identity.ID))
		require.Equal(t, []string{revoked.Identity.ID}, accessScopes)
		_, isCached := f.machine.latest.Load().cache.revocations.getValue(other.Identity)
		require.Equal(t, index > 0 && index != maxLaterRevokedIDCount, isCached, "index=%d", index)
		f.requireRead(wire.Code_CODE_NOT_ADMITTED, revoked, buildStatusQuery())
		require.Zero(t, earlier.findRevocation(revoked.Identity))
		earlier.release()
		for _, reader := range readers[1 : index+2] {
			f.requireRead(wire.Code_CODE_NOT_ADMITTED, reader, buildStatusQuery())
		}
	}
	require.True(t, f.readDataKeyStatus().IsStale)
	f.installDataKey(f.owner, testNamespace)
	require.Empty(t, accessScopes)
}

func TestBoundedMapEvictsOnlyFullShard(t *testing.T) {
	const entryBytes = maxBoundedMapBytes / boundedMapShardCount / 10
	var cache boundedMap[int, int]
	for key := range 10_000 {
		cache.setValue(key, key, entryBytes)
	}
	presentCount := 0
	for key := range 10_000 {
		if value, isPresent := cache.getValue(key); isPresent {
			require.Equal(t, key, value)
			presentCount++
		}
	}
	require.GreaterOrEqual(t, presentCount, boundedMapShardCount)
	require.LessOrEqual(t, presentCount*entryBytes, maxBoundedMapBytes)
}

func TestBoundedMapEvictsNothingForReplacedEntries(t *testing.T) {
	const keyCount, entryBytes = 100, maxBoundedMapBytes / boundedMapShardCount / 200
	var cache boundedMap[int, int]
	for index := range 200 * keyCount {
		key := index % keyCount
		if previous, isPresent := cache.getValue(key); index >= keyCount {
			require.True(t, isPresent, "index=%d", index)
			require.Equal(t, index-keyCount, previous)
		}
		cache.setValue(key, -1, entryBytes-index%7)
		cache.updateValue(key, index)
	}
}

// BenchmarkFleetAuthorization checks watches of 200,000 sessions in 5,000 namespaces. Their company has revoked a
// workload, and one data key is installed per 20,000 queries.
func BenchmarkFleetAuthorization(b *testing.B) {
	f := newFixture(b)
	workload := f.issueKey(0, pki.RoleWorkload, "reader").Identity
	f.applyOperations(buildRevokeID(workload.ID + "-revoked"))
	queries := make([]*wire.Query, 5000)
	var operations []*wire.Operation
	for index := range queries {
		name := fmt.Sprintf("org1/namespace-%d", index)
		grant := &wire.SetGrant{Namespace: name, Grant: &wire.Grant{Principal: workload.ID, CanRead: true}}
		setGrant := &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}}
		if operations = append(operations, buildCreateNamespace(name), setGrant); index%20 == 19 {
			f.applyOperations(operations...)
			f.advanceTime(time.Second)
			operations = nil
		}
		queries[index] = buildChangesQuery(name+"/key", &wire.ChangeCursor{Sequence: 1}, 0)
	}
	readers := make([]*membership.Identity, 200_000)
	for index := range readers {
		readers[index] = new(*workload)
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if index%20_000 == 0 {
			f.installDataKey(f.owner, testNamespace)
		}
		answer, err := f.machine.ReadDigest(readers[rand.IntN(len(readers))], queries[rand.IntN(len(queries))], mvcc.Latest)
		if err != nil || len(answer.Rejections) > 0 {
			b.Fatalf("err=%v rejections=%v", err, answer.Rejections)
		}
	}
}
