package fleet

import (
	"context"
	"errors"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

// followValue records the values that WatchSecret returns until ctx ends.
func (p *process) followValue(ctx context.Context, session *client.Session, follower *watcher) {
	var watch *client.SecretWatcher
	if !p.retryWatchStep(ctx, func() (err error) {
		watch, err = session.WatchSecret(ctx, p.plan.buildKeyName(follower.key))
		return err
	}) {
		return
	}
	defer watch.Close()
	var secret client.Secret
	receiveValue := func() (err error) {
		secret, err = watch.Next(ctx)
		return err
	}
	for kind := history.WatchStarted; p.retryWatchStep(ctx, receiveValue); kind = history.WatchValueChanged {
		event := history.WatchEvent{
			Kind: kind, Position: history.Position{Sequence: secret.Sequence, Index: secret.Index},
			Version: secret.Version, ValueVersion: secret.Version,
		}
		writeID, isValid := p.plan.dataset.IdentifyValue(secret.Value)
		event.ValueWriteID, secret = writeID, client.Secret{}
		p.recordWatchEvent(follower, event)
		if !isValid {
			event.Kind = history.WatchCorrupted
			p.recordWatchEvent(follower, event)
		}
	}
	if position := follower.position.Load(); position != nil {
		p.recordWatchEnd(ctx, follower, *position)
	}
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
