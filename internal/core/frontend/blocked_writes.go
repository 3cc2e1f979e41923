package frontend

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/scheduling"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
)

// A write that exceeds its account's quota is blocked: it waits for the quota, and its connection may not be read
// meanwhile. If it were refused, each replica would refuse another subset of the writes, and few would collect
// q replies. A blocked write is a waiter like any other, so it is answered as soon as it executes, whichever
// replica passed it to the primary. blockedWriteBytes bounds its memory, which closing its connection would not free.

const (
	// maxUnpausedBlockedCount bounds an account's blocked writes whose connections are still read.
	maxUnpausedBlockedCount = 1024
	// A replica whose writes have waited for executionStallTimeout without any block is stalled. The others may be
	// executing those writes, so pausing a connection would not slow its client, and would hide the replica's status.
	executionStallTimeout = time.Second
)

// isStalled requires t.mutex.
func (t *writeTracker) isStalled(now time.Time) bool {
	return len(t.waiters) > 0 && now.Sub(t.progressTime) >= executionStallTimeout
}

// canBlockWithoutPause requires the mutex of writeTracker.
func (a *account) canBlockWithoutPause() bool {
	quota := &a.blockedWriteBytes
	return len(a.blockedWrites) <= maxUnpausedBlockedCount && quota.GetUsed() <= quota.Limit/4
}

// computeBlockingWeight spares a connection that other sessions depend on, as long as its account has plenty of space
// for further blocked writes. It requires t.mutex.
func (c *Connection) computeBlockingWeight() int32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.sessions) > 1 && c.account.canBlockWithoutPause() {
		return 0
	}
	return maxQueuedFrames
}

// acquireQuota requires t.mutex. It blocks the waiter if it returns false and no error.
func (t *writeTracker) acquireQuota(waiter *writeWaiter, request *operation.Request, now time.Time) (isAcquired bool, err error) {
	owner, cost := waiter.connection.account, submission.ComputeWaitingCost(request)
	if len(owner.blockedWrites) == 0 && owner.WaitingWriteCost.Acquire(cost) {
		waiter.heldCost = cost
		return true, nil
	}
	isStalled := t.isStalled(now)
	if isStalled && !owner.canBlockWithoutPause() {
		return false, service.ErrNotQueued
	}
	if !owner.blockedWriteBytes.Acquire(len(request.Encoded)) {
		return false, service.ErrTooManyPending
	}
	if len(owner.blockedWrites) == 0 {
		t.blockedAccounts = append(t.blockedAccounts, owner)
	}
	owner.blockedWrites = append(owner.blockedWrites, waiterKey{digest: request.Digest, connection: waiter.connection})
	waiter.blockedRequest, waiter.blockedCost = request, cost
	waiter.connection.server.shortage.recordRefusal(now)
	if !isStalled {
		waiter.blockingWeight = waiter.connection.computeBlockingWeight()
		waiter.connection.queuedWeight.Add(waiter.blockingWeight)
	}
	return false, nil
}

// resumeStalledConnections ends the pauses that began before the replica was stalled. Their writes stay blocked.
func (s *Server) resumeStalledConnections(now time.Time) {
	t := &s.writes
	var paused []writeWaiter
	t.mutex.Lock()
	for accountIndex := 0; accountIndex < len(t.blockedAccounts) && t.isStalled(now); accountIndex++ {
		for _, key := range t.blockedAccounts[accountIndex].blockedWrites {
			if waiters, index := t.findWaiter(key); index >= 0 && waiters[index].blockingWeight > 0 {
				paused = append(paused, waiters[index])
				waiters[index].blockingWeight = 0
			}
		}
	}
	t.mutex.Unlock()
	for _, waiter := range paused {
		waiter.connection.releaseWeight(waiter.blockingWeight)
	}
}

// unblockWrites hands out the free quota, to the accounts in turn and to each one's writes in order of arrival.
func (s *Server) unblockWrites() {
	t := &s.writes
	var jobs []*unblockedWriteJob
	t.mutex.Lock()
	for failureCount := 0; failureCount < len(t.blockedAccounts); {
		owner := t.blockedAccounts[failureCount]
		job := t.unblockOldestWrite(owner)
		if job != nil {
			jobs = append(jobs, job)
		} else if len(owner.blockedWrites) > 0 {
			failureCount++ // It keeps its turn.
			continue
		}
		if t.blockedAccounts = slices.Delete(t.blockedAccounts, failureCount, failureCount+1); len(owner.blockedWrites) > 0 {
			t.blockedAccounts = append(t.blockedAccounts, owner)
		}
	}
	t.mutex.Unlock()
	for _, job := range jobs {
		s.submitJob(job, job.waiter.connection.account.GetFlow(scheduling.NewWrites), nil)
	}
}

// unblockOldestWrite skips the writes that have executed or expired. It returns nil if no other fits the quota.
func (t *writeTracker) unblockOldestWrite(owner *account) *unblockedWriteJob {
	for ; len(owner.blockedWrites) > 0; owner.blockedWrites = owner.blockedWrites[1:] {
		key := owner.blockedWrites[0]
		waiters, index := t.findWaiter(key)
		if index < 0 || waiters[index].blockedRequest == nil {
			continue
		}
		job := &unblockedWriteJob{waiter: waiters[index]}
		if job.waiter.heldCost = job.waiter.blockedCost; !owner.WaitingWriteCost.Acquire(job.waiter.heldCost) {
			return nil
		}
		owner.blockedWriteBytes.Release(len(job.waiter.blockedRequest.Encoded))
		if t.waiters[key.digest] = slices.Delete(waiters, index, index+1); len(waiters) == 1 {
			delete(t.waiters, key.digest)
		}
		owner.blockedWrites = owner.blockedWrites[1:]
		return job
	}
	return nil
}

// unblockedWriteJob admits a write again, because its signer may have been revoked while it was blocked (W1).
type unblockedWriteJob struct{ waiter writeWaiter }

func (j *unblockedWriteJob) run(effects *Effects) {
	waiter, c := j.waiter, j.waiter.connection
	waiter.blockedRequest, waiter.blockingWeight = nil, 0
	if err := c.handleWrite(waiter, j.waiter.blockedRequest.Encoded, effects); errors.Is(err, state.ErrAdmissionUnfinished) {
		j.waiter.heldCost, effects.unfinishedJob = 0, j
		return
	} else if err != nil {
		c.QueueRefusal(waiter.requestID, err, effects)
	}
	c.releaseWeight(j.waiter.blockingWeight)
}
