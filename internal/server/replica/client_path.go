package replica

import (
	"context"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const (
	// maxChannelCount bounds the channels that have a session.
	maxChannelCount = 256 << 10
	// maxOutcomeBatches bounds the outcomes that wait for the reply goroutine.
	maxOutcomeBatches = 4096
	// urgencyCheckInterval bounds how long an announcement delays the replacement of a revoked key.
	urgencyCheckInterval = 10 * time.Millisecond
)

// writeOutcomes is what one round of the node loop decided about requests.
type writeOutcomes struct {
	blocks  []*node.SignedBlock
	refused []*operation.Request
}

// runClientPath returns when ctx has ended.
func (r *replica) runClientPath(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.sendOutcomes(ctx) })
	workers.Go(func() { r.sendHints(ctx) })
	r.path.run(ctx)
}

// callPeriodically calls function once per interval until ctx ends.
func callPeriodically(ctx context.Context, interval time.Duration, function func(now time.Time)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			function(time.Now())
		case <-ctx.Done():
			return
		}
	}
}

// submitOutcomes runs on the node loop and never blocks. The clients of dropped outcomes continue with a
// new attempt (W4).
func (r *replica) submitOutcomes(blocks []*node.SignedBlock, refused []*operation.Request) {
	if len(blocks) == 0 && len(refused) == 0 {
		return
	}
	select {
	case r.outcomes <- writeOutcomes{blocks: blocks, refused: refused}:
	default:
		r.monitor.incrementCounter("client.dropped_outcomes")
	}
}

func (r *replica) sendOutcomes(ctx context.Context) {
	for {
		select {
		case first := <-r.outcomes:
			batches := []writeOutcomes{first}
			for range len(r.outcomes) { // Under load, one write per connection covers many blocks.
				batches = append(batches, <-r.outcomes)
			}
			r.path.handleOutcomes(batches)
		case <-ctx.Done():
			return
		}
	}
}

// sendHints runs the tracker's rounds (R6).
func (r *replica) sendHints(ctx context.Context) {
	for hasDelayedHints := false; ; {
		if !hasDelayedHints {
			select {
			case <-r.hasPendingHints:
			case <-ctx.Done():
				return
			}
		}
		hasDelayedHints = r.path.runHintRound()
		if !retry.SleepFor(ctx, watching.RoundInterval) {
			return
		}
	}
}

// announceBinding binds the hosts' channels, one after another, with keys that the replica is about
// to use. Otherwise all would sign and verify at the moment of the change, with requests waiting. Nil
// stands for the current credentials or key. It returns early once the change is urgent, and the
// remaining channels are bound at their next use.
func (r *replica) announceBinding(ctx context.Context, credentials *service.Credentials, key *node.SigningKey) {
	// The second of two announcements must include the result of the first.
	r.announcementMutex.Lock()
	defer r.announcementMutex.Unlock()
	r.path.announceKeys(credentials, key, func(dueTime time.Time) bool {
		for {
			serving, now := r.node.GetServingState(), time.Now()
			hasLostKey := len(serving.Epoch.GetMemberKeys(r.self).StandbyKey) == 0 // M6.
			isUrgent := hasLostKey || r.credentials.Load().CheckServing(serving, now) != nil
			if isUrgent || !now.Before(dueTime) {
				return !isUrgent
			}
			if !retry.SleepFor(ctx, min(dueTime.Sub(now), urgencyCheckInterval)) {
				return false
			}
		}
	})
}
