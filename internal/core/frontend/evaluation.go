package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A unit of work is about a microsecond. A get counts only its namespace, if that is large.
const (
	// maxTurnWork covers a few of the largest namespaces, which each read may have to decode again.
	maxTurnWork = 8 << 10
	// queryBytesPerWork converts the share of an answer that any other query takes.
	queryBytesPerWork = 2
)

// errTurnEnded reports an evaluation that must be continued in a later job.
var errTurnEnded = errors.New("the evaluation has used its turn")

// errNeedsBulkClass reports a query that may be costly, in a frame that its client has not marked as bulk.
var errNeedsBulkClass = fmt.Errorf("%w: the rest is a bulk job", errTurnEnded)

// evaluator holds the state of one evaluation, and buffers that the next one reuses.
type evaluator struct {
	connection *Connection
	frame      *wire.ReadFrame
	epoch      *membership.Epoch
	sequence   uint64
	answer     *wire.FrameAnswer
	// usedBytes counts all work that was done, whether or not a result shows it.
	usedBytes int
	workCount int64
	isBulk    bool
	// readIndex is that of the read in progress.
	readIndex int
	// watches is the read in progress, if it is one of watches.
	watches *watchProgress
	// diskRead, if not nil, belongs to the read in progress.
	diskRead *diskRead
	// updates is nil unless updates may follow the answer.
	updates *updatePlan

	// These last for one turn. admittedReader is the last one that was found to be admitted in the latest state.
	now            time.Time
	charges        rateCharges
	admittedReader *membership.Identity
	turnWatchCount int
	turnStartWork  int64

	decoder wire.ReadDecoder
	reads   [][]byte
	results [][]byte
}

var evaluators = sync.Pool{New: func() any { return &evaluator{} }}

// startEvaluation prepares to answer each selected read as of sequence.
func (c *Connection) startEvaluation(frame *wire.ReadFrame, epoch *membership.Epoch, sequence uint64) (e *evaluator, err error) {
	e = evaluators.Get().(*evaluator)
	e.connection, e.frame, e.epoch, e.sequence, e.isBulk = c, frame, epoch, sequence, frame.IsBulk()
	count := 0
	if e.reads, err = wire.SplitPacked(e.reads, frame.Reads); err == nil {
		count, err = wire.CountSelected(frame.Selection, len(e.reads))
	}
	if err != nil {
		e.release()
		return nil, err
	}
	e.answer = &wire.FrameAnswer{
		Member: uint32(c.server.config.Self), EpochDigest: epoch.Digest[:], Sequence: sequence, Selection: frame.Selection,
		Statements: make([]byte, count*wire.StatementSize),
	}
	return e, nil
}

// runTurn returns the answer, errTurnEnded, or node.ErrReadHeld if the epoch is ending.
func (e *evaluator) runTurn(now time.Time) (*wire.FrameAnswer, error) {
	e.now, e.admittedReader, e.turnWatchCount, e.turnStartWork = now, nil, 0, e.workCount
	defer e.charges.settle(now)
	s, answer := e.connection.server, e.answer
	for position := len(e.results); position < answer.GetStatementCount(); position++ {
		statement, result := wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED), []byte(nil)
		if e.usedBytes < wire.FullAnswerBytes || e.watches != nil {
			e.readIndex = wire.GetSelectedIndex(answer.Selection, position)
			switch read, err := e.evaluateRead(e.reads[e.readIndex]); {
			case err == nil:
				statement, result = wire.NewStatement(read.LastChange, read.ResultDigest), read.Result
			case errors.Is(err, errTurnEnded), errors.Is(err, node.ErrReadHeld):
				return nil, err
			default:
				statement = wire.NewRefusedStatement(findRefusalReason(err))
				s.config.Driver.RecordRefusal(statement.GetRefusal(), err)
			}
		}
		*answer.GetStatement(position), e.results, e.watches, e.diskRead = statement, append(e.results, result), nil, nil
	}
	if e.frame.IncludesResults {
		answer.Results = packResults(e.results)
	}
	s.Counters.ReadCount.Add(uint64(len(e.results)))
	return answer, nil
}

func packResults(results [][]byte) []byte {
	byteCount := 0
	for _, result := range results {
		byteCount += protowire.SizeBytes(len(result))
	}
	packed := make([]byte, 0, byteCount)
	for _, result := range results {
		packed = protowire.AppendBytes(packed, result)
	}
	return packed
}

func (e *evaluator) release() {
	clear(e.reads)
	clear(e.results)
	e.diskRead = nil
	e.connection, e.frame, e.epoch, e.answer, e.watches, e.admittedReader, e.updates = nil, nil, nil, nil, nil, nil, nil
	e.usedBytes, e.workCount, e.reads, e.results = 0, 0, e.reads[:0], e.results[:0]
	evaluators.Put(e)
}

func (e *evaluator) evaluateRead(encoded []byte) (*wire.ReadAnswer, error) {
	if e.watches != nil {
		return e.continueWatches()
	}
	if e.workCount-e.turnStartWork >= maxTurnWork {
		return nil, errTurnEnded
	}
	read, err := e.decoder.Decode(encoded)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidMessage, err)
	case (read.Query == nil) == (len(read.WatchReads) == 0):
		return nil, fmt.Errorf("%w: expected either a query or watch_reads", ErrInvalidMessage)
	case !e.isBulk && read.Query.GetGet() == nil && !read.Query.IsPrerequisite() && read.Query.GetHead() == nil:
		e.isBulk = true
		return nil, errNeedsBulkClass
	}
	initialBytes := e.usedBytes
	if e.usedBytes += operation.ComputeReservedBytes(read); read.Query == nil {
		return e.startWatches(read)
	}
	reader := e.connection.GetIdentity(read.Session, e.now)
	if reader == nil {
		return nil, ErrNoSession
	}
	if err := e.checkRate(reader); err != nil {
		return nil, err
	}
	answer, err := e.runQuery(reader, read.Query, e.frame.IncludesResults)
	if errors.Is(err, errNeedsDisk) {
		e.usedBytes = initialBytes
		return nil, err
	}
	if read.Query.GetGet() == nil {
		e.workCount += int64(e.usedBytes-initialBytes) / queryBytesPerWork
	}
	if err == nil && !answer.IsReaderRevoked { // A revoked reader no longer speaks for its company.
		if !e.connection.isReadPaid(e.frame.Number, e.readIndex, true) {
			e.chargeReader(reader, computeRateCost(read.Query))
		}
		e.connection.server.config.Driver.RecordRead(e.now, reader, read.Query, answer)
		if e.frame.IncludesResults && !isRejected(answer) {
			e.connection.server.keyHints.recordRead(e.connection, read.Query)
		}
		// An update would tell a reader without access when the key is written.
		if get := read.Query.GetGet(); e.updates != nil && get != nil && !isRejected(answer) {
			e.updates.addGet(e.connection.server.node.GetServingState().PreparedWrites, e.sequence, e.readIndex, get.Key)
		}
	}
	return answer, err
}

// checkRate returns ErrRateLimited if the read in progress has yet to be charged, and reader's company cannot pay.
func (e *evaluator) checkRate(reader *membership.Identity) error {
	c := e.connection
	if !e.charges.hasTokens(c.server.rates.getBuckets(reader), e.frame.IsDelayed, e.now) && !c.isReadPaid(e.frame.Number, e.readIndex, false) {
		return ErrRateLimited
	}
	return nil
}

func (e *evaluator) chargeReader(reader *membership.Identity, cost int) {
	e.charges.addCost(e.connection.server.rates.getBuckets(reader), e.frame.IsDelayed, cost, e.now)
}

func (e *evaluator) runQuery(reader *membership.Identity, query *wire.Query, includesResult bool) (*wire.ReadAnswer, error) {
	s := e.connection.server
	if err := s.node.GetServingState().PreparedWrites.CheckRead(reader, query, e.sequence, e.now); err != nil {
		return nil, err
	}
	answer, err := e.readState(reader, query, includesResult)
	e.workCount += answer.GetNamespaceWork()
	if e.usedBytes += int(answer.GetEvaluatedBytes()); err != nil {
		return nil, err
	}
	if !bytes.Equal(answer.EpochDigest, e.epoch.Digest[:]) {
		return nil, node.ErrReadHeld // An epoch has started during the frame.
	}
	if answer.IsReaderRevoked {
		return answer, nil
	}
	if answer.NextExpiryNs != 0 {
		if err := s.node.GetServingState().LogFreshness.CheckExpiry(time.Unix(0, answer.NextExpiryNs), e.sequence, e.now); err != nil {
			return nil, err
		}
	}
	if answer.ExecutedSequence > e.sequence {
		if err := e.checkLatestAdmission(reader); err != nil {
			return nil, err
		}
	}
	return answer, nil
}

// checkLatestAdmission keeps a revoked reader from using a frame that it began earlier. It is a refusal and
// not an answer, because an answer must depend only on the state at its sequence number.
func (e *evaluator) checkLatestAdmission(reader *membership.Identity) error {
	if reader == e.admittedReader {
		return nil
	}
	isRevoked, err := e.connection.server.isReaderRevoked(reader)
	if err != nil {
		return err
	}
	if isRevoked {
		return fmt.Errorf("%w: the reader was revoked after sequence %d", mvcc.ErrHistoryUnavailable, e.sequence)
	}
	e.admittedReader = reader
	return nil
}

// IsRevoked reports whether the latest state revokes identity. It returns false while that state cannot be read.
func (s *Server) IsRevoked(identity *membership.Identity) bool {
	isRevoked, _ := s.isReaderRevoked(identity)
	return isRevoked
}

// isReaderRevoked consults the latest state.
func (s *Server) isReaderRevoked(reader *membership.Identity) (bool, error) {
	latest, err := s.node.Read(reader, &wire.Query{}, mvcc.Latest, false)
	return latest.GetIsReaderRevoked(), err
}
