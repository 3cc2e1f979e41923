package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/node"
)

// nodeRunner gives one goroutine at a time the right to change the node. None of them waits for a disk
// or a socket while it has that right.
type nodeRunner struct {
	mutex sync.Mutex
	// timer is nil unless runNodeLoop is running.
	timer    *time.Timer
	deadline time.Time
	batch    []node.Event
	failure  error
}

// runNodeLoop handles the timer, and the events that no other goroutine has handled.
func (r *replica) runNodeLoop(ctx context.Context) error {
	defer r.inbox.close()
	runner, timer := &r.runner, time.NewTimer(time.Hour)
	defer timer.Stop()
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	runner.timer = timer
	defer func() { runner.timer = nil }()
	for r.handleEvents(); runner.failure == nil; r.handleEvents() {
		runner.mutex.Unlock()
		var statusResponse chan node.Status
		hasExpired := false
		select {
		case <-r.inbox.hasEvents:
		case <-timer.C:
			hasExpired = true
		case statusResponse = <-r.statusRequests:
		case <-ctx.Done():
		}
		runner.mutex.Lock()
		if statusResponse != nil {
			statusResponse <- r.node.GetStatus(time.Now())
		}
		if ctx.Err() != nil {
			return nil
		}
		if hasExpired {
			runner.deadline = time.Time{}
		}
	}
	return fmt.Errorf("the replica cannot continue safely: %w", runner.failure)
}

// deliverEvents handles the inbox on the calling goroutine if the node is free, because waking another
// thread takes longer than most events do.
func (r *replica) deliverEvents() {
	runner := &r.runner
	if runner.mutex.TryLock() {
		defer runner.mutex.Unlock()
		if runner.timer != nil {
			if r.handleEvents(); runner.failure == nil {
				return
			}
		}
	}
	r.inbox.hasEvents.signal()
}

// handleEvents passes one batch to the node and applies the effects. It requires r.runner.mutex.
func (r *replica) handleEvents() {
	runner := &r.runner
	if runner.failure != nil {
		return
	}
	runner.batch = r.inbox.takeBatch(runner.batch[:0])
	now := time.Now()
	for _, event := range runner.batch {
		r.node.HandleEvent(now, event)
	}
	clear(runner.batch)
	effects := r.node.TakeEffects(time.Now())
	if runner.failure = effects.Failure; runner.failure != nil {
		r.monitor.recordNotices(effects.Notices)
		return
	}
	r.applyEffects(&effects)
	if !effects.Deadline.Equal(runner.deadline) {
		runner.deadline = effects.Deadline
		runner.timer.Reset(time.Until(runner.deadline))
	}
}

// applyEffects starts the background work first, so that it overlaps with the sends.
func (r *replica) applyEffects(effects *node.Effects) {
	r.walWriter.submit(effects)
	r.audit.RecordChanges(effects.AuditBatches)
	for _, job := range effects.Jobs {
		r.lanes[job.Lane].push(job)
	}
	r.writes.submit(effects.SignedBlocks, effects.RefusedRequests)
	r.hints.submit(effects.ChangedKeys)
	if effects.HasReadStateChanged {
		r.followMembers()
		r.readState.reportChange()
	}
	r.links.sendMessages(effects.Messages)

	if effects.Position != nil {
		r.position.Store(effects.Position)
	}
	if effects.KeyRequest != nil {
		r.keyRequests.push(*effects.KeyRequest)
	}
	for _, publicKey := range effects.ErasedKeys {
		r.keyErasures.push(publicKey)
	}
	if effects.MustRebind {
		r.mustRenew.signal()
	}
	r.monitor.recordNotices(effects.Notices)
	r.proofs.submit(effects.Notices)
}

// runLane runs one lane's jobs in order. A job that has started always finishes.
func (r *replica) runLane(ctx context.Context, lane *workQueue[node.Job]) {
	for jobs := lane.takeAll(ctx); jobs != nil; jobs = lane.takeAll(ctx) {
		for index := 0; index < len(jobs) && ctx.Err() == nil; index++ {
			if jobs[index].Lane == node.CheckpointLane {
				r.audit.SyncChanges(context.WithoutCancel(ctx))
			}
			r.inbox.queueLocal(jobs[index].Run())
			r.deliverEvents()
			jobs[index] = node.Job{}
		}
	}
}
