package fleet

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// valueFollower records the values that WatchSecret returns until ctx ends. It has no goroutine while it waits.
type valueFollower struct {
	*watcher
	process *process
	ctx     context.Context
	watch   *client.SecretWatcher
	callNs  int64
	// onEnd is called once the end is recorded.
	onEnd func()
}

func (f *valueFollower) start(session *client.Session) {
	if !f.process.retryWatchStep(f.ctx, func() (err error) {
		f.callNs = f.process.recorder.readClockNs()
		f.watch, err = session.WatchSecret(f.ctx, f.process.plan.buildKeyName(f.key))
		return err
	}) {
		f.onEnd()
		return
	}
	context.AfterFunc(f.ctx, f.watch.Close)
	f.watch.NextFunc(f.ctx, f.handleResult)
}

func (f *valueFollower) handleResult(secret client.Secret, err error) {
	p, isFirstAttempt := f.process, true
	hasValue := p.retryWatchStep(f.ctx, func() error {
		if !isFirstAttempt {
			secret, err = f.watch.Next(f.ctx)
		}
		isFirstAttempt = false
		return err
	})
	position := f.position.Load()
	if !hasValue {
		if position != nil {
			p.recordWatchEnd(f.ctx, f.watcher, *position)
		}
		f.onEnd()
		return
	}
	event := history.WatchEvent{
		Kind: history.WatchValueChanged, Position: history.Position{Sequence: secret.Sequence, Index: secret.Index},
		Version: secret.Version, ValueVersion: secret.Version,
	}
	if position == nil {
		event.Kind, event.CallNs = history.WatchStarted, f.callNs
	}
	writeID, isValid := p.plan.dataset.IdentifyValue(secret.Value)
	event.ValueWriteID = writeID
	p.recordWatchEvent(f.watcher, event)
	if !isValid {
		event.Kind = history.WatchCorrupted
		p.recordWatchEvent(f.watcher, event)
	}
	f.watch.NextFunc(f.ctx, f.handleResult)
}

func (p *process) recordWatchEvent(follower *watcher, event history.WatchEvent) {
	event.Origin, event.Key, event.WatcherID = p.origin, follower.key, follower.id
	p.recorder.addWatchEvent(event)
	follower.position.Store(new(event.Position))
}

func (p *process) recordWatchEnd(ctx context.Context, follower *watcher, position history.Position) {
	end := history.WatchEvent{Kind: history.WatchStopped, Position: position}
	if errors.Is(context.Cause(ctx), errDrained) {
		end.Kind = history.WatchDrained
	}
	p.recordWatchEvent(follower, end)
}
