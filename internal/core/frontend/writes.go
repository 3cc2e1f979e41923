package frontend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// A write is refused once neither it nor another of its account has executed for writeWaitTimeout. Behind a backlog
	// that moves, a refusal would only make its host send it again. maxWriteWait covers the lifetime that a host signs.
	writeWaitTimeout   = 10 * time.Second
	maxWriteWait       = time.Minute
	writeSweepInterval = time.Second
	// maxExemptRevocationBytes fits a few revocations beside the longest chain.
	maxExemptRevocationBytes = wire.MaxChainLength*wire.MaxCertificateBytes + 2<<10
)

var errNotQueued = fmt.Errorf("%w: the request queue is full or not ready", ErrOverloaded)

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
	recent  resultCache
	// blockedAccounts have blocked writes, in the order of their turns.
	blockedAccounts []*account
	// progressTime is when the last block was signed or, if later, when waiters stopped being empty.
	progressTime time.Time

	sweepTime time.Time // Only HandleTick uses it.
}

func (t *writeTracker) initialize() {
	t.waiters, t.recent = map[wire.Digest][]writeWaiter{}, newResultCache(maxResultCacheBytes)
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
		c.account.waitingWriteCost.Release(waiter.heldCost)
		return errLeaving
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
		c.account.waitingWriteCost.Release(waiter.heldCost)
	}
	if result.block != nil {
		return waiter.queueReply(result, effects)
	}
	if err != nil && !errors.Is(err, state.ErrUnknownSigner) && !errors.Is(err, state.ErrAdmissionUnfinished) {
		c.chargeRefusedBytes(len(encoded), effects.Now)
	}
	return err
}

// findOrWait returns the request's result or the reason for a refusal, or else it waits. It passes a request
// to the node once per connection, and isWaiting reports that it has added waiter.
func (s *Server) findOrWait(admission node.Admission, waiter *writeWaiter, now time.Time) (result executedRequest, isWaiting bool, err error) {
	// A request that executed before it lost its admission, as one that revokes its own signer does, has a result.
	if err := admission.Err; err != nil && !errors.Is(err, state.ErrNotAdmitted) && !errors.Is(err, state.ErrPastDeadline) {
		return result, false, err
	}
	t, request, c := &s.writes, admission.Request, waiter.connection
	wasBlocked := waiter.heldCost > 0
	if !wasBlocked {
		s.Counters.WriteCount.Add(uint64(len(request.Writes)))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result, isExecuted := t.recent.find(request.Digest); isExecuted {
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
	// Operators' revocations have their own part of the request queue, which bounds the small ones well enough.
	canSubmit := wasBlocked || isExemptRevocation(admission)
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
			return result, false, errNotQueued
		}
	}
	if len(t.waiters) == 0 {
		t.progressTime = now
	}
	t.waiters[request.Digest] = append(waiters, *waiter)
	return result, true, nil
}

func isExemptRevocation(admission node.Admission) bool {
	return admission.Signer.Role == pki.RoleOperator && len(admission.Request.Encoded) <= maxExemptRevocationBytes && admission.Request.IsRevocation()
}

// chargeWrites charges an admitted request to its signer. Any replica can replay a request, so without the
// signer's session the connection's identity pays, unless it is revoked and so no longer speaks for its company.
func (c *Connection) chargeWrites(admission node.Admission, now time.Time) error {
	payer := admission.Signer
	c.mutex.Lock()
	hasSession := c.sessions.hasID(payer.ID)
	c.mutex.Unlock()
	if !hasSession {
		payer = c.firstIdentity
		if isRevoked, err := c.server.isReaderRevoked(payer); err != nil || isRevoked {
			return cmp.Or(err, ErrNoSession)
		}
	}
	// A stolen key that exhausts the operators' rate must not keep them from revoking it.
	if payer.Role == pki.RoleOperator && isExemptRevocation(admission) {
		return nil
	}
	return c.server.ChargeRequest(payer, len(admission.Request.Writes), now)
}

// HandleOutcomes takes node.Effects.SignedBlocks and RefusedRequests.
func (s *Server) HandleOutcomes(blocks []*node.SignedBlock, refused []*operation.Request, effects *Effects) {
	t := &s.writes
	for _, block := range blocks {
		t.mutex.Lock()
		t.recent.add(block)
		t.progressTime = effects.Now
		t.mutex.Unlock()
		s.keyHints.queueHints(block.InstalledKeys, effects)
		for index, request := range block.Results.Requests {
			for _, waiter := range t.takeWaiters(request.Digest) {
				waiter.connection.account.writeExecutionTimeNs.Store(effects.Now.UnixNano())
				waiter.finish(waiter.queueReply(executedRequest{block: block, index: index}, effects), effects)
			}
		}
	}
	for _, request := range refused {
		for _, waiter := range t.takeWaiters(request.Digest) {
			waiter.connection.chargeRefusedBytes(len(request.Encoded), effects.Now)
			waiter.finish(errNotQueued, effects)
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
	if effects.Now.Sub(t.sweepTime).Abs() < writeSweepInterval {
		return
	}
	t.sweepTime = effects.Now
	s.resumeStalledConnections(effects.Now)
	var expired []wire.Digest
	t.mutex.Lock()
	for digest, waiters := range t.waiters {
		if waiters[0].hasExpired(effects.Now) {
			expired = append(expired, digest)
		}
	}
	t.mutex.Unlock()
	slices.SortFunc(expired, func(first, second wire.Digest) int { return bytes.Compare(first[:], second[:]) }) // Map order is random.
	for _, digest := range expired {
		for _, waiter := range t.takeWaiters(digest) {
			waitDuration := effects.Now.Sub(waiter.startTime).Truncate(time.Second)
			waiter.finish(fmt.Errorf("%w: the write has not executed within %s", errWaitTimeout, waitDuration), effects)
		}
	}
}

func (w writeWaiter) hasExpired(now time.Time) bool {
	waitDuration := now.Sub(w.startTime)
	idleDuration := now.Sub(time.Unix(0, w.connection.account.writeExecutionTimeNs.Load()))
	return min(waitDuration, idleDuration.Abs()) > writeWaitTimeout || waitDuration > maxWriteWait
}

func (w writeWaiter) finish(refusal error, effects *Effects) {
	w.connection.observeFrame(FinishedFrame{IsWrite: true, Duration: effects.Now.Sub(w.startTime)}, refusal)
	if refusal != nil {
		w.connection.QueueRefusal(w.requestID, refusal, effects)
	}
	if w.connection.account.waitingWriteCost.Release(w.heldCost); w.blockedRequest != nil {
		w.connection.account.blockedWriteBytes.Release(len(w.blockedRequest.Encoded))
		w.connection.releaseWeight(w.blockingWeight)
	}
}

func (w writeWaiter) queueReply(result executedRequest, effects *Effects) error {
	reply := &wire.WriteReply{Proof: result.block.Results.BuildRangeProof(result.index), Signature: result.block.Signature}
	return w.connection.queueBoundReply(result.block.Epoch, &wire.ReplicaMessage{RequestId: w.requestID, QueueDelayMs: w.queueDelayMs, Body: &wire.ReplicaMessage_WriteReply{WriteReply: reply}}, effects)
}
