package responder

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/evaluation"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// HoldTimeout bounds the wait of reads for a block, an epoch's hand-over or their link.
	HoldTimeout = time.Second
	// maxLoopCost is what one request may take of its loop before a worker continues it. maxWorkerCost covers a few of
	// the largest namespaces, which each read may have to decode again.
	maxLoopCost   = 500 * time.Microsecond
	maxWorkerCost = 8 * time.Millisecond
	// maxDiskReadsPerCompany bounds the threads that wait for the disk. A further query waits on its worker, and its
	// identity pays for that time.
	maxDiskReadsPerCompany = 32
)

var (
	errTurnEnded = errors.New("the evaluation has used its turn")
	errHeld      = fmt.Errorf("%w: the reads were held for %s", service.ErrWaitTimeout, HoldTimeout)
	errAbandoned = fmt.Errorf("%w: the reads have waited for %s, or their link is closed",
		service.ErrWaitTimeout, exchange.FloorLifetime)
	errInvalidRead = fmt.Errorf("%w: expected either a query or watch_reads", service.ErrInvalidMessage)
	errBulkRead    = fmt.Errorf("%w: the query needs REQUEST_CLASS_BULK", service.ErrInvalidMessage)
)

// evaluator holds what one goroutine needs to evaluate reads.
type evaluator struct {
	server  *Server
	queries *evaluation.Evaluator
	request evaluation.Request
	decoder wire.ReadDecoder
	// cost is the estimate for the request's turn, which ends at maxCost.
	cost, maxCost time.Duration
	// These last until endBatch.
	charges   accounting.RateCharges
	readCount uint64
	sequences []uint64
}

func (s *Server) newEvaluator() *evaluator {
	return &evaluator{server: s, queries: evaluation.NewEvaluator(s.node, s.config.Driver)}
}

func (e *evaluator) endBatch(now time.Time) {
	e.queries.EndBatch()
	e.charges.Settle(now)
	if e.readCount > 0 {
		e.server.config.Counters.ReadCount.Add(e.readCount)
		e.readCount = 0
	}
}

// readProgress is the state of a request's reads.
type readProgress struct {
	// floor is that of the record. sequence is the block as of which the reads are answered, or for which they wait.
	floor, sequence uint64
	// No evaluation starts after deadline. holdDeadline is zero until the reads are held.
	deadline, holdDeadline time.Duration
	// readStateCount is that of the Server before the last attempt.
	readStateCount uint64
	// paidCount reads were charged to the host by an evaluation that had to start again.
	paidCount int

	// rest starts with the read at index, and selection with the next selected one.
	rest, selection []byte
	index           int
	usedBytes       int
	// refusals is wire.MemberMessage.ReadRefusals.
	refusals []byte
	// watches is the read in progress, if it is one of watches.
	watches *evaluation.WatchProgress
	// evaluator is that of the turn in progress.
	evaluator *evaluator
}

// startReads evaluates small reads at once, and passes the others to a worker.
func (l *Loop) startReads(r *request) {
	if r.reads.deadline == 0 {
		r.reads.deadline = l.server.getUptime(r.arrivalTime) + exchange.FloorLifetime
	}
	if first := r.link.findRecord(r.row.Id); r.row.IsLaterRound && first != nil && first.digest == r.digest {
		r.reads.floor = max(r.reads.floor, first.floor)
	}
	err := evaluation.ErrNeedsBulk
	if !r.isBulk() {
		err = l.evaluateSmallReads(r)
	}
	switch {
	case err == nil:
		l.sendAnswer(r)
	case errors.Is(err, node.ErrReadHeld):
		l.holdReads(r)
	default:
		r.passReadsOn(err, l.now)
	}
}

// evaluateSmallReads collects the results in the loop's buffer. Unless it returns nil, r.results is a copy.
func (l *Loop) evaluateSmallReads(r *request) error {
	e := l.evaluator
	e.request.AllowsBulk, e.request.AllowsDisk, e.maxCost = false, false, maxLoopCost
	r.results = append(l.results[:0], r.results...)
	err := r.evaluateReads(e, l.now)
	if cap(r.results) > cap(l.results) && cap(r.results) <= 2*wire.FullAnswerBytes {
		l.results = r.results
	}
	if err != nil {
		r.results = append([]byte(nil), r.results...)
	}
	return err
}

// holdReads drops a partial answer, because the next evaluation may have another sequence number or epoch.
func (l *Loop) holdReads(r *request) {
	r.dropStatements()
	if r.reads.holdDeadline == 0 {
		r.reads.holdDeadline = l.uptime + HoldTimeout
	}
	switch {
	case l.uptime >= r.reads.holdDeadline:
		r.refuse(errHeld)
		l.sendAnswer(r)
	case r.holdMemoryOrRefuse():
		if r.reads.readStateCount != l.readStateCount { // The loop's last check may have followed the attempt.
			l.checkHeldRequestsSoon()
		}
		l.saveRecord(r)
		l.holdRequest(r)
	default:
		l.sendAnswer(r)
	}
}

// passReadsOn gives r up to a worker or a disk read, after an evaluation that has ended with cause.
func (r *request) passReadsOn(cause error, now time.Time) {
	r.stage = stageReads
	switch {
	case !r.holdMemoryOrRefuse():
		r.returnToLoop(stageAnswer)
	case errors.Is(cause, evaluation.ErrNeedsDisk) && r.startDiskRead():
	case !r.isBulk() && !errors.Is(cause, evaluation.ErrNeedsBulk):
		r.submitJob(scheduling.AdmittedReads, now)
	case r.row.IsLaterRound || r.reads.holdDeadline != 0 || (r.isBulk() && r.epoch != nil):
		r.submitJob(scheduling.AdmittedBulkReads, now)
	default:
		r.submitJob(scheduling.NewBulkReads, now)
	}
}

// runReads is a worker's turn.
func (r *request) runReads(e *evaluator, now time.Time) (isUnfinished bool) {
	e.request.AllowsBulk, e.cost, e.maxCost = true, 0, maxWorkerCost
	e.request.AllowsDisk = e.server.companies[r.account.Member].diskReadCount.Load() >= maxDiskReadsPerCompany
	err := r.evaluateReads(e, now)
	e.endBatch(now)
	if errors.Is(err, errTurnEnded) {
		return true
	}
	r.endRemoteTurn(err, now)
	return false
}

// endRemoteTurn gives r up after an evaluation outside its loop.
func (r *request) endRemoteTurn(err error, now time.Time) {
	switch {
	case err == nil:
		r.returnToLoop(stageAnswer)
	case errors.Is(err, node.ErrReadHeld):
		r.returnToLoop(stageHold)
	default:
		r.passReadsOn(err, now)
	}
}

// startDiskRead has the next read evaluated apart from the workers, and returns false if too many are.
func (r *request) startDiskRead() bool {
	s := r.getServer()
	count := &s.companies[r.account.Member].diskReadCount
	if count.Add(1) > maxDiskReadsPerCompany {
		count.Add(-1)
		return false
	}
	s.config.Counters.DiskReadCount.Add(1)
	s.config.Driver.StartDiskRead(func(now time.Time) {
		e := s.diskEvaluators.Get().(*evaluator)
		e.request.AllowsBulk, e.request.AllowsDisk, e.cost, e.maxCost = true, true, 0, readCost
		err := r.evaluateReads(e, now)
		e.endBatch(now)
		s.diskEvaluators.Put(e)
		count.Add(-1)
		r.endRemoteTurn(err, now)
	})
	return true
}

// selectState sets the sequence number and the epoch of an evaluation (R5). It returns node.ErrReadHeld or the cause of
// a refusal if none can start.
func (r *request) selectState(now time.Time) error {
	s, p := r.getServer(), &r.reads
	p.readStateCount = s.readStateCount.Load()
	keys := s.loadKeys(now)
	switch {
	case keys.err != nil:
		return keys.err
	case s.isLeaving.Load():
		return service.ErrLeaving
	case s.getUptime(now) >= p.deadline || r.link.isClosed.Load():
		return errAbandoned
	case r.isBulk() && r.row.IncludesResults && r.link.isBacklogged.Load():
		return node.ErrReadHeld
	}
	// A replica that does not serve may be behind its own promises (C4), so the floor is read only now.
	executed, epoch := s.node.GetExecutedSequence(), keys.serving.Epoch
	if p.floor == 0 {
		p.floor = executed
	}
	// An answer in a new epoch is as of its barrier or later, which tells the others how far they must follow.
	p.sequence = max(p.floor, r.content.MinSequence, r.row.MinSequence, epoch.ParentSequence)
	switch {
	case p.sequence > executed+wire.MaxHealthyLag:
		return fmt.Errorf("%w: min_sequence=%d, and it has executed %d", node.ErrNotServing, p.sequence, executed)
	case p.sequence > executed:
		return node.ErrReadHeld
	}
	r.epoch, r.sequence = epoch, p.sequence
	p.rest, p.selection, p.index, p.usedBytes, p.watches = r.content.Reads, r.row.Selection, 0, 0, nil
	r.updates.restartPlan()
	return nil
}

// evaluateReads continues the evaluation. It returns nil once r has its answer or refusal, and otherwise errTurnEnded
// or an error for which evaluation.IsRetryable holds.
func (r *request) evaluateReads(e *evaluator, now time.Time) error {
	if r.epoch == nil {
		if err := r.selectState(now); errors.Is(err, node.ErrReadHeld) {
			return err
		} else if err != nil {
			r.refuse(err)
			return nil
		}
	}
	p, q := &r.reads, &e.request
	q.Sequence, q.Epoch, q.Now, q.IncludesResult = r.sequence, r.epoch, now, r.row.IncludesResults
	q.IsRecorded, p.evaluator = r.updates.isStarted, e // An update repeats only authorized gets.
	for isSelective := len(r.row.Selection) > 0; len(p.rest) > 0; p.index++ {
		encoded, size := protowire.ConsumeBytes(p.rest)
		if !isSelective || (len(p.selection) > 0 && int(p.selection[0]) == p.index) {
			if err := r.answerRead(e, encoded); err != nil {
				return err
			}
			p.selection = p.selection[min(1, len(p.selection)):]
		}
		p.rest = p.rest[size:]
	}
	return nil
}

// answerRead adds the statement or the refusal of the read at r.reads.index, unless it returns an error.
func (r *request) answerRead(e *evaluator, encoded []byte) error {
	p := &r.reads
	if p.usedBytes >= wire.FullAnswerBytes && p.watches == nil {
		p.refusals = append(p.refusals, byte(p.index), byte(wire.RefusalReason_REFUSAL_REASON_SKIPPED))
		return nil
	}
	if e.cost >= e.maxCost {
		return errTurnEnded
	}
	outcome, err := r.evaluateRead(e, encoded)
	e.cost += readCost + e.server.config.ExtraReadCost
	if outcome != nil {
		p.usedBytes += outcome.UsedBytes
		e.cost += time.Duration(outcome.WorkCount)*time.Microsecond + time.Duration(len(outcome.Result))*byteCost
	}
	switch {
	case err == nil:
		r.addStatement(uint8(p.index), outcome.Statement.GetLastChange(), outcome.Statement.GetResultDigest(), outcome.Result)
		r.updates.addRead(r, e)
	case errors.Is(err, evaluation.ErrWatchesUnfinished):
		return errTurnEnded
	case evaluation.IsRetryable(err):
		return err
	case r.row.IsLaterRound && errors.Is(err, service.ErrRateLimited):
		e.server.config.Driver.RecordRefusal(wire.RefusalReason_REFUSAL_REASON_OVERLOADED, err)
	default:
		reason := service.FindRefusalReason(err)
		e.server.config.Driver.RecordRefusal(reason, err)
		p.refusals = append(p.refusals, byte(p.index), byte(reason))
	}
	p.watches = nil
	e.readCount++
	return nil
}

// addStatement requires r.epoch. It copies result.
func (r *request) addStatement(index uint8, lastChange uint64, resultDigest wire.Digest, result []byte) {
	claim := exchange.Claim{
		RequestDigest: r.digest, Index: index, EpochDigest: r.epoch.Digest, LastChange: lastChange,
		ResultDigest: resultDigest,
	}
	r.statements = r.channel.key.AppendStatement(r.statements, &claim)
	if r.row.IncludesResults {
		r.results = exchange.AppendResult(r.results, lastChange, result)
	}
}

// evaluateRead returns a nil outcome if it has not evaluated anything.
func (r *request) evaluateRead(e *evaluator, encoded []byte) (*evaluation.Outcome, error) {
	e.request.Index = uint16(r.reads.index)
	if r.reads.watches != nil {
		return r.continueWatches(e)
	}
	read, err := e.decoder.Decode(encoded)
	switch isBulk := evaluation.IsBulk(read.GetQuery()); {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", service.ErrInvalidMessage, err)
	case (read.Query == nil) == (len(read.WatchReads) == 0):
		return nil, errInvalidRead
	case isBulk && !r.isBulk() && read.Query != nil && read.Query.GetChanges() == nil:
		return nil, errBulkRead
	case isBulk && !e.request.AllowsBulk:
		return nil, evaluation.ErrNeedsBulk
	case read.Query == nil:
		return r.startWatches(e, read)
	}
	reader := r.FindReader(read.Session)
	if !r.canPay(reader) {
		r.reads.usedBytes += operation.ComputeReservedBytes(read)
		return nil, service.ErrRateLimited
	}
	if e.request.Reader = reader; reader != nil {
		e.request.ID = r.computeAuditID()
	}
	outcome, err := e.queries.EvaluateQuery(&e.request, read.Query)
	if err == nil {
		r.chargeRead(reader, outcome.RateCost)
		r.reads.paidCount = max(r.reads.paidCount, r.reads.index+1)
	}
	return outcome, err
}

// computeAuditID combines the request's digest with the host key, because two hosts can send equal requests. It
// requires a session on the channel, which follows the only change of the host key.
func (r *request) computeAuditID() (id audit.RequestID) {
	subtle.XORBytes(id[:], r.digest[:len(id)], r.channel.hostKeyStart[:])
	return id
}

func (r *request) startWatches(e *evaluator, read *wire.Read) (*evaluation.Outcome, error) {
	// The rate is checked once, so that a read of more watches than the bucket holds can pass too.
	for _, watch := range read.WatchReads[:min(len(read.WatchReads), wire.MaxWatchReadCount)] {
		if !r.canPay(r.FindReader(watch.GetSession())) {
			r.reads.usedBytes += operation.ComputeReservedBytes(read)
			return nil, service.ErrRateLimited
		}
	}
	r.reads.watches = evaluation.NewWatchProgress(read.WatchReads, read.ThroughSequence, r)
	return r.continueWatches(e)
}

func (r *request) continueWatches(e *evaluator) (*evaluation.Outcome, error) {
	outcome, err := e.queries.EvaluateWatches(&e.request, r.reads.watches)
	if !errors.Is(err, evaluation.ErrWatchesUnfinished) {
		r.reads.paidCount = max(r.reads.paidCount, r.reads.index+1)
	}
	return outcome, err
}

// FindReader implements evaluation.WatchSessions.
func (r *request) FindReader(session uint32) *evaluation.Reader {
	return r.channel.useSession(session, r.reads.evaluator.request.Now)
}

// ChargeWatch implements evaluation.WatchSessions.
func (r *request) ChargeWatch(reader *evaluation.Reader) { r.chargeRead(reader, 1) }

// findBuckets returns those that pay for the read in progress, or nil if it is free. A later round is charged to its
// link's company, whose gateway can release many at once.
func (r *request) findBuckets(reader *evaluation.Reader) (buckets *accounting.RateBuckets, isDelayed bool) {
	rates := &r.getServer().rates
	switch {
	case reader == nil || r.reads.index < r.reads.paidCount:
		return nil, false
	case r.row.IsLaterRound:
		return &rates.Companies[r.link.company].Rounds, true
	}
	return rates.GetBuckets(reader.Identity), r.content.IsDelayed
}

func (r *request) canPay(reader *evaluation.Reader) bool {
	buckets, isDelayed := r.findBuckets(reader)
	e := r.reads.evaluator
	return buckets == nil || e.charges.HasTokens(buckets, isDelayed, e.request.Now)
}

func (r *request) chargeRead(reader *evaluation.Reader, cost int) {
	if buckets, isDelayed := r.findBuckets(reader); buckets != nil && cost > 0 {
		e := r.reads.evaluator
		e.charges.AddCost(buckets, isDelayed, cost, e.request.Now)
	}
}
