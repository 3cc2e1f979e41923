package connpool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/membership"
	"github.com/rivenmoor/heptad/internal/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A read that stays undecided discards its replies and starts again. That replaces requests that
// were lost, and keeps statements from adding up over a long time (K6).
const (
	minReadRestartInterval = time.Second
	maxReadRestartInterval = 4 * time.Second
)

// minUnhedgedDelay is how much longer a read waits for its first members if it may not hedge.
const minUnhedgedDelay = 40 * time.Millisecond

var errRestartRead = errors.New("the read must start again")

// ReadResult is a verified answer (R3), whatever its code.
type ReadResult struct {
	Result     *wire.QueryResult
	LastChange uint64
	Epoch      *membership.Epoch
}

// Read returns the answer on which q replicas agree. It retries until ctx ends, and then returns
// ErrNoQuorum.
func (s *Session) Read(ctx context.Context, query *wire.Query) (ReadResult, error) {
	if !s.pool.readLimit.acquireSlot() {
		return ReadResult{}, ErrOverloaded
	}
	defer s.pool.readLimit.releaseSlot()
	return s.read(ctx, query, nil)
}

func (s *Session) read(ctx context.Context, query *wire.Query, batch *watchBatch) (ReadResult, error) {
	if err := s.CheckOpen(); err != nil {
		return ReadResult{}, err
	}
	s.pool.counters.reads.Add(1)
	c := s.startCall()
	defer c.finish()
	c.query, c.watchBatch, c.relayRetryCount, c.hasBypassedRelay = query, batch, 0, false
	for restartInterval := minReadRestartInterval; ; restartInterval = min(2*restartInterval, maxReadRestartInterval) {
		outcome, err := c.runRead(ctx, restartInterval)
		if errors.Is(err, errRestartRead) {
			continue
		}
		if err != nil {
			return ReadResult{}, err
		}
		result, err := wire.DecodeQueryResult(outcome.Result)
		if err != nil {
			return ReadResult{}, fmt.Errorf("decode the result on which a quorum agrees: %w", err)
		}
		return ReadResult{Result: result, LastChange: outcome.LastChange, Epoch: outcome.Epoch}, nil
	}
}

func (c *call) runRead(ctx context.Context, restartInterval time.Duration) (quorum.ReadOutcome, error) {
	pool, startTime := c.session.pool, time.Now()
	selection := pool.selectMembers(c.session, startTime, c.watchBatch == nil && c.query.SizeVT() <= maxRelayedQueryBytes, c.order)
	c.reset(selection.MemberList.GetQuorumSize())
	c.order, c.notAdmitted, c.mayHedge, c.messageCount, c.relayedRequestCount = selection.Order, 0, true, 0, 0
	if c.members != selection.MemberList {
		c.setMembers(selection.MemberList)
	}
	var err error
	timeout, isTimeout := selection.Timeout, false
	if selection.RelayTimeout > 0 {
		if err = c.runRelayedRound(ctx, &selection, startTime); errors.Is(err, errRestartRead) {
			return quorum.ReadOutcome{}, err
		}
		timeout = selection.LoadedRelayTimeout // Only relayed rounds have measured the current load.
	} else {
		c.read.Start(c.members, selection.Order, selection.InitialCount)
	}
	for isFirstPass := true; ; isFirstPass = false {
		now := time.Now()
		if outcome, isDecided := c.read.GetOutcome(); isDecided {
			c.recordRead(now, now.Sub(startTime), &selection, outcome)
			return outcome, nil
		}
		if err := c.explainUndecidedRead(err); err != nil {
			return quorum.ReadOutcome{}, err
		}
		if isTimeout {
			if now.Sub(startTime) > restartInterval+8*max(selection.Timeout, selection.LoadedRelayTimeout) {
				c.recordUnconfirmedRead()
				return quorum.ReadOutcome{}, errRestartRead
			}
			c.read.HandleTimeout()
			timeout = min(2*timeout, max(timeout, maxRetryInterval))
		}
		// Until the first timeout, each round of requests has its own.
		if hasSent := c.sendReadRequests(now); isFirstPass || isTimeout || hasSent && c.mayHedge {
			c.timer.Reset(timeout)
		}
		isTimeout, err = c.waitForRound(ctx, now, 0)
		for _, received := range c.takeReplies() {
			c.handleReadReply(received)
		}
	}
}

// waitForRound is waitForWakeup, but extends the read's first timeout unless it may hedge (R2).
func (c *call) waitForRound(ctx context.Context, startTime time.Time, minExtension time.Duration) (isTimeout bool, err error) {
	isTimeout, err = c.waitForWakeup(ctx)
	if !isTimeout || !c.mayHedge {
		return isTimeout, err
	}
	if c.mayHedge = false; c.session.pool.takeHedge() {
		return isTimeout, err
	}
	// The scheduler's delay is part of the elapsed time, so a starved process waits longer too.
	c.timer.Reset(min(max(minUnhedgedDelay, minExtension, 3*time.Since(startTime)), maxReadRestartInterval))
	return c.waitForWakeup(ctx)
}

// explainUndecidedRead returns why the read must end or start again, or nil. waitErr ended its last wait.
func (c *call) explainUndecidedRead(waitErr error) error {
	switch quorumSize := c.members.GetQuorumSize(); {
	case errors.Is(waitErr, ErrClosed):
		return waitErr
	case waitErr != nil:
		return fmt.Errorf("%w: %w (matching replies: %d; %s)", ErrNoQuorum, waitErr, c.recordUnconfirmedRead(), c.describeMembers())
	case c.hasOldMembers():
		return errRestartRead
	case c.countRefusals(wire.RefusalReason_REFUSAL_REASON_HISTORY_CHANGED) >= quorumSize:
		return fmt.Errorf("%w: %w (%s)", ErrNoQuorum, ErrHistoryChanged, c.describeMembers())
	case c.isRateLimited():
		return ErrRateLimited
	case c.notAdmitted.GetCount() >= quorumSize:
		return fmt.Errorf("%w (%s)", ErrNotAdmitted, c.describeMembers())
	}
	return nil
}

func (c *call) handleReadReply(received reply) {
	request := c.requests[received.index].ReadRequest
	if received.err == nil {
		c.countReply(quorum.ReadReply{Request: request, BoundKey: received.boundKey, Epoch: received.epoch, Answer: received.answer})
		return
	}
	if getRefusalReason(received.err) == wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED {
		c.notAdmitted.Add(request.Member)
	}
	c.read.HandleFailure(request)
}

func (c *call) countReply(reply quorum.ReadReply) {
	err := c.read.HandleReply(reply)
	c.lastErrors[reply.Request.Member] = err
	c.session.pool.counters.countRejection(err)
}

func (c *call) recordRead(now time.Time, duration time.Duration, selection *quorum.Selection, outcome quorum.ReadOutcome) {
	pool := c.session.pool
	pool.recordOutcome(now, duration, selection.Required, outcome.Members)
	if relay := selection.Order[0]; c.relayedRequestCount > 0 && !outcome.Members.Has(relay) {
		pool.recordRelayRound(now, relay, 0, true)
	}
	if c.hasBypassedRelay || len(c.requests)+c.relayedRequestCount > selection.InitialCount {
		pool.counters.widenedReads.Add(1)
	}
	if outvoted := c.read.GetOutvotedMembers(); outvoted != 0 {
		pool.counters.outvotedReads.Add(uint64(outvoted.GetCount()))
	}
	if c.read.HasSecondRound() {
		pool.counters.secondRounds.Add(1)
	}
}

// recordUnconfirmedRead returns the largest number of replies that match in an undecided read.
func (c *call) recordUnconfirmedRead() int {
	matchCount := c.read.GetLargestMatchCount()
	if matchCount > 0 {
		c.session.pool.counters.unconfirmedReads.Add(1)
	}
	return matchCount
}

// readMessage holds all parts of a message in one object, which calls reuse.
type readMessage struct {
	message  wire.ClientMessage
	body     wire.ClientMessage_Read
	read     wire.ReadRequest
	sequence uint64
}

// sendReadRequests returns false if the read has nothing to send.
func (c *call) sendReadRequests(now time.Time) bool {
	c.readRequests = c.read.TakeRequests(c.readRequests[:0])
	for _, request := range c.readRequests {
		c.send(request, &c.buildReadMessage(request).message, now)
	}
	return len(c.readRequests) > 0
}

func (c *call) buildReadMessage(request quorum.ReadRequest) *readMessage {
	if c.messageCount == len(c.messages) {
		c.messages = append(c.messages, &readMessage{})
	}
	parts := c.messages[c.messageCount]
	c.messageCount++
	parts.message.Body, parts.body.Read = &parts.body, &parts.read
	parts.read = wire.ReadRequest{Session: c.session.number, Query: c.query, IncludesResult: request.IncludesResult}
	if batch := c.watchBatch; batch != nil { // Its result is the same at every later block, so S is not needed.
		parts.read.WatchReads, parts.read.AsOfSequence = batch.reads, &batch.throughSequence
	} else if request.IsHistorical {
		parts.sequence, parts.read.AsOfSequence = request.Sequence, &parts.sequence
	}
	return parts
}
