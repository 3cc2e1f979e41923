package frontend

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// recentFrameCount is even, so that bulk frames, whose numbers are odd, are not displaced by the others.
	recentFrameCount = 128
	// maxUnreadBytes bounds the results that wait for a client that does not read them.
	maxUnreadBytes = wire.MaxReplicaMessageBytes
	// frameLifetime is how long a client waits for a read of its watches before it sends another. The answer to an older
	// frame would only delay that one. A caller that still waits repeats its read after the refusal.
	frameLifetime = 5 * time.Second
)

var errFrameAbandoned = fmt.Errorf("%w: the frame has waited for %s, or its connection is closed",
	service.ErrWaitTimeout, frameLifetime)

var errFrameUsed = fmt.Errorf("%w: the frame is too old, was used too often or has changed", service.ErrInvalidMessage)

// frameRecord is what a member remembers of a frame that it may be asked again.
type frameRecord struct {
	number uint64
	// floor is the sequence number that the member had executed after the frame arrived. That state holds
	// every write that it had confirmed when the reads began, which is all that R3 needs. No answer is as
	// of an earlier one, so a revoked reader cannot ask for the past.
	floor         uint64
	hasFloor      bool
	readsDigest   wire.Digest
	useCount      uint32
	lastUseTimeNs int64
	// paidReads has a bit per read. A Byzantine member's floor decides how often a read is evaluated, so it is charged once.
	paidReads [wire.MaxFrameLength / 8]byte
}

// frameJob is one evaluation of a frame.
type frameJob struct {
	connection  *Connection
	frame       *wire.ReadFrame
	readsDigest wire.Digest
	arrivalTime time.Time
	// byteCount is held in the account's pendingBytes until the frame is answered.
	byteCount    int
	requestID    uint64
	queueDelayMs uint32
	isPaced      bool

	// evaluator is nil except between the turns of an evaluation.
	evaluator        *evaluator
	hasUse           bool
	blocksConnection bool
	expiryTime       time.Time // Zero until the frame is held.
	// epoch is that of the latest answer.
	epoch *membership.Epoch
	// plansUpdates is set for the first use of a frame that accepts updates, and isUpdate once that has been answered.
	plansUpdates, isUpdate bool
	updates                updatePlan
}

// getAdmittedFlow returns the flow of a frame that is not new to the cluster.
func (j *frameJob) getAdmittedFlow() *scheduling.Flow {
	if j.frame.IsBulk() {
		return j.connection.account.GetFlow(scheduling.AdmittedBulkReads)
	}
	return j.connection.account.GetFlow(scheduling.AdmittedReads)
}

func (j *frameJob) start(effects *Effects) {
	if j.frame == nil || len(j.frame.Reads) == 0 || len(j.frame.Reads) > wire.MaxReadFrameBytes {
		j.finish(nil, fmt.Errorf("%w: %d bytes of reads, expected 1 to %d", service.ErrInvalidMessage,
			len(j.frame.GetReads()), wire.MaxReadFrameBytes), effects)
		return
	}
	j.readsDigest = j.frame.ComputeReadsDigest()
	j.run(effects)
}

// moveToBulkClass blocks a client's connection through the job's next turn, because the frame has already left its window.
// No correct host sends such a frame, so it is paced.
func (j *frameJob) moveToBulkClass() {
	c := j.connection
	j.isPaced = true
	j.blocksConnection = true
	c.queuedWeight.Add(maxQueuedFrames)
	c.server.submitJob(j, c.account.GetFlow(scheduling.NewBulkReads), nil)
}

func (j *frameJob) run(effects *Effects) {
	if j.blocksConnection {
		j.blocksConnection = false
		defer j.connection.releaseWeight(maxQueuedFrames)
	}
	s := j.connection.server
	generation := s.held.generation.Load() // Before the attempt, so that no change is missed.
	answer, err := j.computeAnswer(effects.Now)
	if j.isPaced && !errors.Is(err, node.ErrReadHeld) { // A quota bounds the held frames, which pay when they are evaluated.
		effects.pacedConnection, effects.pacedBudget = j.connection, j.connection.account.pacedTime
	}
	if errors.Is(err, errNeedsBulkClass) {
		j.moveToBulkClass()
		return
	}
	if errors.Is(err, errNeedsDisk) {
		j.startDiskRead()
		return
	}
	if errors.Is(err, errTurnEnded) {
		effects.unfinishedJob = j
		return
	}
	if errors.Is(err, node.ErrReadHeld) {
		if j.expiryTime.IsZero() {
			j.expiryTime = effects.Now.Add(heldFrameTimeout)
		}
		if effects.Now.Before(j.expiryTime) {
			s.holdFrame(j, generation, effects.Now)
			return
		}
		err = fmt.Errorf("%w: the frame was held for %s", service.ErrWaitTimeout, heldFrameTimeout)
	}
	j.finish(answer, err, effects)
}

func (j *frameJob) computeAnswer(now time.Time) (answer *wire.FrameAnswer, err error) {
	if j.evaluator == nil {
		if j.evaluator, err = j.startEvaluation(now); err != nil {
			return nil, err
		}
		if j.plansUpdates && !j.isUpdate {
			j.updates, j.evaluator.updates = updatePlan{}, &j.updates
		}
	}
	if answer, err = j.evaluator.runTurn(now); !errors.Is(err, errTurnEnded) {
		j.evaluator.release()
		j.evaluator = nil
	}
	return answer, err
}

func (j *frameJob) startEvaluation(now time.Time) (*evaluator, error) {
	c, s := j.connection, j.connection.server
	serving := s.node.GetServingState()
	switch err := s.CheckServing(serving, now); {
	case err != nil:
		return nil, err
	case s.isLeaving.Load():
		return nil, service.ErrLeaving
	case c.isClosed.Load() || now.Sub(j.arrivalTime) >= frameLifetime:
		return nil, errFrameAbandoned
	case !j.takeUse():
		return nil, errFrameUsed
	}
	// A replica that does not serve may be behind its own promises (C4), so the floor is read only now.
	executed := s.node.GetExecutedSequence()
	if j.frame.IncludesResults && c.sender.GetQueuedBytes() > maxUnreadBytes {
		return nil, node.ErrReadHeld
	}
	// An answer in a new epoch is as of its barrier or later, which tells the others how far they must follow.
	sequence := max(c.findFloor(j.frame.Number, executed), j.frame.MinSequence, serving.Epoch.ParentSequence)
	switch {
	case sequence > executed+wire.MaxHealthyLag:
		return nil, fmt.Errorf("%w: min_sequence=%d, and it has executed %d", node.ErrNotServing, sequence, executed)
	case sequence > executed:
		return nil, node.ErrReadHeld
	}
	j.epoch = serving.Epoch
	return c.startEvaluation(j.frame, serving.Epoch, sequence)
}

// takeUse bounds the uses of a frame, because only the first is charged to the request rate.
func (j *frameJob) takeUse() bool {
	if j.hasUse {
		return true
	}
	c, number := j.connection, j.frame.Number
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.findFrame(number)
	if record == nil {
		if record = c.recentFrames[number%2].addRecord(number, j.arrivalTime); record == nil {
			return false
		}
		record.readsDigest = j.readsDigest
	}
	if j.hasUse = record.useCount < wire.MaxFrameUseCount && j.readsDigest == record.readsDigest; j.hasUse {
		record.useCount++
		j.plansUpdates = record.useCount == 1 && j.frame.AcceptsUpdates && !j.frame.IsBulk()
		record.lastUseTimeNs = max(record.lastUseTimeNs, j.arrivalTime.UnixNano())
	}
	return j.hasUse
}

// findFrame returns nil if the frame has no record. It requires c.mutex.
func (c *Connection) findFrame(number uint64) *frameRecord {
	return c.recentFrames[number%2].findRecord(number)
}

// isRepeatedFrame reports a frame that was evaluated before and has a use left.
func (c *Connection) isRepeatedFrame(number uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.findFrame(number)
	return record != nil && record.useCount < wire.MaxFrameUseCount && record.hasFloor
}

// isReadPaid reports whether the read at index of a frame has been charged. With shouldMark, it has from now on.
func (c *Connection) isReadPaid(number uint64, index int, shouldMark bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, bit := c.findFrame(number), byte(1)<<(index%8)
	isPaid := record != nil && record.paidReads[index/8]&bit != 0
	if shouldMark && record != nil {
		record.paidReads[index/8] |= bit
	}
	return isPaid
}

// findFloor takes the latest executed sequence number, which is the floor of a frame without an earlier one.
func (c *Connection) findFloor(number, executed uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.findFrame(number)
	if record == nil {
		return executed
	}
	if !record.hasFloor {
		record.floor, record.hasFloor = executed, true
	}
	return record.floor
}

// finish takes an answer or the reason for a refusal.
func (j *frameJob) finish(answer *wire.FrameAnswer, err error, effects *Effects) {
	if j.isUpdate || (err == nil && len(j.updates.blocks) > 0) {
		j.sendAndAwaitUpdate(answer, effects)
	} else {
		j.replyToClient(answer, err, effects)
	}
}

func (j *frameJob) replyToClient(answer *wire.FrameAnswer, err error, effects *Effects) {
	c := j.connection
	c.account.PendingBytes.Release(j.byteCount)
	if err == nil {
		parts := &struct { // One allocation for all.
			wire.ReplicaMessage
			body  wire.ReplicaMessage_ReadReply
			reply wire.ReadReply
		}{}
		parts.RequestId, parts.Body, parts.body.ReadReply, parts.reply.Answers = j.requestID, &parts.body, &parts.reply, []*wire.FrameAnswer{answer}
		parts.QueueDelayMs = j.queueDelayMs
		err = c.queueBoundReply(j.epoch, &parts.ReplicaMessage, effects)
	}
	c.observeFrame(service.FinishedRequest{Duration: effects.Now.Sub(j.arrivalTime)}, err)
	if err != nil {
		c.QueueRefusal(j.requestID, err, effects)
	}
}
