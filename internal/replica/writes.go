package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	writeWaitTimeout              = 10 * time.Second
	writeSweepInterval            = time.Second
	maxWaitingWritesPerConnection = 16 << 10
	maxWaitingWritesPerCompany    = 128 << 10
	// maxOutcomeBatches bounds the outcomes that wait for the reply goroutine.
	maxOutcomeBatches = 4096
)

var errNotQueued = fmt.Errorf("%w: the request queue is full or not ready", errOverloaded)

type writeWaiter struct {
	client    *clientConn
	requestID uint64
	deadline  time.Time
}

// writeOutcomes is what one round of the node loop decided about requests.
type writeOutcomes struct {
	blocks  []*node.SignedBlock
	refused []*operation.Request
}

// writeTracker matches executed requests with the connections that sent them (W3, W4).
type writeTracker struct {
	replica  *replica
	outcomes chan writeOutcomes

	// One mutex covers both, so a request either finds its result or is found by it.
	mutex   sync.Mutex
	waiters map[wire.Digest][]writeWaiter
	recent  resultCache
}

func newWriteTracker(r *replica) *writeTracker {
	return &writeTracker{
		replica:  r,
		outcomes: make(chan writeOutcomes, maxOutcomeBatches),
		waiters:  map[wire.Digest][]writeWaiter{},
		recent:   newResultCache(maxResultCacheBytes),
	}
}

// admitWrites passes writes to the node, or queues a reply or refusal and adds its connection to clients.
func (t *writeTracker) admitWrites(writes []unverifiedWrite, clients flushSet) {
	encoded := make([][]byte, len(writes))
	for index := range writes {
		encoded[index] = writes[index].encoded
	}
	now := time.Now()
	for index, admission := range t.replica.node.AdmitRequests(encoded, now) {
		waiter := writes[index].waiter
		result, err := t.findOrWait(admission, waiter)
		if result.block != nil {
			err = t.queueReply(waiter, result, now)
			clients.add(waiter.client)
		}
		if err != nil {
			waiter.client.queueRefusal(waiter.requestID, err)
			clients.add(waiter.client)
		}
	}
}

// findOrWait returns the request's result, the reason for a refusal, or neither once it waits. A request
// that executed before it lost its admission, as one that revokes its own signer does, has a result.
func (t *writeTracker) findOrWait(admission node.Admission, waiter writeWaiter) (executedRequest, error) {
	if err := admission.Err; err != nil && !errors.Is(err, state.ErrNotAdmitted) && !errors.Is(err, state.ErrPastDeadline) {
		return executedRequest{}, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result, isExecuted := t.recent.find(admission.Request.Digest); isExecuted {
		return result, nil
	}
	if admission.Err != nil {
		return executedRequest{}, admission.Err
	}
	return executedRequest{}, t.addWaiter(admission.RequestReceived, waiter)
}

// addWaiter passes a request to the node once per connection. It requires t.mutex.
func (t *writeTracker) addWaiter(event node.RequestReceived, waiter writeWaiter) error {
	waiters := t.waiters[event.Request.Digest]
	if index := slices.IndexFunc(waiters, func(other writeWaiter) bool { return other.client == waiter.client }); index >= 0 {
		waiters[index].requestID = waiter.requestID
		return nil
	}
	if !waiter.client.waitingWriteQuota.acquire(1) {
		return fmt.Errorf("%w: too many waiting writes", errOverloaded)
	}
	if !t.replica.inbox.pushRequest(event) {
		waiter.client.waitingWriteQuota.release(1)
		return errNotQueued
	}
	t.waiters[event.Request.Digest] = append(waiters, waiter)
	return nil
}

// submit runs on the node loop and never blocks. The clients of dropped outcomes time out and
// continue with a new attempt (W4).
func (t *writeTracker) submit(blocks []*node.SignedBlock, refused []*operation.Request) {
	if len(blocks) == 0 && len(refused) == 0 {
		return
	}
	select {
	case t.outcomes <- writeOutcomes{blocks: blocks, refused: refused}:
	default:
		t.replica.monitor.incrementCounter("client.dropped_outcomes")
	}
}

func (t *writeTracker) run(ctx context.Context) {
	ticker := time.NewTicker(writeSweepInterval)
	defer ticker.Stop()
	clients := flushSet{}
	for {
		select {
		case outcomes := <-t.outcomes:
			t.queueOutcomes(outcomes, clients)
			for range len(t.outcomes) { // Under load, one write per connection covers many blocks.
				t.queueOutcomes(<-t.outcomes, clients)
			}
		case now := <-ticker.C:
			t.refuseWaiters(t.takeExpiredWaiters(now), fmt.Errorf("%w: the write has not executed within %s", errWaitTimeout, writeWaitTimeout), clients)
		case <-ctx.Done():
			return
		}
		clients.flushAll()
	}
}

func (t *writeTracker) queueOutcomes(outcomes writeOutcomes, clients flushSet) {
	now := time.Now()
	for _, block := range outcomes.blocks {
		t.mutex.Lock()
		t.recent.add(block)
		t.mutex.Unlock()
		for index, digest := range block.Results.WriteDigests {
			for _, waiter := range t.takeWaiters(digest) {
				if err := t.queueReply(waiter, executedRequest{block: block, index: index}, now); err != nil {
					waiter.client.queueRefusal(waiter.requestID, err)
				}
				waiter.client.waitingWriteQuota.release(1)
				clients.add(waiter.client)
			}
		}
	}
	for _, request := range outcomes.refused {
		t.refuseWaiters(t.takeWaiters(request.Digest), errNotQueued, clients)
	}
}

func (t *writeTracker) takeWaiters(digest wire.Digest) []writeWaiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters := t.waiters[digest]
	delete(t.waiters, digest)
	return waiters
}

func (t *writeTracker) takeExpiredWaiters(now time.Time) []writeWaiter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var expired []writeWaiter
	for digest, waiters := range t.waiters {
		count := 0
		for count < len(waiters) && now.After(waiters[count].deadline) {
			count++
		}
		expired = append(expired, waiters[:count]...)
		if count == len(waiters) {
			delete(t.waiters, digest)
		} else if count > 0 {
			t.waiters[digest] = slices.Delete(waiters, 0, count)
		}
	}
	return expired
}

func (t *writeTracker) refuseWaiters(waiters []writeWaiter, cause error, clients flushSet) {
	for _, waiter := range waiters {
		waiter.client.queueRefusal(waiter.requestID, cause)
		waiter.client.waitingWriteQuota.release(1)
		clients.add(waiter.client)
	}
}

func (t *writeTracker) queueReply(waiter writeWaiter, result executedRequest, now time.Time) error {
	reply := &wire.ReplicaMessage{RequestId: waiter.requestID, Body: &wire.ReplicaMessage_WriteReply{
		WriteReply: &wire.WriteReply{Proof: result.block.Results.BuildProof(result.index), Signature: result.block.Signature},
	}}
	return waiter.client.queueBoundReply(t.replica.node.GetServingState(), result.block.Epoch, reply, now)
}
