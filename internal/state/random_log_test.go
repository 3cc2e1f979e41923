package state

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

var randomLogCount = flag.Uint64("random-logs", 2, "the number of seeds of TestReplicasAgreeOnRandomLog")

// randomLog builds blocks of many requests, by several signers and in several namespaces, which modelRun does not.
type randomLog struct {
	*modelRun
	random          *rand.Rand
	signers         []pkitest.Key
	requests        []*operation.Request
	dataKeyVersions map[string]uint64
}

var randomLogNamespaces = []string{testNamespace, testNamespace, "org1/a", "org1/default-b"}

func drawElement[Element any](random *rand.Rand, choices ...Element) Element {
	return choices[random.IntN(len(choices))]
}

func (l *randomLog) drawKey() string {
	return fmt.Sprint(drawElement(l.random, randomLogNamespaces...), "/", l.random.IntN(1<<l.random.IntN(11)))
}

func (l *randomLog) drawPut() *wire.Put {
	put := &wire.Put{Key: l.drawKey(), IsDataKeyFresh: l.random.IntN(50) > 0}
	put.DataKeyVersion = l.dataKeyVersions[path.Dir(put.Key)]
	put.Ciphertext = bytes.Repeat([]byte{byte(l.requestNumber)}, drawElement(l.random, 1, 112, 900, maxInlineBytes, maxInlineBytes+1, 4*maxInlineBytes))
	switch l.random.IntN(40) {
	case 0:
		put.ExpectedVersion = new(l.random.Uint64N(3))
	case 1, 2, 3:
		put.ExpiresAtNs = l.now.Add(time.Duration(l.random.IntN(20)) * time.Second).UnixNano()
	}
	return put
}

func (l *randomLog) drawOperation() *wire.Operation {
	if l.random.IntN(5) > 0 {
		return wrapPut(l.drawPut())
	}
	key, versions := l.drawKey(), drawElement(l.random, nil, []uint64{1 + l.random.Uint64N(12)})
	principal := drawElement(l.random, l.grantee.Identity.ID, "spiffe://org2.example/")
	return drawElement(l.random,
		buildDelete(key, versions...), buildUndelete(key, versions...), buildDestroy(key, versions...), buildPurge(key),
		wrapUpdate(&wire.UpdateMetadata{Key: key, MaxVersions: new(drawElement[uint32](l.random, 0, 1, 2, 20, wire.MaxVersionCount))}),
		wrapCondition(&wire.Condition{Key: key, HasValue: new(true)}),
		l.buildGrant("org2", principal, drawElement(l.random, permissionRead, permissionPut, permissionWrite, permissionAny)),
		drawElement(l.random, buildRemoveGrant(principal), buildSetBlock(principal, l.random.IntN(8) == 0), &wire.Operation{},
			buildCreateNamespace(fmt.Sprint("org1/n", l.random.IntN(5))), buildRevokeID(fmt.Sprint("spiffe://org1.example/", l.requestNumber))),
	)
}

func (l *randomLog) drawRequest() *operation.Request {
	signer, transaction := drawElement(l.random, l.signers...), &wire.Transaction{}
	for range drawElement(l.random, 1, 1, 1, 1, 1, 2, 3, mvcc.MaxPrefetchCount+2) {
		transaction.Operations = append(transaction.Operations, l.drawOperation())
	}
	body := l.buildBody(signer)
	body.Transaction = wire.Encode(transaction)
	switch l.random.IntN(30) {
	case 0:
		return drawElement(l.random, l.requests[max(0, len(l.requests)-50):]...)
	case 1:
		body.RequestNumber--
	case 2:
		body.Transaction[l.random.IntN(min(30, len(body.Transaction)))] ^= 1 << l.random.IntN(8)
	case 3:
		body.Transaction = body.Transaction[:1+l.random.IntN(len(body.Transaction))]
	case 4, 5:
		body.Transaction = encodePutWithFields(l.drawPut(), drawElement(l.random, nonCanonicalPutFields...))
	case 6: // A signer that may only put reaches the limit of versions.
		put := wrapPut(&wire.Put{Key: testKey, Ciphertext: []byte("x"), DataKeyVersion: l.dataKeyVersions[testNamespace], IsDataKeyFresh: true})
		return l.signTransaction(drawElement(l.random, l.signers[0], l.signers[0], signer), buildOperations(300, func(int) *wire.Operation { return put })...)
	}
	if l.random.IntN(4) > 0 { // Only a request without a chain has its outcome's ID prefetched.
		body.SignerChain, body.SignerKey = nil, signer.Identity.PublicKey
	}
	return l.signBody(signer, body)
}

func (l *randomLog) replaceStaleDataKeys() {
	for _, namespace := range randomLogNamespaces {
		if status := l.readAsOwner(buildNamespaceQuery(namespace)).Namespace.DataKeyStatus; status.IsStale || status.Version == 0 {
			if l.executeBlock(l.signTransaction(l.owner, l.buildInstall(l.owner, namespace)))[0].Code == wire.Code_CODE_OK {
				l.dataKeyVersions[namespace]++
			}
		}
	}
}

func encodeAuditBatches(execution *Execution) (encoded []byte) {
	for _, batch := range execution.AuditBatches {
		encoded = append(append(encoded, batch.Company...), wire.Encode(batch.Run)...)
	}
	return encoded
}

// With -v it logs hashes, by which two commits can be compared.
func TestReplicasAgreeOnRandomLog(t *testing.T) {
	for seed := range *randomLogCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomLog(t, seed)
		})
	}
}

func runRandomLog(t *testing.T, seed uint64) {
	parameters := membership.NewParameters(15 * time.Minute)
	parameters.CheckpointIntervalBlocks = 7
	l := &randomLog{dataKeyVersions: map[string]uint64{}, random: rand.New(rand.NewPCG(seed, 0)), modelRun: &modelRun{
		fixture:       newEmptyFixture(t, pkitest.NewCluster(pkitest.Options{Parameters: parameters}), mvcc.NewMemoryStore()),
		digests:       map[uint64]wire.Digest{},
		followerStore: mvcc.NewMemoryStore(),
	}}
	var executions []*Execution
	l.fixture.observeBlock = func(block *operation.Block, execution *Execution, checkpoint *mvcc.Snapshot) {
		if l.blocks, executions = append(l.blocks, block), append(executions, execution); checkpoint != nil {
			l.digests[block.Sequence] = checkpoint.Digest
		}
	}
	if seed%2 == 1 {
		l.rules = rules.Revision0
	}
	l.grantee = l.issueKey(1, pki.RoleWorkload, "app")
	l.signers = []pkitest.Key{l.issueKey(0, pki.RoleWorkload, "ci"), l.grantee, l.owner, l.owner, l.owner, l.owner}
	l.applyOperations(buildCreateNamespace(randomLogNamespaces[2]), buildCreateNamespace(randomLogNamespaces[3]))
	l.replaceStaleDataKeys()
	l.requests = append(l.requests, l.signTransaction(l.owner, l.buildGrant("org1", l.signers[0].Identity.ID, permissionPut)))
	l.executeBlock(l.requests...)
	l.restartFollower(nil)

	reference := newEmptyFixture(t, l.Cluster, mvcc.NewMemoryStore()).machine
	reference.GetDatabase().Summarize = nil
	answerHash, codeCounts := sha256.New(), map[wire.Code]int{}
	for range 100 {
		firstIndex := len(l.requests)
		for range l.random.IntN(3 * mvcc.MaxPrefetchCount) {
			l.requests = append(l.requests, l.drawRequest())
		}
		l.now = l.now.Add(drawElement(l.random, time.Millisecond, time.Second, 30*time.Second))
		for _, result := range l.executeBlock(l.requests[firstIndex:]...) {
			codeCounts[result.Code]++
		}
		l.replaceStaleDataKeys()
		switch l.random.IntN(12) {
		case 0:
			l.restartFollower(nil)
		case 1: // A full restore also verifies the incremental digest against the records.
			l.followerStore = mvcc.NewMemoryStore()
			l.restartFollower(nil)
			l.restoreFollower(nil)
		case 2, 3, 4:
			l.restoreFollower(nil)
		}
		for _, block := range l.blocks[l.follower.GetHead().Sequence:] {
			expected := executions[block.Sequence-1]
			actual, checkpoint := executeAndPersist(t, l.follower, block)
			require.Equal(t, expected.Results, actual.Results)
			require.Equal(t, encodeAuditBatches(expected), encodeAuditBatches(actual))
			if expected.Checkpoint != nil {
				require.Equal(t, l.digests[block.Sequence], checkpoint.Digest)
			}
		}
		for range 20 {
			reader, cursor := drawElement(l.random, l.signers...), &wire.ChangeCursor{Sequence: uint64(max(0, len(l.blocks)-l.random.IntN(1<<l.random.IntN(7))))}
			query := drawElement(l.random, buildGet(l.drawKey(), 0), buildChangesQuery(drawElement(l.random, l.drawKey(), testPrefix), cursor, 0))
			_, expected := l.readAt(reader, query, mvcc.Latest)
			actual, err := l.follower.Read(reader.Identity, query, mvcc.Latest)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			fmt.Fprintf(answerHash, "%x %d ", expected.ResultDigest[:], expected.LastChange)
		}
		requireSameAnswersWithoutSummaries(t, l.fixture, reference, l.blocks)
	}
	require.Greater(t, l.machine.GetDatabase().GetChunkCount(), 1)

	resultHash, recordHash := sha256.New(), sha256.New()
	for _, execution := range executions {
		fmt.Fprintf(resultHash, "%x %x", execution.Results, encodeAuditBatches(execution))
	}
	view, err := l.machine.GetDatabase().Acquire(mvcc.Latest)
	require.NoError(t, err)
	defer view.Release()
	require.NoError(t, view.Scan(nil, nil, func(key, value []byte) bool {
		fmt.Fprintf(recordHash, "%x %x ", key, value)
		return true
	}))
	t.Logf("seed=%d results=%.8x answers=%.8x records=%.8x digests=%.8x codes=%v",
		seed, resultHash.Sum(nil), answerHash.Sum(nil), recordHash.Sum(nil), sha256.Sum256(fmt.Append(nil, l.digests)), codeCounts)
}
