package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// One watcher in changeWatcherInterval uses Watch and Get, and must receive every change. The others use WatchSecret.
const changeWatcherInterval = 10

// errDrained is the cause with which a watcher is stopped once it must have received every change.
var errDrained = errors.New("the watcher is drained")

// watcher follows one key, and reads its value after each change.
type watcher struct {
	id   uint64
	key  uint32
	stop context.CancelCauseFunc
	// position is that of the last recorded event, or nil before the start.
	position atomic.Pointer[history.Position]
}

// adjustWatchers starts or stops watchers until the host has its part of the current phase's.
func (h *host) adjustWatchers() {
	h.watcherMutex.Lock()
	defer h.watcherMutex.Unlock()
	plan, session := h.process.plan, h.sessions[0].Load()
	if session == nil || h.ctx.Err() != nil {
		return
	}
	expectedCount := plan.getHostPart(int(h.process.watcherCount.Load()), h.index)
	hasBroadcast := plan.BroadcastPeriod.Duration > 0
	if hasBroadcast {
		expectedCount++
	}
	for len(h.watchers) < expectedCount {
		added := &watcher{key: plan.findHostKey(h.index, h.watcherRandom.Uint32N(uint32(plan.countHostKeys(h.index))))}
		if hasBroadcast && len(h.watchers) == 0 {
			added.key = plan.getBroadcastKey()
		}
		var ctx context.Context
		ctx, added.stop = context.WithCancelCause(h.ctx)
		h.watchers = append(h.watchers, added)
		added.id = h.process.allocateID()
		if (h.index+len(h.watchers))%changeWatcherInterval == 1 {
			h.watcherGroup.Go(func() { h.process.followChanges(ctx, session, added) })
		} else {
			follower := &valueFollower{watcher: added, process: h.process, ctx: ctx, onEnd: h.watcherGroup.Done}
			h.watcherGroup.Add(1)
			go follower.start(session)
		}
	}
	for _, removed := range h.watchers[expectedCount:] {
		removed.stop(nil)
	}
	h.watchers = h.watchers[:expectedCount]
}

func (h *host) listWatchers() []*watcher {
	h.watcherMutex.Lock()
	defer h.watcherMutex.Unlock()
	return slices.Clone(h.watchers)
}

func (h *host) checkWatchersStarted() error {
	for _, next := range h.listWatchers() {
		if next.position.Load() == nil {
			return fmt.Errorf("the watch of %s on key %d has not started", h.name, next.key)
		}
	}
	return nil
}

// stopWatchers returns once every watcher has recorded its end.
func (h *host) stopWatchers(cause error) {
	for _, next := range h.listWatchers() {
		next.stop(cause)
	}
	h.watcherGroup.Wait()
}

// retryWatchStep repeats attempt until it succeeds, and returns false if ctx ends first.
func (p *process) retryWatchStep(ctx context.Context, attempt func() error) bool {
	backoff := retry.Backoff{MinDelay: retryInterval, MaxDelay: time.Second}
	for {
		err := attempt()
		if err == nil {
			return true
		}
		if !retry.SleepFor(ctx, backoff.AdvanceBound()) {
			return false
		}
		p.recorder.countError(history.WatchClass.String(), err)
	}
}

// followChanges records the changes that Watch returns until ctx ends.
func (p *process) followChanges(ctx context.Context, session *client.Session, follower *watcher) {
	name := p.plan.buildKeyName(follower.key)
	var watch *client.Watcher
	if !p.retryWatchStep(ctx, func() (err error) {
		watch, err = session.Watch(ctx, name, client.WatchOptions{})
		return err
	}) {
		return
	}
	defer watch.Close()
	getPassedPosition := func() history.Position { return history.GetBlockEnd(watch.GetCursor().Sequence - 1) }
	p.recordWatchEvent(follower, history.WatchEvent{Kind: history.WatchStarted, Position: getPassedPosition()})
	var changes []client.Change
	var value history.Operation
	receiveChanges := func() (err error) {
		if len(changes) == 0 {
			changes, err = watch.AppendNext(ctx, changes)
		}
		if err == nil {
			readContext, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			value, err = p.readKey(readContext, session, follower.key)
		}
		return err
	}
	for ; p.retryWatchStep(ctx, receiveChanges); changes = changes[:0] {
		for _, change := range changes {
			p.recordWatchEvent(follower, convertChange(change, name, value))
		}
	}
	endPosition := getPassedPosition()
	if len(changes) > 0 { // They lack their value, so they are not recorded.
		endPosition = history.GetBlockEnd(changes[0].Sequence - 1)
	}
	p.recordWatchEnd(ctx, follower, endPosition)
}

func convertChange(change client.Change, keyName string, value history.Operation) history.WatchEvent {
	event := history.WatchEvent{
		Kind: history.WatchChanged, Position: history.Position{Sequence: change.Sequence, Index: change.Index},
		Version: change.Version, ValueVersion: value.Version, ValueWriteID: value.WriteID,
	}
	if change.Key != keyName || change.Kind != client.ChangePut {
		event.Kind = history.WatchCorrupted
	}
	return event
}
