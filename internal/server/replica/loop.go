package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/core/node"
)

var errNodeFailed = errors.New("the replica cannot continue safely")

// runNodeLoop is the only goroutine that changes the node. It never waits for a disk or a socket.
func (r *replica) runNodeLoop(ctx context.Context) error {
	defer r.inbox.close()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var batch []node.Event
	var deadline time.Time
	clock := steadyClock{origin: time.Now()}
	for {
		batch = r.inbox.takeBatch(batch[:0])
		now := clock.getTime()
		batch = clock.appendStep(batch, now, time.Now())
		for _, event := range batch {
			r.node.HandleEvent(now, event)
		}
		clear(batch)
		effects := r.node.TakeEffects(clock.getTime())
		if effects.Failure != nil {
			r.monitor.recordNotices(effects.Notices)
			return fmt.Errorf("%w: %w", errNodeFailed, effects.Failure)
		}
		r.applyEffects(&effects)
		if !effects.Deadline.Equal(deadline) {
			deadline = effects.Deadline
			timer.Reset(time.Until(deadline))
		}
		select {
		case <-r.inbox.hasEvents:
		case <-timer.C:
			deadline = time.Time{}
		case response := <-r.statusRequests:
			response <- r.node.GetStatus(clock.getTime())
		case <-ctx.Done():
			return nil
		}
	}
}

// applyEffects starts the background work first, so that it overlaps with the sends.
func (r *replica) applyEffects(effects *node.Effects) {
	r.walWriter.submit(effects)
	r.audit.RecordChanges(effects.AuditBatches)
	r.audit.RecordDeniedWrites(effects.DeniedWrites)
	for _, job := range effects.Jobs {
		r.lanes[job.Lane].push(job)
	}
	if !r.watches.SubmitChanges(effects.Changes) {
		r.monitor.incrementCounter("client.dropped_hints")
	}
	r.submitOutcomes(effects.SignedBlocks, effects.RefusedRequests)
	if effects.HasReadStateChanged {
		r.followMembers()
		r.path.handleReadStateChange()
	}
	r.links.sendMessages(effects.Messages)

	if effects.Position != nil {
		r.position.Store(effects.Position)
	}
	if effects.InterimKeyRequest != nil {
		r.interimKeyRequests.push(*effects.InterimKeyRequest)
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
	r.monitor.observeStages(effects.StageDurations)
	r.proofs.submit(effects.Notices)
}

// runLane runs one lane's jobs in order. A job that has started always finishes.
func (r *replica) runLane(ctx context.Context, lane *workQueue[node.Job]) {
	for jobs := lane.takeAll(ctx); jobs != nil; jobs = lane.takeAll(ctx) {
		for index := 0; index < len(jobs) && ctx.Err() == nil; index++ {
			if jobs[index].Lane == node.CheckpointLane && r.audit.SyncChanges(ctx, r.recordSpoolFailure) != nil {
				return
			}
			r.inbox.pushLocal(jobs[index].Run())
			jobs[index] = node.Job{}
		}
	}
}

func (r *replica) recordSpoolFailure(err error) {
	r.monitor.recordDiskFailure("cannot write the audit spool, so checkpoints wait", err)
}
