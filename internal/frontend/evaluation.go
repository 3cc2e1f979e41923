package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// bytesPerRequest converts the cost of a query to its share of an answer, so that a frame takes a bounded
// time even if its results are empty.
const bytesPerRequest = wire.FullAnswerBytes / wire.MaxFrameLength

// evaluator holds the state of one evaluation, and buffers that the next one reuses.
type evaluator struct {
	connection      *Connection
	epoch           *membership.Epoch
	sequence        uint64
	includesResults bool
	now             time.Time
	charges         rateCharges
	// admittedReader is the last one that was found to be admitted in the latest state.
	admittedReader *membership.Identity

	decoder wire.ReadDecoder
	reads   [][]byte
	results [][]byte
}

var evaluators = sync.Pool{New: func() any { return &evaluator{} }}

// evaluateFrame answers each selected read as of sequence. It returns node.ErrReadHeld if epoch is ending.
func (c *Connection) evaluateFrame(frame *wire.ReadFrame, epoch *membership.Epoch, sequence uint64, now time.Time) (*wire.FrameAnswer, error) {
	e := evaluators.Get().(*evaluator)
	defer e.release()
	e.connection, e.epoch, e.sequence, e.includesResults, e.now = c, epoch, sequence, frame.IncludesResults, now
	var err error
	if e.reads, err = wire.SplitPacked(e.reads, frame.Reads); err != nil {
		return nil, err
	}
	count, err := wire.CountSelected(frame.Selection, len(e.reads))
	if err != nil {
		return nil, err
	}
	answer := &wire.FrameAnswer{
		Member: uint32(c.server.config.Self), EpochDigest: epoch.Digest[:], Sequence: sequence, Selection: frame.Selection,
		Statements: make([]byte, count*wire.StatementSize),
	}
	usedBytes, packedBytes := 0, 0
	for position := range count {
		statement, result := wire.NewRefusedStatement(wire.RefusalReason_REFUSAL_REASON_SKIPPED), []byte(nil)
		if usedBytes < wire.FullAnswerBytes {
			read, cost, err := e.evaluateRead(e.reads[wire.GetSelectedIndex(frame.Selection, position)])
			switch {
			case errors.Is(err, node.ErrReadHeld):
				return nil, err
			case err != nil:
				statement = wire.NewRefusedStatement(findRefusalReason(err))
				c.server.config.Driver.RecordRefusal(statement.GetRefusal(), err)
			default:
				statement, result = wire.NewStatement(read.LastChange, read.ResultDigest), read.Result
				usedBytes += int(read.EvaluatedBytes) + (cost-1)*bytesPerRequest
			}
		}
		*answer.GetStatement(position) = statement
		e.results, packedBytes = append(e.results, result), packedBytes+protowire.SizeBytes(len(result))
	}
	if frame.IncludesResults {
		answer.Results = make([]byte, 0, packedBytes)
		for _, result := range e.results {
			answer.Results = protowire.AppendBytes(answer.Results, result)
		}
	}
	c.server.Counters.ReadCount.Add(uint64(count))
	return answer, nil
}

func (e *evaluator) release() {
	e.charges.settle(e.now)
	clear(e.reads)
	clear(e.results)
	e.connection, e.epoch, e.admittedReader, e.reads, e.results = nil, nil, nil, e.reads[:0], e.results[:0]
	evaluators.Put(e)
}

// evaluateRead also returns how many requests the read counts as.
func (e *evaluator) evaluateRead(encoded []byte) (answer *wire.ReadAnswer, cost int, err error) {
	read, err := e.decoder.Decode(encoded)
	switch {
	case err != nil:
		return nil, 0, fmt.Errorf("%w: %w", ErrInvalidMessage, err)
	case (read.Query == nil) == (len(read.WatchReads) == 0):
		return nil, 0, fmt.Errorf("%w: expected either a query or watch_reads", ErrInvalidMessage)
	case read.Query == nil:
		answer, err = e.readWatches(read)
		return answer, len(read.WatchReads), err
	}
	reader := e.connection.GetIdentity(read.Session, e.now)
	if reader == nil {
		return nil, 0, ErrNoSession
	}
	cost = computeQueryCost(read.Query)
	if answer, err = e.runQuery(reader, read.Query, cost, e.includesResults); err == nil && !answer.IsReaderRevoked {
		e.connection.server.config.Driver.RecordRead(e.now, reader, read.Query, answer)
	}
	return answer, cost, err
}

// runQuery charges the reader's company, unless the reader is revoked and so no longer speaks for it.
func (e *evaluator) runQuery(reader *membership.Identity, query *wire.Query, cost int, includesResult bool) (*wire.ReadAnswer, error) {
	s := e.connection.server
	charge := e.charges.findCharge(s.rates.getBucket(reader), e.now)
	if !charge.hasTokens() {
		return nil, ErrRateLimited
	}
	answer, err := s.node.Read(reader, query, e.sequence, includesResult)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(answer.EpochDigest, e.epoch.Digest[:]) {
		return nil, node.ErrReadHeld // An epoch has started during the frame.
	}
	if answer.IsReaderRevoked {
		return answer, nil
	}
	if answer.ExecutedSequence > e.sequence {
		if err := e.checkLatestAdmission(reader); err != nil {
			return nil, err
		}
	}
	charge.cost += cost
	return answer, nil
}

// checkLatestAdmission keeps a revoked reader from using a frame that it began earlier. It is a refusal and
// not an answer, because an answer must depend only on the state at its sequence number.
func (e *evaluator) checkLatestAdmission(reader *membership.Identity) error {
	if reader == e.admittedReader {
		return nil
	}
	latest, err := e.connection.server.node.Read(reader, &wire.Query{}, mvcc.Latest, false)
	if err != nil {
		return err
	}
	if latest.IsReaderRevoked {
		return fmt.Errorf("%w: the reader was revoked after sequence %d", mvcc.ErrHistoryUnavailable, e.sequence)
	}
	e.admittedReader = reader
	return nil
}
