package evaluation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/node/nodetest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

func newRequest(f *nodetest.Node, reader *Reader) *Request {
	return &Request{Reader: reader, Sequence: f.GetExecutedSequence(), Epoch: f.Serving.Epoch, Now: f.Now}
}

const (
	testNamespace = "org1/app"
	testKey       = testNamespace + "/key"
)

var encodedGet = wire.Encode(wire.NewGetQuery(testKey, 0))

// recordCounter is an Auditor that does not allocate.
type recordCounter struct{ recordCount int }

func (c *recordCounter) RecordReads(reads *audit.ReadBuffer) {
	recordCount, _ := reads.GetSize()
	c.recordCount += recordCount
}

// newReadFixture returns a state with testKey, and a reader that has a grant on it.
func newReadFixture(t testing.TB) (*nodetest.Node, *Reader) {
	f := nodetest.NewNode(t, mvcc.NewMemoryStore())
	reader := NewReader(f.Companies[0].Issue(pki.RoleWorkload, "app", f.Now).Identity)
	f.CreateNamespace(0, testNamespace, reader.Identity.ID)
	f.ApplyOperations(0, nodetest.BuildPut(testKey, []byte("ciphertext")))
	return f, reader
}

func TestStatementMatchesResultAndIsRecordedAtEndOfBatch(t *testing.T) {
	f, reader := newReadFixture(t)
	var auditor recordCounter
	e, request := NewEvaluator(f, &auditor), newRequest(f, reader)
	expected, err := f.Read(reader.Identity, wire.NewGetQuery(testKey, 0), mvcc.Latest)
	require.NoError(t, err)
	digest := operation.ComputeResultDigest(expected.Result)
	for _, expectedResult := range [][]byte{nil, expected.Result} {
		request.IncludesResult = expectedResult != nil
		outcome, err := e.Evaluate(request, encodedGet)
		require.NoError(t, err)
		require.Equal(t, wire.NewStatement(request.Sequence, digest[:]), outcome.Statement)
		require.Equal(t, expectedResult, outcome.Result)
		require.Equal(t, 1, outcome.RateCost)
	}
	e.EndBatch()
	require.Equal(t, 2, auditor.recordCount)
}

func TestRefusedReadIsNeitherChargedNorRecorded(t *testing.T) {
	f, reader := newReadFixture(t)
	list := wire.Encode(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: testNamespace + "/"}}})
	var auditor recordCounter
	e := NewEvaluator(f, &auditor)
	requireRefusal := func(request *Request, query []byte, expected error, expectedReason wire.RefusalReason) {
		t.Helper()
		outcome, err := e.Evaluate(request, query)
		require.ErrorIs(t, err, expected)
		require.Equal(t, wire.NewRefusedStatement(expectedReason), outcome.Statement)
		require.Equal(t, expectedReason == wire.RefusalReason_REFUSAL_REASON_OVERLOADED, IsRetryable(err))
		require.Zero(t, outcome.RateCost)
	}
	request := newRequest(f, reader)
	requireRefusal(request, encodedGet[:5], ErrInvalidRead, wire.RefusalReason_REFUSAL_REASON_INVALID)
	requireRefusal(request, list, ErrNeedsBulk, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
	requireRefusal(newRequest(f, nil), encodedGet, ErrNoSession, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
	expired, otherEpoch := *request, *request
	expired.Now, otherEpoch.Epoch = reader.Identity.NotAfter.Add(time.Nanosecond), &membership.Epoch{}
	requireRefusal(&expired, encodedGet, ErrNoSession, wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED)
	requireRefusal(&otherEpoch, encodedGet, node.ErrReadHeld, wire.RefusalReason_REFUSAL_REASON_OVERLOADED)
	// The batch still holds the state before the revocation, in which it has cached the reader's admission.
	f.ApplyOperations(0, nodetest.BuildRevocation(reader.Identity.ID))
	requireRefusal(request, encodedGet, mvcc.ErrHistoryUnavailable, wire.RefusalReason_REFUSAL_REASON_HISTORY_UNAVAILABLE)
	e.EndBatch()
	require.Zero(t, auditor.recordCount)
}

func TestPendingWritesAreShownOnlyToAuthorizedReader(t *testing.T) {
	f, reader := newReadFixture(t)
	block := f.BuildBlock(f.BuildRequest(0, nodetest.BuildPut(testKey, []byte("later"))))
	f.Serving.PreparedWrites.AddBlock(block, f.Serving.Epoch.MemberList, f.Now)
	stranger := NewReader(f.Companies[0].Issue(pki.RoleWorkload, "stranger", f.Now).Identity)
	e := NewEvaluator(f, nil)
	defer e.EndBatch()
	for reader, expected := range map[*Reader][]uint64{reader: {block.Sequence}, stranger: nil} {
		_, err := e.Evaluate(newRequest(f, reader), encodedGet)
		require.NoError(t, err)
		actual, _ := e.AppendPendingWrites(nil, block.Sequence-1)
		require.Equal(t, expected, actual)
	}
}

func TestFrequentQueriesDoNotAllocate(t *testing.T) {
	f, reader := newReadFixture(t)
	f.ApplyOperations(0, nodetest.BuildRevocation(reader.Identity.ID+"-other"))
	status := &wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Key: testKey}}}
	reads := []PlannedRead{
		{Reader: reader, EncodedQuery: encodedGet}, {Reader: reader, EncodedQuery: encodedGet, IncludesResult: true},
		{Reader: reader, EncodedQuery: wire.Encode(status), IncludesResult: true},
	}
	e, request := NewEvaluator(f, &recordCounter{}), newRequest(f, reader)
	defer e.EndBatch()
	request.ID = audit.RequestID{1}
	// The run has no EndBatch, because the race detector makes the pool of views drop some.
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		e.Prefetch(reads)
		for _, read := range reads {
			request.IncludesResult = read.IncludesResult
			if outcome, err := e.Evaluate(request, read.EncodedQuery); err != nil || !outcome.IsAuthorized {
				t.Fatalf("err=%v outcome=%+v", err, outcome)
			}
			e.AppendPendingWrites(nil, request.Sequence)
		}
	}))
}

// FuzzEvaluate compares the answer to any bytes with that of the generated decoder and a read without a batch.
func FuzzEvaluate(f *testing.F) {
	source, reader := newReadFixture(f)
	f.Add(encodedGet)
	f.Add(wire.Encode(&wire.Query{Kind: &wire.Query_DataKeyStatus{DataKeyStatus: &wire.DataKeyStatusQuery{Key: testKey}}}))
	e, request := NewEvaluator(source, &recordCounter{}), newRequest(source, reader)
	request.AllowsBulk = true
	f.Fuzz(func(t *testing.T, encoded []byte) {
		defer e.EndBatch()
		e.Prefetch([]PlannedRead{{Reader: reader, EncodedQuery: encoded}, {EncodedQuery: encoded}})
		outcome, err := e.Evaluate(request, encoded)
		var query wire.Query
		if wire.DecodeBounded(encoded, &query) != nil {
			require.ErrorIs(t, err, ErrInvalidRead)
			return
		}
		expected, expectedErr := source.Read(reader.Identity, &query, request.Sequence)
		require.Equal(t, expectedErr == nil, err == nil, err)
		if err == nil {
			require.Equal(t, wire.NewStatement(expected.LastChange, expected.ResultDigest[:]), outcome.Statement)
		}
	})
}
