package frontend

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxTurnWork, in the units of evaluation.Outcome.WorkCount, covers a few of the largest namespaces, which each read
// may have to decode again.
const maxTurnWork = 8 << 10

// errTurnEnded reports an evaluation that must be continued in a later job.
var errTurnEnded = errors.New("the evaluation has used its turn")

// errNeedsBulkClass reports a query that may be costly, in a frame that its client has not marked as bulk.
var errNeedsBulkClass = fmt.Errorf("%w: the rest is a bulk job", errTurnEnded)

// evaluator holds the state of one frame's evaluation, and buffers that the next one reuses.
type evaluator struct {
	queries    *evaluation.Evaluator
	request    evaluation.Request
	connection *Connection
	frame      *wire.ReadFrame
	answer     *wire.FrameAnswer
	usedBytes  int
	// position is that of the read in progress in the answer, and readIndex its index in the frame.
	position, readIndex int
	// watches is the read in progress, if it is one of watches.
	watches        *evaluation.WatchProgress
	areWatchesPaid bool
	// diskRead, if not nil, belongs to the read in progress.
	diskRead *diskRead
	// updates is nil unless updates may follow the answer.
	updates *updatePlan

	// These last for one turn.
	charges       accounting.RateCharges
	turnWorkCount int64

	decoder wire.ReadDecoder
	reads   [][]byte
}

// startEvaluation prepares to answer each selected read as of sequence.
func (c *Connection) startEvaluation(frame *wire.ReadFrame, epoch *membership.Epoch, sequence uint64) (e *evaluator, err error) {
	e, isReused := c.server.evaluators.Get().(*evaluator)
	if !isReused {
		e = &evaluator{queries: evaluation.NewEvaluator(c.server.node, c.server.config.Driver)}
	}
	e.connection, e.frame = c, frame
	e.request = evaluation.Request{
		Sequence: sequence, Epoch: epoch, IncludesResult: frame.IncludesResults, AllowsBulk: frame.IsBulk(),
	}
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
	e.request.Now, e.turnWorkCount = now, 0
	defer e.charges.Settle(now)
	defer e.queries.EndBatch()
	s, answer := e.connection.server, e.answer
	for ; e.position < answer.GetStatementCount(); e.position++ {
		statement, result := wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED), []byte(nil)
		if e.usedBytes < wire.FullAnswerBytes || e.watches != nil {
			e.readIndex = wire.GetSelectedIndex(answer.Selection, e.position)
			switch outcome, err := e.evaluateRead(e.reads[e.readIndex]); {
			case err == nil:
				statement, result = outcome.Statement, outcome.Result
			case errors.Is(err, errTurnEnded), errors.Is(err, node.ErrReadHeld):
				return nil, err
			default:
				statement = wire.NewRefusedStatement(service.FindRefusalReason(err))
				s.config.Driver.RecordRefusal(statement.GetRefusal(), err)
			}
		}
		*answer.GetStatement(e.position), e.watches, e.diskRead = statement, nil, nil
		if e.frame.IncludesResults {
			answer.Results = protowire.AppendBytes(slices.Grow(answer.Results, protowire.SizeBytes(len(result))), result)
		}
	}
	s.Counters.ReadCount.Add(uint64(e.position))
	return answer, nil
}

func (e *evaluator) release() {
	pool := &e.connection.server.evaluators
	clear(e.reads)
	*e = evaluator{queries: e.queries, charges: e.charges, reads: e.reads[:0]}
	pool.Put(e)
}

func (e *evaluator) evaluateRead(encoded []byte) (*evaluation.Outcome, error) {
	if e.watches != nil {
		return e.continueWatches()
	}
	if e.turnWorkCount >= maxTurnWork {
		return nil, errTurnEnded
	}
	read, err := e.decoder.Decode(encoded)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", service.ErrInvalidMessage, err)
	case (read.Query == nil) == (len(read.WatchReads) == 0):
		return nil, fmt.Errorf("%w: expected either a query or watch_reads", service.ErrInvalidMessage)
	case !e.request.AllowsBulk && evaluation.IsBulk(read.Query):
		e.request.AllowsBulk = true
		return nil, errNeedsBulkClass
	case read.Query == nil:
		return e.startWatches(read)
	}
	reader := e.FindReader(read.Session)
	if err := e.checkRate(reader); err != nil {
		e.usedBytes += operation.ComputeReservedBytes(read)
		return nil, err
	}
	outcome, err := e.evaluateQuery(reader, read.Query)
	e.addWork(outcome)
	if err != nil {
		return nil, err
	}
	if outcome.RateCost > 0 && !e.connection.isReadPaid(e.frame.Number, e.readIndex, true) {
		e.chargeReader(reader, outcome.RateCost)
	}
	if e.frame.IncludesResults && outcome.IsAuthorized {
		e.connection.server.keyHints.recordRead(e.connection, read.Query)
	}
	if e.updates != nil {
		e.updates.addGet(e.queries, e.request.Sequence, e.readIndex)
	}
	return outcome, nil
}

func (e *evaluator) addWork(outcome *evaluation.Outcome) {
	e.usedBytes += outcome.UsedBytes
	e.turnWorkCount += outcome.WorkCount
}

func (e *evaluator) startWatches(read *wire.Read) (*evaluation.Outcome, error) {
	// The rate is checked once, so that a read of more watches than the bucket holds can pass too.
	for _, watch := range read.WatchReads[:min(len(read.WatchReads), wire.MaxWatchReadCount)] {
		if err := e.checkRate(e.FindReader(watch.GetSession())); err != nil {
			e.usedBytes += operation.ComputeReservedBytes(read)
			return nil, err
		}
	}
	e.areWatchesPaid = e.connection.isReadPaid(e.frame.Number, e.readIndex, true)
	e.watches = evaluation.NewWatchProgress(read.WatchReads, read.ThroughSequence, e)
	return e.continueWatches()
}

func (e *evaluator) continueWatches() (*evaluation.Outcome, error) {
	outcome, err := e.queries.EvaluateWatches(&e.request, e.watches)
	e.addWork(outcome)
	if errors.Is(err, evaluation.ErrWatchesUnfinished) {
		return nil, errTurnEnded
	}
	return outcome, err
}

// FindReader implements evaluation.WatchSessions.
func (e *evaluator) FindReader(session uint32) *evaluation.Reader {
	return e.connection.findReader(session, e.request.Now)
}

// ChargeWatch implements evaluation.WatchSessions.
func (e *evaluator) ChargeWatch(reader *evaluation.Reader) {
	if !e.areWatchesPaid {
		e.chargeReader(reader, 1)
	}
}

// checkRate returns service.ErrRateLimited if the read in progress has yet to be charged, and the company of reader,
// which may
// be nil, cannot pay.
func (e *evaluator) checkRate(reader *evaluation.Reader) error {
	c := e.connection
	if reader == nil || e.charges.HasTokens(c.server.rates.GetBuckets(reader.Identity), e.frame.IsDelayed, e.request.Now) {
		return nil
	}
	if c.isReadPaid(e.frame.Number, e.readIndex, false) {
		return nil
	}
	return service.ErrRateLimited
}

func (e *evaluator) chargeReader(reader *evaluation.Reader, cost int) {
	e.charges.AddCost(e.connection.server.rates.GetBuckets(reader.Identity), e.frame.IsDelayed, cost, e.request.Now)
}
