// Package evaluation answers clients' queries at one replica. It applies every check between an authenticated session
// and a statement, and records the audit log's records. It knows no connection, frame or scheduler, and has no I/O,
// clock or goroutine.
//
// A caller passes a batch of reads to Prefetch, evaluates them, calls EndBatch, and only then sends their statements.
package evaluation

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// queryBytesPerWork converts the share of an answer that a query other than a get takes.
	queryBytesPerWork = 2
	// These bound the audit records that an Evaluator holds between two queries.
	maxBufferedRecordCount = 256
	maxBufferedNameBytes   = 32 << 10
)

// Node is the part of *node.Node that reads use. That type documents the methods.
type Node interface {
	GetServingState() *node.ServingState
	ReadInBatch(
		batch *state.ReadBatch, reader *Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
	) (*wire.ReadAnswer, error)
	PrefetchReads(batch *state.ReadBatch, reads []PlannedRead)
}

// PlannedRead names a read for Evaluator.Prefetch.
type PlannedRead = state.PlannedRead

// Auditor stores the records of answered reads. *auditlog.Recorder implements it.
type Auditor interface {
	// RecordReads does not retain reads.
	RecordReads(reads *audit.ReadBuffer)
}

// Reader holds a session's identity and what is cached for it. It is safe for concurrent use, so several Evaluators may
// serve one session.
type Reader = state.Reader

// NewReader returns the Reader of a session whose proof the caller has verified.
func NewReader(identity *membership.Identity) *Reader { return state.NewReader(identity) }

// Request describes how one read is evaluated. An Evaluator does not retain it.
type Request struct {
	// Reader is nil if the session is not open. A read of watches does not use it.
	Reader *Reader
	// Sequence selects the state (R5). Epoch is the one that the caller's reply will name.
	Sequence uint64
	Epoch    *membership.Epoch
	Now      time.Time
	// ID and Index, which is the read's in its request, name the read in the audit log.
	ID    audit.RequestID
	Index uint16

	// IsRecorded reports that the log has this read as an authorized one, so only a rejection needs another record.
	IsRecorded bool

	IncludesResult bool
	// Without these, a query that may be costly fails with ErrNeedsBulk, and one that would wait for the disk with
	// ErrNeedsDisk. A loop sets neither.
	AllowsBulk, AllowsDisk bool
}

// Outcome is the result of one evaluation. It belongs to the Evaluator, and is valid until its next evaluation.
type Outcome struct {
	// Statement is a refusal if the evaluation has returned an error.
	Statement wire.Statement
	// Result is the encoded wire.QueryResult of an answered read with Request.IncludesResult. The caller copies it.
	Result []byte
	// Query is nil for a read of watches, and for a query that is malformed.
	Query *wire.Query
	// IsAuthorized is false for a refused, denied or invalid query, and for a read of watches.
	IsAuthorized bool
	// RateCost is what the reader's company owes. It is 0 after an error, for a revoked reader, which no longer speaks
	// for its company, and for a read of watches.
	RateCost int
	// WorkCount is in units of about a microsecond. A get counts only its namespace, if that is large.
	WorkCount int64
	// UsedBytes is the read's share of wire.FullAnswerBytes. It counts all work, whether or not the result shows it.
	UsedBytes int
}

// Evaluator belongs to one goroutine at a time.
type Evaluator struct {
	node    Node
	auditor Auditor
	decoder wire.ReadDecoder
	outcome Outcome
	records audit.ReadBuffer
	// batch reads the state that a request names, and latestBatch the latest one.
	batch, latestBatch state.ReadBatch

	// These last until EndBatch. admittedReader is the last one that was found to be admitted in the latest state.
	admittedReader *Reader
	watchCount     int
}

// NewEvaluator returns an Evaluator that records nothing if auditor is nil.
func NewEvaluator(source Node, auditor Auditor) *Evaluator {
	return &Evaluator{node: source, auditor: auditor}
}

// EndBatch passes the audit records to the Auditor, and releases the states that were read. The caller calls it before
// it sends a statement, and before it waits.
func (e *Evaluator) EndBatch() {
	e.flushRecords()
	e.batch.Release()
	e.latestBatch.Release()
	e.admittedReader, e.watchCount = nil, 0
}

func (e *Evaluator) flushRecords() {
	if recordCount, _ := e.records.GetSize(); recordCount > 0 {
		e.auditor.RecordReads(&e.records)
		e.records.Reset()
	}
}

// Prefetch lets the cache misses of reads overlap, which otherwise take most of a get's time. The caller evaluates them
// next, and passes at most a few hundred, so that their memory fits the processor's cache. It changes no outcome.
func (e *Evaluator) Prefetch(reads []PlannedRead) {
	if len(reads) > 1 {
		e.node.PrefetchReads(&e.batch, reads)
	}
}

// Evaluate is EvaluateQuery for an encoded wire.Query, which Outcome.Query aliases.
func (e *Evaluator) Evaluate(request *Request, encodedQuery []byte) (*Outcome, error) {
	query, err := e.decoder.DecodeQuery(encodedQuery)
	if err != nil {
		e.outcome = Outcome{}
		return e.refuse(fmt.Errorf("%w: %w", ErrInvalidRead, err))
	}
	return e.EvaluateQuery(request, query)
}

// EvaluateQuery answers query and records it for the audit log. The Outcome is never nil. An error for which
// IsRetryable holds leaves the read undecided; any other is the cause of the refusal in Outcome.Statement.
func (e *Evaluator) EvaluateQuery(request *Request, query *wire.Query) (*Outcome, error) {
	outcome, isGet := &e.outcome, query.GetGet() != nil
	*outcome = Outcome{Query: query}
	if !isGet {
		if !request.AllowsBulk && IsBulk(query) {
			return e.refuse(ErrNeedsBulk)
		}
		outcome.UsedBytes = operation.ComputeReservedBytes(&wire.Read{Query: query})
	}
	if !IsOpen(request.Reader, request.Now) {
		return e.refuse(ErrNoSession)
	}
	options := state.ReadOptions{IncludesResult: request.IncludesResult, FailsOnCacheMiss: !request.AllowsDisk}
	answer, err := e.runQuery(request, request.Reader, query, options)
	if !isGet {
		outcome.WorkCount += int64(outcome.UsedBytes / queryBytesPerWork)
	}
	if err != nil {
		return e.refuse(err)
	}
	outcome.Statement, outcome.Result = wire.NewStatement(answer.LastChange, answer.ResultDigest), answer.Result
	if !answer.IsReaderRevoked {
		outcome.IsAuthorized = len(answer.Rejections) == 0 || answer.Rejections[0] == 0
		outcome.RateCost = computeRateCost(query)
		e.recordRead(request, query, answer)
	}
	return outcome, nil
}

// IsOpen reports whether reader is not nil, and its certificate has not expired at now.
func IsOpen(reader *Reader, now time.Time) bool {
	return reader != nil && !now.After(reader.Identity.NotAfter)
}

// IsBulk reports whether query may be costly. So may a read of watches, whose query is nil.
func IsBulk(query *wire.Query) bool {
	return query.GetGet() == nil && !query.IsPrerequisite() && query.GetHead() == nil
}

// computeRateCost returns how many requests query counts as. The start of a watch scans no page: hosts poll with it,
// and the lowest quota must cover that.
func computeRateCost(query *wire.Query) int {
	if changes := query.GetChanges(); changes.GetIsStart() && !changes.GetPinsStart() {
		return 1
	}
	return operation.ComputeQueryCost(query)
}

func (e *Evaluator) recordRead(request *Request, query *wire.Query, answer *wire.ReadAnswer) {
	if e.auditor == nil || (request.IsRecorded && len(answer.Rejections) == 0) {
		return
	}
	identity := request.Reader.Identity
	origin := audit.ReadOrigin{
		TimeMs: request.Now.UnixMilli(), Reader: identity.ID, Member: identity.Member,
		Request: request.ID, Index: request.Index,
	}
	e.records.AppendQuery(&origin, query, answer.Rejections)
	recordCount, nameBytes := e.records.GetSize()
	if recordCount >= maxBufferedRecordCount || nameBytes >= maxBufferedNameBytes {
		e.flushRecords()
	}
}

// runQuery applies W7, O8 and the checks of the epoch and the latest admission, and adds the work to e.outcome.
func (e *Evaluator) runQuery(
	request *Request, reader *Reader, query *wire.Query, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	serving := e.node.GetServingState()
	if err := serving.PreparedWrites.CheckRead(reader.Identity, query, request.Sequence, request.Now); err != nil {
		return nil, err
	}
	answer, err := e.node.ReadInBatch(&e.batch, reader, query, request.Sequence, options)
	if err != nil {
		return nil, err
	}
	e.outcome.WorkCount += answer.NamespaceWork
	e.outcome.UsedBytes += int(answer.EvaluatedBytes)
	if !bytes.Equal(answer.EpochDigest, request.Epoch.Digest[:]) {
		return nil, node.ErrReadHeld // An epoch has started since the caller selected request.Epoch.
	}
	if answer.IsReaderRevoked {
		return answer, nil
	}
	if answer.NextExpiryNs != 0 {
		expiryTime := time.Unix(0, answer.NextExpiryNs)
		if err := serving.LogFreshness.CheckExpiry(expiryTime, request.Sequence, request.Now); err != nil {
			return nil, err
		}
	}
	if answer.ExecutedSequence > request.Sequence && !e.batch.HasLatestAdmissions() {
		if err := e.checkLatestAdmission(reader, request.Sequence); err != nil {
			return nil, err
		}
	}
	return answer, nil
}

// checkLatestAdmission keeps a revoked reader from using a request that it began earlier. It is a refusal and
// not an answer, because an answer must depend only on the state at its sequence number.
func (e *Evaluator) checkLatestAdmission(reader *Reader, sequence uint64) error {
	if reader == e.admittedReader {
		return nil
	}
	isRevoked, err := e.IsRevoked(reader)
	if err != nil {
		return err
	}
	if isRevoked {
		return fmt.Errorf("%w: the reader was revoked after sequence %d", mvcc.ErrHistoryUnavailable, sequence)
	}
	e.admittedReader = reader
	return nil
}

// emptyQuery is invalid, so its answer depends only on the reader's admission.
var emptyQuery = &wire.Query{}

// IsRevoked reports whether the latest state revokes reader. It leaves the last Outcome valid.
func (e *Evaluator) IsRevoked(reader *Reader) (bool, error) {
	latest, err := e.node.ReadInBatch(&e.latestBatch, reader, emptyQuery, mvcc.Latest, state.ReadOptions{})
	return latest.GetIsReaderRevoked(), err
}

// AppendPendingWrites appends to sequences those of the prepared blocks after answeredSequence that write the key of
// the last Outcome, if that is an authorized get: an update would tell any other reader when the key is written (R5).
// After a view change, they may repeat and descend. lastSequence is the last prepared block that it has examined, or 0.
func (e *Evaluator) AppendPendingWrites(
	sequences []uint64, answeredSequence uint64,
) (extended []uint64, lastSequence uint64) {
	get := e.outcome.Query.GetGet()
	if get == nil || !e.outcome.IsAuthorized {
		return sequences, 0
	}
	return e.node.GetServingState().PreparedWrites.AppendWriters(sequences, get.Key, answeredSequence)
}
