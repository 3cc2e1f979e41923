package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

var modelKeys = []string{testPrefix + "a", testPrefix + "a/b", testPrefix + "a/c"}

type modelVersion struct {
	number                 uint64
	value                  string
	expiresAtNs            int64
	isDeleted, isDestroyed bool
}

func (v modelVersion) hasValue(nowNs int64) bool {
	return !v.isDeleted && !v.isDestroyed && (v.expiresAtNs == 0 || nowNs < v.expiresAtNs)
}

type modelKey struct {
	exists        bool
	highestNumber uint64
	maxVersions   int
	versions      []modelVersion
}

func (k modelKey) getCurrentVersion() modelVersion {
	if len(k.versions) == 0 {
		return modelVersion{isDeleted: true}
	}
	return k.versions[len(k.versions)-1]
}

// keyModel restates the rules for keys without records, timers or tombstones.
type keyModel map[string]modelKey

// applyOperation reports whether the operation's conditions hold.
func (m keyModel) applyOperation(name string, entry *wire.Operation, nowNs int64) bool {
	key := m[name]
	key.versions = slices.Clone(key.versions)
	changeSelected := func(selection *wire.VersionSelection, change func(version *modelVersion)) {
		for index, version := range key.versions {
			if slices.Contains(selection.Versions, version.number) || len(selection.Versions) == 0 && index == len(key.versions)-1 {
				change(&key.versions[index])
			}
		}
	}
	switch kind := entry.Kind.(type) {
	case *wire.Operation_Put:
		if expected := kind.Put.ExpectedVersion; expected != nil && *expected != key.getCurrentVersion().number {
			return false
		}
		key.exists = true
		key.highestNumber++
		key.versions = append(key.versions, modelVersion{number: key.highestNumber, value: string(kind.Put.Ciphertext), expiresAtNs: kind.Put.ExpiresAtNs})
		if key.maxVersions == 0 {
			key.maxVersions = wire.DefaultMaxVersions
		}
		key.versions = key.versions[max(0, len(key.versions)-key.maxVersions):]
	case *wire.Operation_Delete:
		changeSelected(kind.Delete, func(version *modelVersion) { version.isDeleted = true })
	case *wire.Operation_Undelete:
		changeSelected(kind.Undelete, func(version *modelVersion) {
			if version.isDeleted = false; version.expiresAtNs <= nowNs {
				version.expiresAtNs = 0
			}
		})
	case *wire.Operation_Destroy:
		changeSelected(kind.Destroy, func(version *modelVersion) { version.isDestroyed = true })
	case *wire.Operation_Purge:
		key = modelKey{highestNumber: key.highestNumber}
	case *wire.Operation_UpdateMetadata:
		key.exists, key.maxVersions = true, int(kind.UpdateMetadata.GetMaxVersions())
	case *wire.Operation_Condition:
		return kind.Condition.GetHasValue() == key.getCurrentVersion().hasValue(nowNs)
	}
	m[name] = key
	return true
}

func (m keyModel) listNames(query *wire.ListQuery, nowNs int64) (names []string) {
	for _, name := range modelKeys {
		if m[name].getCurrentVersion().hasValue(nowNs) || query.IncludeDeleted && m[name].exists {
			if first, _, isNested := strings.Cut(name[len(testPrefix):], "/"); isNested && !query.IsRecursive {
				name = testPrefix + first + "/"
			}
			names = append(names, name)
		}
	}
	return slices.Compact(names)
}

func drawKeyOperation(t *rapid.T, f *fixture, name string) *wire.Operation {
	put := &wire.Put{
		Key:             name,
		Ciphertext:      fmt.Appendf(nil, "%*d", rapid.SampledFrom([]int{1, maxInlineBytes + 1}).Draw(t, "size"), f.requestNumber),
		DataKeyVersion:  f.readDataKeyStatus().Version,
		ExpectedVersion: rapid.SampledFrom([]*uint64{nil, nil, nil, new(uint64(0)), new(uint64(1))}).Draw(t, "expectedVersion"),
		ExpiresAtNs:     rapid.SampledFrom([]int64{0, 0, f.now.UnixNano(), f.now.Add(time.Second).UnixNano()}).Draw(t, "expiry"),
	}
	versions := rapid.SliceOfN(rapid.Uint64Range(1, 5), 0, 2).Draw(t, "versions")
	choices := []*wire.Operation{
		wrapPut(put), buildPurge(name), wrapPut(put), buildDelete(name, versions...), buildUndelete(name, versions...), buildDestroy(name, versions...),
		wrapUpdate(&wire.UpdateMetadata{Key: name, MaxVersions: new(uint32(len(versions)))}),
		wrapCondition(&wire.Condition{Key: name, HasValue: new(len(versions) > 0)}),
	}
	return choices[rapid.IntRange(0, len(choices)-1).Draw(t, "kind")]
}

// modelRun drives a machine with random blocks. It compares the machine with keyModel, checks R4 after
// every block, and feeds the blocks to a follower that restarts and installs snapshots.
type modelRun struct {
	*fixture
	model   keyModel
	grantee pkitest.Key
	// answerHistory holds each observed query's distinct answers, oldest first.
	answerHistory map[int][]string

	blocks        []*operation.Block
	results       [][][]byte
	digests       map[uint64]wire.Digest
	follower      *Machine
	followerStore *mvcc.MemoryStore
}

func (r *modelRun) observeBlock(block *operation.Block, execution *Execution, checkpoint *mvcc.Snapshot) {
	r.blocks, r.results = append(r.blocks, block), append(r.results, execution.Results)
	if checkpoint != nil {
		r.digests[checkpoint.Sequence] = checkpoint.Digest
	}
	queries := []*wire.Query{
		buildGet(modelKeys[0], 0), buildGet(modelKeys[0], 1), buildMetadataQuery(modelKeys[1]), buildStatusQuery(), buildNamespaceQuery(testNamespace),
		wrapList(&wire.ListQuery{Prefix: testPrefix}), wrapList(&wire.ListQuery{Prefix: testPrefix, IsRecursive: true, IncludeDeleted: true, Limit: 2}),
		buildChangesQuery(testPrefix, nil, 0), {Kind: &wire.Query_NamespaceList{NamespaceList: &wire.NamespaceListQuery{Company: "org1"}}},
	}
	for queryIndex, query := range queries {
		for readerIndex, reader := range []pkitest.Key{r.owner, r.grantee} {
			_, answer := r.readAt(reader, query, mvcc.Latest)
			require.LessOrEqual(r, answer.LastChange, block.Sequence)
			index, entry := 2*queryIndex+readerIndex, fmt.Sprint(answer.LastChange, operation.ComputeResultDigest(answer.Result))
			if history := r.answerHistory[index]; len(history) == 0 || history[len(history)-1] != entry {
				require.NotContains(r, history, entry, "an earlier answer recurred: reader=%s query=%v", reader.Identity.ID, query)
				r.answerHistory[index] = append(history, entry)
			}
		}
	}
}

func (r *modelRun) executeTransaction(t *rapid.T) {
	next, expected := maps.Clone(r.model), wire.Code_CODE_OK
	var operations []*wire.Operation
	for _, name := range rapid.SliceOfN(rapid.SampledFrom(modelKeys), 1, 3).Draw(t, "keys") {
		entry := drawKeyOperation(t, r.fixture, name)
		operations = append(operations, entry)
		if !next.applyOperation(name, entry, r.now.UnixNano()) {
			expected = wire.Code_CODE_CONFLICT
		}
	}
	if r.requireWrite(expected, r.owner, operations...); expected == wire.Code_CODE_OK {
		r.model = next
	}
}

func (r *modelRun) changeAccess(t *rapid.T) {
	principal := rapid.SampledFrom([]string{r.grantee.Identity.ID, "spiffe://org2.example/"}).Draw(t, "principal")
	choices := []*operation.Request{
		r.signTransaction(r.owner, r.buildGrant("org2", principal, permissionAny)),
		r.signTransaction(r.owner, buildRemoveGrant(principal)),
		r.signTransaction(r.owner, r.buildGrant("org2", principal, permissionWrite)),
		r.signTransaction(r.owner, buildSetBlock(principal, rapid.Bool().Draw(t, "isBlocked"))),
		r.signTransaction(r.Companies[1].Operator, buildRevokeID(fmt.Sprint("spiffe://org2.example/", r.requestNumber))),
	}
	r.executeBlock(choices[rapid.IntRange(0, len(choices)-1).Draw(t, "kind")])
	if r.readDataKeyStatus().IsStale {
		r.installDataKey(r.owner, testNamespace)
	}
}

func (r *modelRun) compareWithModel(*rapid.T) {
	nowNs, blobCount, oldVersionCount := r.now.UnixNano(), 0, 0
	for _, name := range modelKeys {
		key := r.model[name]
		oldVersionCount += max(0, len(key.versions)-1)
		for number := range key.highestNumber + 2 {
			expected := key.getCurrentVersion()
			if index := slices.IndexFunc(key.versions, func(version modelVersion) bool { return version.number == number }); index >= 0 {
				if expected = key.versions[index]; len(expected.value) > maxInlineBytes && !expected.isDestroyed {
					blobCount++
				}
			} else if number != 0 {
				expected = modelVersion{isDeleted: true}
			}
			code := wire.Code_CODE_OK
			if !expected.hasValue(nowNs) {
				code, expected.value = wire.Code_CODE_NOT_FOUND, ""
			}
			value := r.requireRead(code, r.owner, buildGet(name, number)).Value
			require.Equal(r, expected.value, string(value.Ciphertext))
			require.Equal(r, expected.number, value.Version.GetVersion())
			require.Equal(r, key.getCurrentVersion().number, value.CurrentVersion)
		}
	}
	require.Equal(r, []int{blobCount, oldVersionCount}, []int{r.countRecords(tableBlob), r.countRecords(tableVersion)})
	for flags := range 4 {
		query := &wire.ListQuery{Prefix: testPrefix, IsRecursive: flags&1 != 0, IncludeDeleted: flags&2 != 0, Limit: 2}
		require.Equal(r, r.model.listNames(query, nowNs), r.listAllPages(query), "query=%v", query)
	}
}

// advanceFollower replays the blocks that the follower lacks, and compares results and digests.
func (r *modelRun) advanceFollower(*rapid.T) {
	for _, block := range r.blocks[r.follower.GetHead().Sequence:] {
		execution, checkpoint := executeAndPersist(r, r.follower, block)
		require.Equal(r, r.results[block.Sequence-1], execution.Results)
		digest, isCheckpoint := r.digests[block.Sequence]
		require.Equal(r, isCheckpoint, checkpoint != nil)
		if isCheckpoint {
			require.Equal(r, digest, checkpoint.Digest)
		}
	}
	require.Equal(r, r.machine.GetHead().Epoch.Digest, r.follower.GetHead().Epoch.Digest)
}

func (r *modelRun) restartFollower(*rapid.T) {
	var err error
	r.followerStore = r.followerStore.Clone()
	r.follower, err = Open(r.followerStore, r.Genesis)
	require.NoError(r, err)
}

func (r *modelRun) restoreFollower(*rapid.T) {
	source := r.machine.GetDatabase().OpenDurableSnapshot()
	if source == nil {
		return
	}
	defer source.Release()
	if source.Sequence <= r.follower.GetHead().Sequence {
		return
	}
	restore, err := r.follower.GetDatabase().BeginRestore(source.Digest, source.ReadManifest())
	require.NoError(r, err)
	for _, index := range restore.GetMissingChunks() {
		chunk, err := source.ReadChunk(index)
		require.NoError(r, err)
		require.NoError(r, restore.AddChunk(index, chunk))
	}
	snapshot, err := r.follower.FinishRestore(restore)
	require.NoError(r, err)
	snapshot.Release()
	require.Equal(r, r.blocks[source.Sequence-1].Digest, r.follower.GetHead().Digest)
}

func TestMachineMatchesModelAndRestartedFollower(t *testing.T) {
	parameters := membership.NewParameters(15 * time.Minute)
	parameters.CheckpointIntervalBlocks, parameters.CheckpointIntervalBytes = 7, 8<<10
	rapid.Check(t, func(t *rapid.T) {
		run := &modelRun{
			fixture:       newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{Parameters: parameters}), mvcc.NewMemoryStore()),
			model:         keyModel{},
			answerHistory: map[int][]string{},
			digests:       map[uint64]wire.Digest{},
			followerStore: mvcc.NewMemoryStore(),
		}
		run.grantee, run.fixture.observeBlock = run.issueKey(1, pki.RoleWorkload, "app"), run.observeBlock
		run.restartFollower(t)
		run.installDataKey(run.owner, testNamespace)
		t.Repeat(map[string]func(*rapid.T){
			"":                        run.compareWithModel,
			"executeTransaction":      run.executeTransaction,
			"executeTransactionAgain": run.executeTransaction, // Doubles the weight.
			"changeAccess":            run.changeAccess,
			"advanceTime": func(t *rapid.T) {
				run.advanceTime(rapid.SampledFrom([]time.Duration{time.Second, tombstoneRetention}).Draw(t, "duration"))
			},
			"rotateKeys": func(*rapid.T) { run.executeBlock(run.signRotation(2)) },
			"driveFollower": func(t *rapid.T) {
				steps := []func(*rapid.T){run.advanceFollower, run.restartFollower, run.restoreFollower}
				steps[rapid.IntRange(0, len(steps)-1).Draw(t, "step")](t)
			},
		})
		for range parameters.CheckpointIntervalBlocks {
			run.executeBlock()
		}
		run.advanceFollower(t)
	})
}
