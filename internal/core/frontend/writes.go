package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

type writeWaiter struct {
	connection   *Connection
	requestID    uint64
	queueDelayMs uint32
	startTime    time.Time
	// heldCost is held in the account's waitingWriteCost. Until that has space, blockedRequest and its cost are set instead.
	heldCost, blockedCost int
	blockedRequest        *operation.Request
	// blockingWeight is held in the connection's queuedWeight while the write is blocked.
	blockingWeight int32
}

type waiterKey struct {
	digest     wire.Digest
	connection *Connection
}

// writeTracker matches executed requests with the connections that sent them (W3, W4).
type writeTracker struct {
	// One mutex covers all, so a request either finds its result or is found by it.
	mutex   sync.Mutex
	waiters map[wire.Digest][]writeWaiter
	recent  submission.ResultCache
	// blockedAccounts have blocked writes, in the order of their turns.
	blockedAccounts []*account
	// progressTime is when the last block was signed or, if later, when waiters stopped being empty.
	progressTime time.Time

	sweepTime time.Time // Only HandleTick uses it.
}

func (t *writeTracker) initialize() {
	t.waiters, t.recent = map[wire.Digest][]writeWaiter{}, submission.NewResultCache(submission.MaxResultCacheBytes)
}

// findWaiter requires t.mutex. It returns the request's waiters, and the index of the connection's or -1.
func (t *writeTracker) findWaiter(key waiterKey) (waiters []writeWaiter, index int) {
	waiters = t.waiters[key.digest]
	return waiters, slices.IndexFunc(waiters, func(waiter writeWaiter) bool { return waiter.connection == key.connection })
}

// GatewaySender is the Sender of a channel. The primary must know whose gateway withholds a request from a backup (O10).
type GatewaySender interface {
	GetGatewayCompany() (company int, isAttached bool)
}

// handleWrite passes a request to the node or replies at once, or returns the reason for a refusal.
func (c *Connection) handleWrite(waiter writeWaiter, encoded []byte, effects *Effects) error {
	s := c.server
	if s.isLeaving.Load() {
		c.account.WaitingWriteCost.Release(waiter.heldCost)
		return service.ErrLeaving
	}
	waiter.startTime = effects.Now
	admission := s.node.AdmitRequest(encoded, effects.Now)
	if sender, isChannel := c.sender.(GatewaySender); isChannel {
		if company, isAttached := sender.GetGatewayCompany(); isAttached {
			admission.GatewayCompany = company
		}
	}
	result, isWaiting, err := s.findOrWait(admission, &waiter, effects.Now)
	if !isWaiting {
		c.account.WaitingWriteCost.Release(waiter.heldCost)
	}
	if result.Block != nil {
		return waiter.queueReply(result, effects)
	}
	if err != nil && !errors.Is(err, state.ErrUnknownSigner) && !errors.Is(err, state.ErrAdmissionUnfinished) {
		c.chargeRefusedBytes(len(encoded), effects.Now)
	}
	return err
}

// findOrWait returns the request's result or the reason for a refusal, or else it waits. It passes a request
// to the node once per connection, and isWaiting reports that it has added waiter.
func (s *Server) findOrWait(
	admission node.Admission, waiter *writeWaiter, now time.Time,
) (result submission.ExecutedRequest, isWaiting bool, err error) {
	if !submission.MayHaveResult(admission) {
		return result, false, admission.Err
	}
	t, request, c := &s.writes, admission.Request, waiter.connection
	wasBlocked := waiter.heldCost > 0
	if !wasBlocked {
		s.Counters.WriteCount.Add(uint64(len(request.Writes)))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result, isExecuted := t.recent.FindRequest(request.Digest); isExecuted {
		return result, false, nil
	}
	if admission.Err != nil {
		return result, false, admission.Err
	}
	waiters, index := t.findWaiter(waiterKey{digest: request.Digest, connection: c})
	if index >= 0 {
		waiters[index].requestID = waiter.requestID
		return result, false, nil
	}
	canSubmit := wasBlocked || submission.IsExemptRevocation(admission)
	if !canSubmit {
		if canSubmit, err = t.acquireQuota(waiter, request, now); err != nil {
			return result, false, err
		}
	}
	if canSubmit {
		if err := c.chargeWrites(admission, now); err != nil {
			return result, false, err
		}
		if !s.config.Driver.SubmitRequest(admission.RequestReceived) {
			return result, false, service.ErrNotQueued
		}
	}
	if len(t.waiters) == 0 {
		t.progressTime = now
	}
	t.waiters[request.Digest] = append(waiters, *waiter)
	return result, true, nil
}

func (c *Connection) chargeWrites(admission node.Admission, now time.Time) error {
	c.mutex.Lock()
	hasSession := c.sessions.hasID(admission.Signer.ID)
	c.mutex.Unlock()
	return submission.ChargeWrites(c.server.node, &c.server.rates, admission, hasSession, c.firstIdentity, now)
}

// HandleOutcomes takes node.Effects.SignedBlocks and RefusedRequests.
func (s *Server) HandleOutcomes(blocks []*node.SignedBlock, refused []*operation.Request, effects *Effects) {
	t := &s.writes
	for _, block := range blocks {
		t.mutex.Lock()
		t.recent.AddBlock(block)
		t.progressTime = effects.Now
		t.mutex.Unlock()
		s.keyHints.queueHints(block.InstalledKeys, effects)
		for index, request := range block.Results.Requests {
			for _, waiter := range t.takeWaiters(request.Digest) {
				waiter.connection.account.WriteExecutionTimeNs.Store(effects.Now.UnixNano())
				waiter.finish(waiter.queueReply(submission.ExecutedRequest{Block: block, Index: index}, effects), effects)
			}
		}
	}
	for _, request := range refused {
		for _, waiter := range t.takeWaiters(request.Digest) {
			waiter.connection.chargeRefusedBytes(len(request.Encoded), effects.Now)
			waiter.finish(service.ErrNotQueued, effects)
		}
	}
	s.unblockWrites()
}

func (t *writeTracker) takeWaiters(digest wire.Digest) []writeWaiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters := t.waiters[digest]
	delete(t.waiters, digest)
	return waiters
}

// HasWaitingWrites reports whether an accepted write has no reply yet.
func (s *Server) HasWaitingWrites() bool {
	s.writes.mutex.Lock()
	defer s.writes.mutex.Unlock()
	return len(s.writes.waiters) > 0
}

// expireWaiters refuses all waiters of a request once the first has waited too long.
func (s *Server) expireWaiters(effects *Effects) {
	t := &s.writes
	if effects.Now.Sub(t.sweepTime).Abs() < submission.SweepInterval {
		return
	}
	t.sweepTime = effects.Now
	s.resumeStalledConnections(effects.Now)
	var expired []wire.Digest
	t.mutex.Lock()
	for digest, waiters := range t.waiters {
		if submission.HasExpired(waiters[0].connection.account.Account, waiters[0].startTime, effects.Now) {
			expired = append(expired, digest)
		}
	}
	t.mutex.Unlock()
	slices.SortFunc(expired, func(first, second wire.Digest) int { return bytes.Compare(first[:], second[:]) }) // Map order is random.
	for _, digest := range expired {
		for _, waiter := range t.takeWaiters(digest) {
			waitDuration := effects.Now.Sub(waiter.startTime).Truncate(time.Second)
			waiter.finish(fmt.Errorf("%w: the write has not executed within %s", service.ErrWaitTimeout, waitDuration), effects)
		}
	}
}

func (w writeWaiter) finish(refusal error, effects *Effects) {
	w.connection.observeFrame(service.FinishedRequest{IsWrite: true, Duration: effects.Now.Sub(w.startTime)}, refusal)
	if refusal != nil {
		w.connection.QueueRefusal(w.requestID, refusal, effects)
	}
	if w.connection.account.WaitingWriteCost.Release(w.heldCost); w.blockedRequest != nil {
		w.connection.account.blockedWriteBytes.Release(len(w.blockedRequest.Encoded))
		w.connection.releaseWeight(w.blockingWeight)
	}
}

func (w writeWaiter) queueReply(result submission.ExecutedRequest, effects *Effects) error {
	reply := &wire.WriteReply{Proof: result.Block.Results.BuildRangeProof(result.Index), Signature: result.Block.Signature}
	return w.connection.queueBoundReply(result.Block.Epoch, &wire.ReplicaMessage{RequestId: w.requestID,
		QueueDelayMs: w.queueDelayMs, Body: &wire.ReplicaMessage_WriteReply{WriteReply: reply}}, effects)
}
