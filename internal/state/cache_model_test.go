package state

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

var cacheLogCount = flag.Uint64("cache-logs", 4, "the number of seeds of TestCachedReadsMatchUncachedOnRandomLog")

var (
	cacheNamespaces  = []string{testNamespace, "org1/scoped", "org1/other"}
	cacheInnerScopes = []string{"org1/scoped/a/", "org1/scoped/a/b/", "org1/scoped/a/b/0", "org1/scoped/1"}
)

// cacheRun executes one log on a machine whose access cache is emptied before each block, and on a follower that keeps
// all caches. The follower's answers are compared with evaluations that use no cache and no summary.
type cacheRun struct {
	*modelRun
	random    *rand.Rand
	results   [][][]byte
	workloads []pkitest.Key
	issuer    pkitest.Key
	readers   map[*membership.Identity]*Reader
	batch     ReadBatch
	// codeCounts counts the compared answers.
	codeCounts map[wire.Code]int
}

func (r *cacheRun) drawScope() string {
	return drawElement(r.random, drawElement(r.random, cacheNamespaces, cacheInnerScopes)...)
}

func (r *cacheRun) drawKey() string {
	const longName = "a-name-that-exceeds-the-inline-bytes-of-a-slot-of-the-digest-cache-"
	prefix := drawElement(r.random, "", "", "a/", "a/b/", longName)
	return fmt.Sprint(drawElement(r.random, cacheNamespaces...), "/", prefix, r.random.IntN(2))
}

func (r *cacheRun) issueWorkload() pkitest.Key {
	name := fmt.Sprintf("host-%d/app-%d", r.random.IntN(4), r.random.Uint32())
	key := r.issueKey(drawElement(r.random, 0, 0, 0, 1), pki.RoleWorkload, name)
	key.Identity.Groups = drawElement(r.random, nil, []string{"sre"})
	return key
}

func (r *cacheRun) drawPrincipal() string {
	id := drawElement(r.random, r.workloads...).Identity.ID
	prefixes := listIDPrefixes(id)
	hostPrefix := prefixes[len(prefixes)-1]
	group := buildGroupPrefix(prefixes[0]) + "sre"
	return drawElement(r.random, id, id, hostPrefix, hostPrefix, hostPrefix, prefixes[0], group)
}

func (r *cacheRun) drawAccessChange() *wire.Operation {
	switch scope := r.drawScope(); r.random.IntN(12) {
	case 0:
		return buildCreateScope(drawElement(r.random, cacheInnerScopes...))
	case 1:
		return drawElement(r.random, buildDeleteScope(scope), buildCreateScope(scope), buildCreateScope(scope))
	case 2:
		return buildSetBlock(r.drawPrincipal(), r.random.IntN(4) == 0)
	case 3, 4, 5, 6, 7, 8:
		return buildScopeRemoval(scope, r.drawPrincipal())
	default:
		lifetime := drawElement(r.random, 0, 0, 300*time.Millisecond, 3*time.Second)
		permissions := drawElement(r.random, permissionRead, permissionAny, permissionPut)
		return r.buildScopeGrant(scope, r.drawPrincipal(), permissions, lifetime)
	}
}

// drawRevocation sometimes returns a transaction that is rolled back.
func (r *cacheRun) drawRevocation() *operation.Request {
	victim := drawElement(r.random, drawElement(r.random, r.workloads...), r.issueWorkload(), r.issueWorkload())
	operations := []*wire.Operation{buildRevokeID(victim.Identity.ID)}
	switch r.random.IntN(60) {
	case 0:
		operations[0] = buildRevokeFingerprint(victim.Identity.Fingerprints[0])
	case 1:
		for range maxRecentRevocationCount - r.random.IntN(3) {
			id := fmt.Sprintf("spiffe://%s/unused/%d", r.Companies[victim.Identity.Member].TrustDomain, r.random.Uint32())
			operations = append(operations, buildRevokeID(id))
		}
	case 2, 3, 4, 5, 6, 7, 8, 9:
		operations = append(operations, r.drawPut(), buildPut("", ""))
	}
	return r.signTransaction(r.Companies[victim.Identity.Member].Operator, operations...)
}

// drawPut names the current data key, so its result shows whether execution finds that key stale.
func (r *cacheRun) drawPut() *wire.Operation {
	put := &wire.Put{Key: r.drawKey(), Ciphertext: make([]byte, drawElement(r.random, 1, 200, maxInlineBytes+1))}
	status := r.readAsOwner(buildKeyStatusQuery(put.Key))
	put.DataKeyVersion, put.ScopeLength = status.DataKeyStatus.Version, status.ScopeLength
	if r.random.IntN(8) == 0 {
		put.ExpiresAtNs = r.now.Add(time.Duration(r.random.IntN(3000)) * time.Millisecond).UnixNano()
	}
	return wrapPut(put)
}

func (r *cacheRun) drawRequest() *operation.Request {
	switch r.random.IntN(10) {
	case 0, 1:
		return r.drawRevocation()
	case 2, 3:
		return r.signTransaction(r.owner, r.drawAccessChange())
	case 4:
		wrap := &wire.KeyWrap{DataKeyVersion: 1 + r.random.Uint64N(2), Company: "org1", Ciphertext: fmt.Append(nil, r.now)}
		repair := &wire.Operation{Kind: &wire.Operation_RepairWraps{RepairWraps: &wire.RepairWraps{
			Namespace: r.drawScope(), Wraps: []*wire.KeyWrap{wrap},
		}}}
		return r.signTransaction(r.owner, drawElement(r.random, buildDelete(r.drawKey()), buildPurge(r.drawKey()), repair))
	default:
		return r.signTransaction(drawElement(r.random, r.owner, drawElement(r.random, r.workloads...)), r.drawPut())
	}
}

func (r *cacheRun) drawRead() (pkitest.Key, *wire.Query) {
	reader, key, scope := drawElement(r.random, r.workloads...), r.drawKey(), r.drawScope()
	reader = drawElement(r.random, reader, reader, reader, r.owner)
	switch r.random.IntN(12) {
	case 0:
		query := buildWrapsQuery(reader)
		query.GetWraps().Namespace, query.GetWraps().DataKeyVersion = scope, r.random.Uint64N(3)
		return r.issuer, query
	case 1:
		query := &wire.CommitmentsQuery{Namespaces: []string{scope}, Versions: []uint64{r.random.Uint64N(4)}}
		return reader, &wire.Query{Kind: &wire.Query_Commitments{Commitments: query}}
	case 2:
		return reader, buildNamespaceQuery(scope)
	case 3, 4, 5:
		return reader, buildKeyStatusQuery(key)
	case 6:
		return reader, drawElement(r.random,
			buildGet(key, 1), buildGet(key+"/", 0), buildChangesQuery(key, nil, 0), &wire.Query{})
	default:
		return reader, buildGet(key, 0)
	}
}

// readUncached returns nil if the state at sequence has left the history.
func (r *cacheRun) readUncached(reader pkitest.Key, query *wire.Query, sequence uint64) *Answer {
	state, err := r.machine.acquireView(sequence)
	if err != nil {
		require.ErrorIs(r, err, mvcc.ErrHistoryUnavailable)
		return nil
	}
	defer state.release()
	state.cache = nil
	q := queryEvaluator{queryContext: queryContext{
		recordReader: &state.recordReader, genesis: r.Genesis, view: &state.view, latest: state.latest,
		reader: reader.Identity, changeCache: &changeCache{},
	}}
	result := q.evaluateQuery(query)
	require.NoError(r, state.err)
	r.codeCounts[result.Code]++
	answer := &Answer{Result: wire.Encode(result), LastChange: q.lastChange, NextExpiryNs: q.nextExpiryNs}
	answer.ResultDigest, answer.Rejections = operation.ComputeResultDigest(answer.Result), listRejections(query, result)
	answer.IsReaderRevoked = q.isReaderRevoked
	return answer
}

func (r *cacheRun) compareReads() {
	defer r.batch.Release()
	latest := r.follower.GetExecutedSequence()
	for range r.random.IntN(1 << r.random.IntN(8)) {
		reader, query := r.drawRead()
		historyLength := latest - r.follower.GetDatabase().GetOldestSequence()
		sequence := latest - min(drawElement(r.random, 0, 0, 0, r.random.Uint64N(6)), historyLength)
		expected, options := r.readUncached(reader, query, sequence), ReadOptions{IncludesResult: r.random.IntN(3) == 0}
		if expected == nil {
			continue
		}
		if r.readers[reader.Identity] == nil {
			r.readers[reader.Identity] = NewReader(reader.Identity)
		}
		if r.random.IntN(2) == 0 {
			planned := PlannedRead{Reader: r.readers[reader.Identity], EncodedQuery: wire.Encode(query)}
			r.follower.PrefetchReads(&r.batch, []PlannedRead{planned, {}})
		}
		_, err := r.follower.ReadInBatch(&r.batch, r.readers[reader.Identity], query, sequence, options)
		require.NoError(r, err)
		if !options.IncludesResult {
			expected.Result = nil
		}
		actual := r.batch.answer
		expected.Epoch, expected.ExecutedSequence, expected.EvaluatedBytes = actual.Epoch, latest, actual.EvaluatedBytes
		require.Equal(r, *expected, actual, "reader=%s query=%v sequence=%d", reader.Identity.ID, query, sequence)
	}
}

// advanceFollower sometimes installs a snapshot, which the Readers outlast.
func (r *cacheRun) advanceFollower() {
	if r.random.IntN(40) == 0 {
		r.restoreFollower(nil)
	}
	for _, block := range r.blocks[r.follower.GetExecutedSequence():] {
		execution, checkpoint := executeAndPersist(r, r.follower, block)
		require.Equal(r, r.results[block.Sequence-1], execution.Results, "sequence=%d", block.Sequence)
		if checkpoint != nil {
			require.Equal(r, r.digests[block.Sequence], checkpoint.Digest, "sequence=%d", block.Sequence)
		}
		r.compareReads()
	}
}

// extendLog executes one or two blocks on the machine without caches.
func (r *cacheRun) extendLog(elapsed time.Duration) {
	r.now = r.now.Add(elapsed)
	var requests []*operation.Request
	for range r.random.IntN(4) {
		requests = append(requests, r.drawRequest())
	}
	r.executeBlock(requests...)
	if r.random.IntN(2) == 0 {
		r.putInScope(r.owner, r.drawKey()) // It replaces a stale data key.
	}
	if r.random.IntN(8) == 0 {
		r.workloads[r.random.IntN(len(r.workloads))] = r.issueWorkload()
	}
}

func newCacheRun(t *testing.T, seed uint64) *cacheRun {
	parameters := membership.NewParameters(15 * time.Minute)
	parameters.CheckpointIntervalBlocks = 5
	r := &cacheRun{
		random: rand.New(rand.NewPCG(seed, 0)), readers: map[*membership.Identity]*Reader{}, codeCounts: map[wire.Code]int{},
		modelRun: &modelRun{
			fixture: newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{Parameters: parameters}), mvcc.NewMemoryStore()),
			digests: map[uint64]wire.Digest{}, followerStore: mvcc.NewMemoryStore(),
		},
	}
	r.fixture.observeBlock = func(block *operation.Block, execution *Execution, checkpoint *mvcc.Snapshot) {
		r.blocks, r.results = append(r.blocks, block), append(r.results, execution.Results)
		if checkpoint != nil {
			r.digests[block.Sequence] = checkpoint.Digest
		}
		r.machine.latest.Load().cache = newAccessCache(block.Sequence)
	}
	r.restartFollower(nil)
	r.applyOperations(buildCreateNamespace(cacheNamespaces[1]), buildCreateNamespace(cacheNamespaces[2]))
	for _, namespace := range cacheNamespaces { // A later first grant to a company would need wraps.
		r.applyOperations(r.buildScopeGrant(namespace, "spiffe://org2.example/unused/", permissionRead, 0))
	}
	r.issuer = r.issueKey(0, pki.RoleIssuer, "")
	for range 6 {
		r.workloads = append(r.workloads, r.issueWorkload())
	}
	return r
}

func TestCachedReadsMatchUncachedOnRandomLog(t *testing.T) {
	for seed := range *cacheLogCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newCacheRun(t, seed)
			for range 400 {
				r.extendLog(drawElement(r.random, time.Millisecond, 20*time.Millisecond, 400*time.Millisecond))
				r.advanceFollower()
			}
			for _, code := range []wire.Code{
				wire.Code_CODE_OK, wire.Code_CODE_DENIED, wire.Code_CODE_NOT_FOUND, wire.Code_CODE_NOT_ADMITTED,
			} {
				require.Greater(t, r.codeCounts[code], 100, "code=%s", code)
			}
		})
	}
}

// The whole log lasts less than the history, so each answer can be compared afterward.
func TestCachedReadsMatchUncachedDuringExecution(t *testing.T) {
	type cachedRead struct {
		reader pkitest.Key
		query  *wire.Query
		answer Answer
	}
	r := newCacheRun(t, 0)
	var candidates []cachedRead
	for range 150 {
		r.extendLog(time.Millisecond)
		reader, query := r.drawRead()
		candidates = append(candidates, cachedRead{reader: reader, query: query})
		r.readers[reader.Identity] = NewReader(reader.Identity)
	}
	executeAndPersist(t, r.follower, r.blocks[0]) // The genesis state has another log time.
	var answered [3][]cachedRead
	var readers sync.WaitGroup
	turns := make(chan struct{})
	for index := range answered {
		readers.Go(func() {
			var batch ReadBatch
			for range turns {
				for range 20 {
					read, sequence := candidates[rand.IntN(len(candidates))], r.follower.GetExecutedSequence()
					planned := PlannedRead{Reader: r.readers[read.reader.Identity], EncodedQuery: wire.Encode(read.query)}
					r.follower.PrefetchReads(&batch, []PlannedRead{planned})
					_, err := r.follower.ReadInBatch(&batch, planned.Reader, read.query, sequence, ReadOptions{})
					assert.NoError(t, err)
					read.answer, read.answer.ExecutedSequence = batch.answer, sequence
					answered[index] = append(answered[index], read)
				}
				batch.Release()
			}
		})
	}
	for _, block := range r.blocks[1:] {
		turns <- struct{}{}
		executeAndPersist(t, r.follower, block)
	}
	close(turns)
	readers.Wait()
	for _, read := range slices.Concat(answered[:]...) {
		expected := r.readUncached(read.reader, read.query, read.answer.ExecutedSequence)
		require.NotNil(t, expected)
		require.Equal(t, expected.ResultDigest, read.answer.ResultDigest, "query=%v", read.query)
		require.Equal(t, expected.LastChange, read.answer.LastChange, "query=%v", read.query)
	}
}
